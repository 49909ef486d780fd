package io.ringstream.platform.raft;

import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.disk.FileIo;
import io.ringstream.platform.loop.FatalExit;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * The index through which a log is known to be synced, in a small file beside it. An entry that
 * cannot be read is damage if the mark covers it, and otherwise a write that a crash interrupted.
 * This is the persist record of Alagappan and others, "Protocol-Aware Recovery for Consensus-Based
 * Storage" (FAST 2018).
 *
 * <p>The mark is written after the entries are synced and before they are acknowledged, so it is
 * exact after a kill. Only a group's sole member also syncs it each time. After a power cut the
 * mark of any other may lag, and damage just beyond it then makes that member an older disk, which
 * {@link RejoinGuard} allows for.
 *
 * <pre>
 * magic i32 | index i64 | CRC32C of both i32
 * </pre>
 */
final class SyncMark {
  static final String FILE = "synced";

  private static final int MAGIC = 0x5253534d; // RSSM
  private static final int CHECKED_BYTES = Integer.BYTES + Long.BYTES;
  private static final int BYTES = CHECKED_BYTES + Integer.BYTES;

  // Unlike a channel, this stays open when Ratis interrupts a thread.
  private final RandomAccessFile file;
  private long index;
  private boolean closed;

  SyncMark(Path folder) throws IOException {
    index = read(folder).orElse(-1);
    file = new RandomAccessFile(folder.resolve(FILE).toFile(), "rw");
  }

  /** Empty if an earlier release wrote the log, or if the mark itself is torn or damaged. */
  static OptionalLong read(Path folder) throws IOException {
    Path path = folder.resolve(FILE);
    if (Files.notExists(path) || Files.size(path) < BYTES) {
      return OptionalLong.empty();
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
    long index = bytes.getLong(Integer.BYTES);
    return bytes.slice(0, BYTES).equals(ByteBuffer.wrap(encode(index)))
        ? OptionalLong.of(index)
        : OptionalLong.empty();
  }

  /** Sets the mark of a log that is not open. */
  static void write(Path folder, long index) {
    DurableFiles.write(folder.resolve(FILE), encode(index));
  }

  /** The entries through that index, and the names of their files, must have been synced. */
  synchronized void raise(long through, boolean durably) {
    if (through > index) {
      set(through, durably);
    }
  }

  /** Must come before the entries after that index are removed. */
  synchronized void lower(long through) {
    if (through < index) {
      set(through, true);
    }
  }

  synchronized void close() {
    closed = true;
    try {
      file.close();
    } catch (IOException failure) {
      throw FatalExit.because("the log's mark could not be written", failure);
    }
  }

  private void set(long through, boolean durably) {
    if (closed) {
      return;
    }
    try {
      file.seek(0);
      file.write(encode(through));
      if (durably) {
        file.getFD().sync();
      }
      index = through;
    } catch (IOException failure) {
      throw FatalExit.because("the log's mark could not be written", failure);
    }
  }

  private static byte[] encode(long index) {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putInt(MAGIC).putLong(index);
    return bytes.putInt(FileIo.checksum(bytes, 0, CHECKED_BYTES)).array();
  }
}
