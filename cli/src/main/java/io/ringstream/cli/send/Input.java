package io.ringstream.cli.send;

import com.github.luben.zstd.ZstdInputStream;
import io.ringstream.cli.terminal.Failure;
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
  private static final int GZIP_MAGIC = 0x1f8b;
  private static final int ZSTD_MAGIC = 0x28b5;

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
    in.mark(2);
    int magic = (in.read() << 8) | in.read();
    in.reset();
    return switch (magic) {
      case GZIP_MAGIC -> new StrictGzipStream(in);
      case ZSTD_MAGIC -> new ZstdInputStream(in);
      default -> in;
    };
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
