package io.ringstream.build;

import io.ringstream.directory.ForestFolders;
import io.ringstream.forest.bulk.TaskOutput;
import io.ringstream.platform.disk.FileIo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.LongConsumer;

/** A file that a task appends to, and that is never synced. */
final class SpillFile implements TaskOutput.ScratchFile {
  private final Path path;
  private final FileChannel channel;
  private final LongConsumer written;

  /** {@code written} is told the size of each write. */
  SpillFile(Path path, LongConsumer written) {
    this.path = path;
    this.written = written;
    try {
      this.channel =
          FileChannel.open(
              path,
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.READ,
              StandardOpenOption.WRITE);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void append(ByteBuffer bytes) {
    written.accept(bytes.remaining());
    try {
      FileIo.write(channel, bytes);
    } catch (IOException failure) {
      throw new UncheckedIOException("Cannot write " + path, failure);
    }
  }

  /** What cannot be read is filled with ones, and so fails the task's own checksum. */
  @Override
  public void read(long offset, ByteBuffer into) {
    try {
      FileIo.readIntact(channel, offset, into);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    while (into.hasRemaining()) {
      into.put((byte) 1);
    }
  }

  /** Closes the file without deleting it. */
  void keep() {
    try {
      channel.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() {
    keep();
    ForestFolders.delete(path);
  }
}
