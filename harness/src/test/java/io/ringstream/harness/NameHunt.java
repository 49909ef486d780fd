package io.ringstream.harness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdInputStream;
import io.ringstream.harness.cluster.Folders;
import io.ringstream.shard.store.SegmentFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Looks for a piece of an ASCII name in every file under a folder, whatever the file claims to be:
 * in its raw bytes, in any zstd frame anywhere in it, and in its links if it reads as a segment.
 */
record NameHunt(String piece) {
  private static final String ZSTD_MAGIC = "(\u00b5/\u00fd";

  List<Path> filesUnder(Path root) {
    return Folders.files(root).keySet().stream().filter(this::isIn).toList();
  }

  private boolean isIn(Path file) {
    try {
      return isIn(Files.readAllBytes(file)) || isInLinksOf(file);
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isIn(byte[] bytes) {
    String text = new String(bytes, ISO_8859_1);
    boolean found = text.contains(piece);
    for (int at = text.indexOf(ZSTD_MAGIC);
        at >= 0 && !found;
        at = text.indexOf(ZSTD_MAGIC, at + 1)) {
      found = isIn(frameAt(bytes, at));
    }
    return found;
  }

  private boolean isInLinksOf(Path file) {
    var found = new AtomicBoolean();
    SegmentFile.forEachLink(
        file, link -> found.compareAndSet(false, (link.src() + link.dst()).contains(piece)));
    return found.get();
  }

  /** Empty if those four bytes were there by chance. */
  private static byte[] frameAt(byte[] bytes, int offset) {
    try {
      int length = (int) Zstd.findFrameCompressedSize(bytes, offset);
      try (var in = new ZstdInputStream(new ByteArrayInputStream(bytes, offset, length))) {
        return in.readAllBytes();
      }
    } catch (ZstdException | IOException _) {
      return new byte[0];
    }
  }
}
