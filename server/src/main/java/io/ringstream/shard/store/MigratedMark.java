package io.ringstream.shard.store;

import io.ringstream.platform.disk.ChecksummedFile;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;

/**
 * The file which says that a store holds the outcome of the jobs from before an upgrade. Its
 * existence says so, and therefore damage to it repeats no job. Its contents only expose a copy of
 * a running node that has the mark together with files from before the migration.
 *
 * <pre>
 * the position where the migrated links end i64 | the serial of each segment before it i64*
 * </pre>
 */
public final class MigratedMark {
  public static final String FILE = "migrated";
  private static final int MAGIC = 0x52534d47; // RSMG

  private MigratedMark() {}

  static void write(Path store, long end, List<ClosedSegment> segments) {
    List<Long> serials = serialsBefore(end, segments);
    ByteBuffer bytes = ByteBuffer.allocate((1 + serials.size()) * Long.BYTES).putLong(end);
    serials.forEach(bytes::putLong);
    ChecksummedFile.write(store.resolve(FILE), MAGIC, bytes.array());
  }

  public static byte[] read(Path file) throws CorruptFileException {
    return ChecksummedFile.readIntact(file, MAGIC);
  }

  static boolean isIn(Path store) {
    return Files.exists(store.resolve(FILE));
  }

  /** Deletes the mark if the snapshot, which ends at that position, or a segment is older. */
  static void deleteIfUntrue(Path store, long snapshotEnd, List<ClosedSegment> segments) {
    if (isIn(store) && isUntrue(store.resolve(FILE), snapshotEnd, segments)) {
      DurableFiles.deleteTree(store.resolve(FILE));
    }
  }

  private static boolean isUntrue(Path file, long snapshotEnd, List<ClosedSegment> segments) {
    ByteBuffer bytes;
    try {
      bytes = ByteBuffer.wrap(read(file));
    } catch (CorruptFileException _) {
      // A mark that ends at position 0 exposes nothing.
      ChecksummedFile.write(file, MAGIC, new byte[Long.BYTES]);
      return false;
    }
    long end = bytes.getLong();
    var marked = new TreeSet<Long>();
    while (bytes.hasRemaining()) {
      marked.add(bytes.getLong());
    }
    return snapshotEnd < end
        || serialsBefore(end, segments).stream()
            .anyMatch(serial -> !marked.contains(serial) && marked.higher(serial) != null);
  }

  private static List<Long> serialsBefore(long end, List<ClosedSegment> segments) {
    return segments.stream()
        .filter(segment -> segment.span().from() < end)
        .map(ClosedSegment::serial)
        .toList();
  }
}
