package io.ringstream.platform.raft;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ringstream.platform.disk.DiskCalls;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.disk.FileIo;
import io.ringstream.platform.loop.FatalExit;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.stream.IntStream;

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
 * <p>The file also names its own inode and time of birth, which no copy of it shares. This file has
 * them because it changes with every entry, so even a tool that skips equal files replaces it.
 *
 * <pre>
 * magic i32 | index i64 | CRC32C of both i32 | inode i64 | birth in nanos i64 | CRC32C of both i32
 * </pre>
 */
final class SyncMark {
  static final String FILE = "synced";

  private static final int MAGIC = 0x5253534d; // RSSM
  private static final int CHECKED_BYTES = Integer.BYTES + Long.BYTES;
  private static final int BYTES = CHECKED_BYTES + Integer.BYTES;
  private static final int ORIGIN_BYTES = 2 * Long.BYTES;

  // Unlike a channel, this stays open when Ratis interrupts a thread.
  private final RandomAccessFile file;
  private long index;
  private boolean closed;

  SyncMark(Path folder) throws IOException {
    index = read(folder).orElse(-1);
    Path path = folder.resolve(FILE);
    file = new RandomAccessFile(path.toFile(), "rw");
    ByteBuffer origin = ByteBuffer.allocate(ORIGIN_BYTES + Integer.BYTES);
    origin.putLong(inodeOf(path)).putLong(birthOf(path));
    file.seek(BYTES);
    file.write(origin.putInt(FileIo.checksum(origin, 0, ORIGIN_BYTES)).array());
    file.getFD().sync();
  }

  /**
   * Whether the mark is known to be another file than the one that was written. A snapshot of a
   * whole volume passes for the original, as does a log that an earlier release wrote.
   */
  static boolean isCopy(Path folder) throws IOException {
    Path path = folder.resolve(FILE);
    int end = BYTES + ORIGIN_BYTES;
    if (Files.notExists(path) || Files.size(path) < end + Integer.BYTES) {
      return false;
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
    return bytes.getInt(end) == FileIo.checksum(bytes, BYTES, end)
        && (bytes.getLong(BYTES) != inodeOf(path)
            || (bytes.getLong(BYTES + Long.BYTES) != birthOf(path) && keepsBirths(path)));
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

  /** No crash leaves this: a part that has yet to be written is missing, or all zeros. */
  static boolean isDamaged(Path folder) throws IOException {
    Path path = folder.resolve(FILE);
    if (Files.notExists(path)) {
      return false;
    }
    int end = BYTES + ORIGIN_BYTES;
    var bytes = ByteBuffer.wrap(Arrays.copyOf(Files.readAllBytes(path), end + Integer.BYTES));
    return (read(folder).isEmpty() && !isBlank(bytes, 0, BYTES))
        || (bytes.getInt(end) != FileIo.checksum(bytes, BYTES, end)
            && !isBlank(bytes, BYTES, bytes.capacity()));
  }

  private static boolean isBlank(ByteBuffer bytes, int from, int to) {
    return IntStream.range(from, to).allMatch(at -> bytes.get(at) == 0);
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
    try (var _ = DiskCalls.begin()) {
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

  /**
   * Where a file system keeps no time of birth, Java gives that of the last change. A fresh copy
   * can have both alike too, but not all the folders above it.
   */
  private static boolean keepsBirths(Path file) throws IOException {
    Object device = Files.getAttribute(file, "unix:dev");
    for (Path path = file.toRealPath();
        path != null && device.equals(Files.getAttribute(path, "unix:dev"));
        path = path.getParent()) {
      BasicFileAttributes times = Files.readAttributes(path, BasicFileAttributes.class);
      if (!times.creationTime().equals(times.lastModifiedTime())) {
        return true;
      }
    }
    return false;
  }

  private static long inodeOf(Path path) throws IOException {
    return (Long) Files.getAttribute(path, "unix:ino");
  }

  private static long birthOf(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).creationTime().to(NANOSECONDS);
  }

  private static byte[] encode(long index) {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putInt(MAGIC).putLong(index);
    return bytes.putInt(FileIo.checksum(bytes, 0, CHECKED_BYTES)).array();
  }
}
