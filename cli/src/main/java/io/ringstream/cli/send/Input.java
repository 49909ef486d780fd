package io.ringstream.cli.send;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.github.luben.zstd.ZstdInputStream;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.ingest.format.DecompressedBody;
import io.ringstream.ingest.format.StrictGzipStream;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;

/**
 * A file, or standard input.
 *
 * @param named false if it was only found in a folder, where not every file need be a log
 */
record Input(Path path, boolean named) {
  private static final Path STANDARD_INPUT = Path.of("-");
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Duration LOOK_AGAIN = Duration.ofMillis(20);
  static final int MAGIC_BYTES = 4;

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

  /**
   * A log has no file between a rotation and its next line, so a later run can begin without one.
   *
   * @param wait for the file to come
   */
  static Input followed(Path log, Path stateFile, Duration wait) {
    long deadlineNanos = System.nanoTime() + wait.toNanos();
    while (!log.equals(STANDARD_INPUT) && !Files.isDirectory(log)) {
      if (Files.isRegularFile(log) && Files.isReadable(log)) {
        return new Input(log, true);
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        if (Files.notExists(log) && Files.exists(stateFile)) {
          return new Input(log, true);
        }
        throw new Failure("Cannot read " + log + ": name a readable file.");
      }
      LockSupport.parkNanos(LOOK_AGAIN.toNanos());
    }
    throw new Failure("--follow takes one file: name exactly one.");
  }

  /** The sensor of links that name none. The file's name tells an analyst where they came from. */
  String sensor() {
    return path.equals(STANDARD_INPUT) ? "stdin" : String.valueOf(path.getFileName());
  }

  /** Undoes gzip or zstd, which are known by their first bytes. */
  static InputStream decompressed(InputStream raw) throws IOException {
    var in = new BufferedInputStream(raw, BUFFER_BYTES);
    byte[] head = peek(in);
    if (DecompressedBody.isZstd(head)) {
      return new ZstdInputStream(in);
    }
    return isCompressed(head) ? new StrictGzipStream(in) : in;
  }

  static boolean isCompressed(byte[] head) {
    return DecompressedBody.isZstd(head)
        || (head.length >= 2 && head[0] == 0x1f && head[1] == (byte) 0x8b);
  }

  /** Copies the stream to a file in that folder, which is gone once it is closed. */
  private static FileChannel spool(InputStream in, Path folder) throws IOException {
    Path path = Files.createTempFile(folder, "ringstream", null);
    FileChannel file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
    try {
      in.transferTo(Channels.newOutputStream(file));
      return file;
    } catch (IOException failure) {
      file.close();
      throw failure;
    }
  }

  /**
   * The plain content. A checksum comes last, and one flipped bit can give rows with wrong names,
   * so what is compressed is first read through once.
   */
  InputStream open() throws IOException {
    var raw = new BufferedInputStream(openRaw(), BUFFER_BYTES);
    if (!isCompressed(peek(raw))) {
      return raw;
    }
    FileChannel file;
    try (raw) {
      file =
          !path.equals(STANDARD_INPUT) && Files.isRegularFile(path)
              ? FileChannel.open(path)
              : spool(raw, Path.of(System.getProperty("java.io.tmpdir")));
    }
    try (InputStream trial = decompressed(leavingOpen(file.position(0)))) {
      trial.transferTo(OutputStream.nullOutputStream());
    } catch (IOException damage) {
      file.close();
      String why = Objects.requireNonNullElse(damage.getMessage(), "it ends too early");
      throw new Failure("it is damaged (" + why + "), so none of it was sent.");
    }
    return decompressed(Channels.newInputStream(file.position(0)));
  }

  private InputStream openRaw() throws IOException {
    if (path.equals(STANDARD_INPUT)) {
      return System.in;
    }
    return Files.isRegularFile(path)
        ? Channels.newInputStream(new TruncationCheck(FileChannel.open(path)))
        : new FileInputStream(path.toFile());
  }

  String name() {
    return path.equals(STANDARD_INPUT) ? "standard input" : path.toString();
  }

  private static byte[] peek(BufferedInputStream in) throws IOException {
    in.mark(MAGIC_BYTES);
    byte[] head = in.readNBytes(MAGIC_BYTES);
    in.reset();
    return head;
  }

  private static InputStream leavingOpen(FileChannel file) {
    return new BufferedInputStream(Channels.newInputStream(file)) {
      @Override
      public void close() {}
    };
  }

  /** Such links are left out, as Zeek's "current" would have some logs sent twice. */
  boolean isLinkInFolder() {
    return !named && Files.isSymbolicLink(path);
  }

  private static void addFolder(Path folder, List<Input> inputs) throws IOException {
    try (var entries = Files.list(folder)) {
      for (Path entry : entries.sorted().toList()) {
        if (Files.isHidden(entry)) {
          continue;
        }
        if (Files.isSymbolicLink(entry) || Files.isRegularFile(entry)) {
          inputs.add(new Input(entry, false));
        } else if (Files.isDirectory(entry)) {
          addFolder(entry, inputs);
        }
      }
    }
  }
}
