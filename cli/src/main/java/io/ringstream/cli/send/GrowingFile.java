package io.ringstream.cli.send;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/** A log that is still being written. It ends when it is rotated or emptied, or on request. */
final class GrowingFile extends InputStream {
  private static final Duration POLL = Duration.ofMillis(100);

  private final Path path;
  private final BooleanSupplier stopped;
  private Object identity;
  private InputStream file;
  private long position;

  GrowingFile(Path path, BooleanSupplier stopped) throws IOException {
    this(path, stopped, () -> Files.newInputStream(path));
  }

  /** An open file does not say which it is, so its path must name the same one before and after. */
  GrowingFile(Path path, BooleanSupplier stopped, Uploader.Opener opener) throws IOException {
    this.path = path;
    this.stopped = stopped;
    this.identity = attributes().fileKey();
    this.file = opener.open();
    while (isReplaced()) {
      file.close();
      identity = attributes().fileKey();
      file = opener.open();
    }
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    while (!stopped.getAsBoolean()) {
      // Asked before reading, so that what was written just before a rotation is still read.
      boolean superseded = isSuperseded();
      int count = file.read(into, offset, length);
      if (count >= 0 || superseded) {
        position += Math.max(count, 0);
        return count;
      }
      pause();
    }
    return -1;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private boolean isReplaced() throws IOException {
    try {
      return !Objects.equals(attributes().fileKey(), identity);
    } catch (NoSuchFileException amidRotation) {
      return false;
    }
  }

  private boolean isSuperseded() throws IOException {
    try {
      BasicFileAttributes now = attributes();
      // A rotation makes the new file first, and only then tells the writer to leave the old one.
      return Objects.equals(now.fileKey(), identity) ? now.size() < position : now.size() > 0;
    } catch (NoSuchFileException amidRotation) {
      return false;
    }
  }

  private BasicFileAttributes attributes() throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class);
  }

  private static void pause() throws InterruptedIOException {
    try {
      Thread.sleep(POLL);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
