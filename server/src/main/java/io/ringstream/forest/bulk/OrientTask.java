package io.ringstream.forest.bulk;

import java.util.Arrays;

/**
 * Makes each new pair an entry in the row of one end, whose other end is an anchor. Round 1 runs at
 * the home of the source, and passes on what it cannot decide to that of the destination.
 *
 * <p>Any choice is correct, but builds are quickest with few anchors. So if neither end is one, the
 * source becomes one, unless the destination is much busier.
 */
final class OrientTask extends PartitionTask {
  private static final int WIDTH = Channel.PAIRS.width;
  private static final int BUSIER_FACTOR = 4;

  /** A name with so many new pairs becomes an anchor, whatever is at their other ends. */
  private static final int BUSY_PAIRS = 4096;

  private final boolean isAtSource;
  private final RecordSorter pairs = collectSorted(Channel.PAIRS, 6);
  private final Anchors anchors = new Anchors(this, 1);
  private final RecordSender entries = context.newSender(Channel.ENTRIES);
  private final RecordSender newAnchors = context.newSender(Channel.ANCHORS);
  private final RecordSender undecided = context.newSender(Channel.PAIRS);

  // The current name, and the pairs that it has had while it is no anchor.
  private boolean hasName;
  private long low;
  private long high;
  private boolean isAnchor;
  private long[] waiting = new long[WIDTH];
  private int waitingPairs;
  private int leastPairsOfSource;

  OrientTask(TaskContext context, int round) {
    super(context);
    isAtSource = round == 1;
  }

  @Override
  boolean advance() {
    if (!hasName || !pairs.isAt(low, high)) {
      endName();
      if (!pairs.hasRecord()) {
        return false;
      }
      hasName = true;
      low = pairs.get(0);
      high = pairs.get(1);
      isAnchor = anchors.contains(low, high);
      leastPairsOfSource = BUSY_PAIRS;
    }
    if (isAnchor) {
      sendToOtherRow(pairs.get(2), pairs.get(3), pairs.get(4), pairs.get(5));
    } else {
      hold();
    }
    pairs.advance();
    return true;
  }

  private void hold() {
    int at = WIDTH * waitingPairs++;
    if (at == waiting.length) {
      waiting = Arrays.copyOf(waiting, 2 * at);
    }
    for (int word = 2; word < WIDTH; word++) {
      waiting[at + word] = pairs.get(word);
    }
    leastPairsOfSource = Math.min(leastPairsOfSource, (int) (pairs.get(5) >>> Integer.SIZE));
    if (waitingPairs == BUSY_PAIRS) {
      becomeAnchor();
    }
  }

  private void endName() {
    if (!isAtSource && waitingPairs > 0 && waitingPairs >= BUSIER_FACTOR * leastPairsOfSource) {
      becomeAnchor();
    }
    for (int at = 0; at < waitingPairs * WIDTH; at += WIDTH) {
      long otherLow = waiting[at + 2];
      long otherHigh = waiting[at + 3];
      long link = waiting[at + 4];
      int hour = (int) waiting[at + 5];
      int otherHome = context.home(otherLow);
      if (isAtSource) {
        long counted = (long) waitingPairs << Integer.SIZE | hour;
        undecided.send(otherHome, otherLow, otherHigh, low, high, LinkEnd.opposite(link), counted);
      } else {
        entries.send(context.task, low, high, otherLow, otherHigh, link, hour);
        newAnchors.send(otherHome, otherLow, otherHigh);
      }
    }
    waitingPairs = 0;
  }

  private void becomeAnchor() {
    isAnchor = true;
    newAnchors.send(context.task, low, high);
    for (int at = 0; at < waitingPairs * WIDTH; at += WIDTH) {
      sendToOtherRow(waiting[at + 2], waiting[at + 3], waiting[at + 4], waiting[at + 5]);
    }
    waitingPairs = 0;
  }

  private void sendToOtherRow(long otherLow, long otherHigh, long link, long counted) {
    int hour = (int) counted;
    entries.send(
        context.home(otherLow), otherLow, otherHigh, low, high, LinkEnd.opposite(link), hour);
  }
}
