package io.ringstream.shard.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.FileIo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file of a segment being written, by one thread. Others may read what is committed: those bytes
 * never change, and only move from the buffer to the file, under this object's lock.
 */
final class SegmentFileWriter implements AutoCloseable {
  private static final int BUFFER_BYTES = 128 * 1024;

  private record Progress(SegmentSummary contents, BlockIndex index) {}

  private final Path path;
  private final int blockBytes;
  private final FileChannel channel;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private long flushedBytes;
  private Progress written;
  private volatile Progress committed;

  SegmentFileWriter(Path path, SegmentSummary empty, int blockBytes) {
    this.blockBytes = blockBytes;
    this.path = path;
    written = new Progress(empty, BlockIndex.startingAt(empty.from()));
    committed = written;
    try {
      channel = FileChannel.open(path, CREATE_NEW, WRITE);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** All that was appended, committed or not. */
  SegmentSummary written() {
    return written.contents();
  }

  PositionRange committedSpan() {
    return committed.contents().span();
  }

  long committedBytes() {
    return committed.index().frameBytes();
  }

  synchronized void append(StoredChunk chunk) {
    int bytes = SegmentFile.frameBytes(chunk);
    written =
        new Progress(
            written.contents().plus(chunk), written.index().plus(chunk.to(), bytes, blockBytes));
    if (bytes > buffer.remaining()) {
      flush();
    }
    if (bytes <= buffer.remaining()) {
      SegmentFile.putFrame(buffer, chunk);
    } else {
      ByteBuffer frame = ByteBuffer.allocate(bytes);
      SegmentFile.putFrame(frame, chunk);
      write(frame.flip());
    }
  }

  /** Leaves the positions up to that one vacant. */
  void skipTo(long position) {
    if (written().to() < position) {
      append(StoredChunk.vacant(new PositionRange(written().to(), position)));
    }
  }

  void commit() {
    committed = written;
  }

  /** Discards all that was appended since the last commit. */
  synchronized void abandon() {
    written = committed;
    long keptBytes = committedBytes();
    if (keptBytes < flushedBytes) {
      try {
        channel.truncate(keptBytes);
      } catch (IOException e) {
        throw failure(e);
      }
      flushedBytes = keptBytes;
    }
    buffer.position(Math.toIntExact(keptBytes - flushedBytes));
  }

  /** Ends this as the side file of that main file. Together they have that many links. */
  SegmentFile.Footer finishBeside(SegmentSummary main, long links) {
    skipTo(main.to());
    commit();
    return finish(main.withSide(written(), links), false);
  }

  /** Ends and syncs the file, which keeps its name until {@link #moveTo}. */
  SegmentFile.Footer finish(SegmentSummary contents, boolean hasSide) {
    if (written != committed) {
      throw new IllegalStateException("A segment cannot end in the middle of a batch");
    }
    SegmentFile.Footer footer = SegmentFile.Footer.of(contents, committed.index(), hasSide);
    writeEnding(footer);
    try {
      FileIo.sync(channel, true);
      channel.close();
    } catch (IOException e) {
      throw failure(e);
    }
    return footer;
  }

  void moveTo(Path target) {
    try {
      Files.move(path, target, ATOMIC_MOVE, REPLACE_EXISTING);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Reads what is committed now, from a position in it. */
  SegmentFileReader reader(long position) throws CorruptFileException {
    SegmentFile file = SegmentFile.open(path);
    return new SegmentFileReader(
        file, committed.index(), (offset, length) -> readBlock(file, offset, length), position);
  }

  /** Deletes the file, unless it was moved. */
  @Override
  public void close() {
    try {
      channel.close();
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw failure(e);
    }
  }

  private ByteBuffer readBlock(SegmentFile file, long offset, int length)
      throws CorruptFileException {
    ByteBuffer block = ByteBuffer.allocate(length);
    int inFile;
    synchronized (this) {
      inFile = Math.clamp(flushedBytes - offset, 0, length);
      if (inFile < length) {
        block.put(inFile, buffer, (int) (offset + inFile - flushedBytes), length - inFile);
      }
    }
    file.read(offset, block.slice(0, inFile));
    return block;
  }

  private synchronized void writeEnding(SegmentFile.Footer footer) {
    flush();
    write(SegmentFile.ending(footer, committed.index()));
  }

  private void flush() {
    write(buffer.flip());
    buffer.clear();
  }

  private void write(ByteBuffer bytes) {
    int length = bytes.remaining();
    try {
      FileIo.write(channel, bytes);
    } catch (IOException e) {
      throw failure(e);
    }
    flushedBytes += length;
  }

  private UncheckedIOException failure(IOException cause) {
    return new UncheckedIOException("Cannot write " + path, cause);
  }
}
