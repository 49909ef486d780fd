package io.ringstream.cli.send;

import com.github.luben.zstd.ZstdInputStream;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.ingest.format.DecompressedBody;
import io.ringstream.ingest.format.StrictGzipStream;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A file, or standard input.
 *
 * @param named false if it was only found in a folder, where not every file need be a log
 */
record Input(Path path, boolean named) {
  private static final Path STANDARD_INPUT = Path.of("-");
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int ZSTD_MAGIC_BYTES = 4;

  /** Finds them all first, so that a mistyped name stops the command before anything is sent. */
  static List<Input> find(List<Path> paths) throws IOException {
    var inputs = new ArrayList<Input>();
    for (Path path : paths.isEmpty() ? List.of(STANDARD_INPUT) : paths) {
      if (Files.isDirectory(path)) {
        addFolder(path, inputs);
      } else if (path.equals(STANDARD_INPUT) || Files.isReadable(path)) {
        inputs.add(new Input(path, true));
      } else {
        throw new Failure("Cannot read " + path + ": name a readable file or folder.");
      }
    }
    return inputs;
  }

  /** The sensor of links that name none. The file's name tells an analyst where they came from. */
  String sensor() {
    return path.equals(STANDARD_INPUT) ? "stdin" : String.valueOf(path.getFileName());
  }

  /** Undoes gzip or zstd, which are known by their first bytes. */
  static InputStream decompressed(InputStream raw) throws IOException {
    var in = new BufferedInputStream(raw, BUFFER_BYTES);
    in.mark(ZSTD_MAGIC_BYTES);
    byte[] head = in.readNBytes(ZSTD_MAGIC_BYTES);
    in.reset();
    if (head.length >= 2 && head[0] == 0x1f && head[1] == (byte) 0x8b) {
      return new StrictGzipStream(in);
    }
    return DecompressedBody.isZstd(head) ? new ZstdInputStream(in) : in;
  }

  InputStream open() throws IOException {
    return path.equals(STANDARD_INPUT) ? System.in : new FileInputStream(path.toFile());
  }

  String name() {
    return path.equals(STANDARD_INPUT) ? "standard input" : path.toString();
  }

  /** Links to folders are left out, as Zeek's "current" would have some logs sent twice. */
  private static void addFolder(Path folder, List<Input> inputs) throws IOException {
    try (var entries = Files.list(folder)) {
      for (Path entry : entries.sorted().toList()) {
        if (Files.isHidden(entry) || Files.isSymbolicLink(entry)) {
          continue;
        }
        if (Files.isDirectory(entry)) {
          addFolder(entry, inputs);
        } else if (Files.isRegularFile(entry)) {
          inputs.add(new Input(entry, false));
        }
      }
    }
  }
}
