package io.ringstream.shard.state;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The positions that batches without links have taken, until a watermark covers them. The
 * controller subtracts them from the count of all links ever saved.
 */
final class EmptyBatchPositions {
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

  synchronized void replace(long[] saved) {
    positions.clear();
    Arrays.stream(saved).forEach(positions::add);
  }
}
