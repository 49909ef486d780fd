package io.ringstream.metadata;

import io.ringstream.metadata.ArchiveLog.Volume;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.codec.StoredFormat;
import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves what an {@link ArchiveLog} keeps in memory about its full files, so that a start need not
 * read them. It is derived: a part that is missing or damaged is written again.
 */
final class ArchiveIndex {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveIndex.class);
  private static final int VOLUMES_PER_PART = 16;

  private final Path folder;
  private int parts;

  @StoredFormat
  record Part(List<Volume> volumes) {}

  ArchiveIndex(Path folder) {
    this.folder = folder;
  }

  /** The first volumes, as far as the index is sound. */
  List<Volume> load() {
    var volumes = new ArrayList<Volume>();
    try {
      for (parts = 0; Files.exists(nextFile()); parts++) {
        byte[] stored = ChecksummedFile.read(nextFile(), ArchiveLog.MAGIC);
        volumes.addAll(CborCodec.decodeStored(stored, Part.class).volumes());
      }
    } catch (CorruptFileException | UncheckedIOException damage) {
      LOG.warn("{}; it will be written again", damage.getMessage());
    }
    return volumes;
  }

  /** Writes the parts that the log's volumes complete. Its last volume may still grow. */
  void extendOver(List<Volume> volumes) {
    for (; (parts + 1) * VOLUMES_PER_PART < volumes.size(); parts++) {
      var part =
          new Part(volumes.subList(parts * VOLUMES_PER_PART, (parts + 1) * VOLUMES_PER_PART));
      ChecksummedFile.write(nextFile(), ArchiveLog.MAGIC, CborCodec.encode(part));
    }
  }

  /** The log has only so many volumes now. Later ones are indexed again when they are back. */
  void limitTo(int volumes) {
    parts = Math.min(parts, volumes / VOLUMES_PER_PART);
  }

  private Path nextFile() {
    return folder.resolve("index-%06d".formatted(parts));
  }
}
