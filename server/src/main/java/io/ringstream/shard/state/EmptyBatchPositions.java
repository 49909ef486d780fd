package io.ringstream.shard.state;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The positions that batches without links have taken, until a watermark covers them. The
 * controller subtracts them from the count of all links ever saved.
 *
 * <p>They precede a snapshot as a skippable frame of zstd, which its other readers pass over.
 *
 * <pre>
 * magic u32 | bytes that follow u32 | position i64 …      (little-endian)
 * </pre>
 */
final class EmptyBatchPositions {
  private static final int MAGIC = 0x184D2A50;

  /** Far more than can arrive before a gateway notices that the controller is away. */
  private static final int MAX_POSITIONS = 1 << 16;

  private final Deque<Long> positions = new ArrayDeque<>();

  synchronized void add(long position) {
    if (positions.size() < MAX_POSITIONS) {
      positions.add(position);
    }
  }

  synchronized void forgetBefore(long end) {
    while (!positions.isEmpty() && positions.getFirst() < end) {
      positions.removeFirst();
    }
  }

  synchronized long[] toArray() {
    return positions.stream().mapToLong(Long::longValue).toArray();
  }

  synchronized byte[] toFrame() {
    if (positions.isEmpty()) {
      return new byte[0];
    }
    int bytes = Long.BYTES * positions.size();
    ByteBuffer frame =
        ByteBuffer.allocate(2 * Integer.BYTES + bytes).order(ByteOrder.LITTLE_ENDIAN);
    frame.putInt(MAGIC).putInt(bytes);
    positions.forEach(frame::putLong);
    return frame.array();
  }

  /** Replaces the positions with those at the start of the snapshot, if there are any. */
  synchronized void read(byte[] snapshot) {
    positions.clear();
    ByteBuffer in = ByteBuffer.wrap(snapshot).order(ByteOrder.LITTLE_ENDIAN);
    if (in.hasRemaining() && in.getInt() == MAGIC) {
      for (int left = in.getInt() / Long.BYTES; left > 0; left--) {
        positions.add(in.getLong());
      }
    }
  }
}
