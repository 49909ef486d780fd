package io.ringstream.client;

import java.util.TreeSet;

/**
 * The sequences that a producer has under way. They must lie within 64 of each other, so one slow
 * batch holds up the 64th after it, even if all those between are saved.
 */
final class SequenceWindow {
  static final int SEQUENCES = 64;
  static final long MAX_BYTES = 16 << 20;

  private final TreeSet<Long> underWay = new TreeSet<>();
  private final TreeSet<Long> unreported = new TreeSet<>();
  private long next;
  private long bytes;

  /** Waits for room, which comes when earlier batches are saved or run out of timeout. */
  synchronized long enter(int bodyBytes) throws InterruptedException {
    while (!underWay.isEmpty()
        && (next - underWay.first() >= SEQUENCES || bytes + bodyBytes > MAX_BYTES)) {
      wait();
    }
    bytes += bodyBytes;
    underWay.add(next);
    unreported.add(next);
    return next++;
  }

  synchronized void leave(long sequence, int bodyBytes) {
    underWay.remove(sequence);
    bytes -= bodyBytes;
    notifyAll();
  }

  synchronized boolean isEmpty() {
    return unreported.isEmpty();
  }

  /** The code that was chained to the batch's future has run. */
  synchronized void reported(long sequence) {
    unreported.remove(sequence);
    notifyAll();
  }

  /** Waits for the batches that are under way now, and not for later ones. */
  synchronized void drain(boolean untilReported) throws InterruptedException {
    TreeSet<Long> open = untilReported ? unreported : underWay;
    long end = next;
    while (!open.isEmpty() && open.first() < end) {
      wait();
    }
  }
}
