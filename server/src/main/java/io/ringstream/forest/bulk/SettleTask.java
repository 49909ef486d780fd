package io.ringstream.forest.bulk;

/**
 * Sorts a home's sightings by name and age. It keeps each name's first, and drops a later one if it
 * can tell that older links connect its ends. Dropping only such links keeps every group whole. A
 * link that is kept pins its other end, with a mark if it is a first link.
 */
final class SettleTask extends PartitionTask {
  private static final int REMEMBERED_NEIGHBORS = 4;

  private final RecordSorter sightings = collectSorted(Channel.SIGHTINGS, 3, 4);
  private final RecordSender candidates = context.newSender(Channel.CANDIDATES);
  private final PinSender pins = new PinSender(context);

  /** A cache of: a local set | a later one | the oldest link by which they were connected. */
  private final long[] joins = new long[3 * context.spec.cacheEntries()];

  /** The other ends of the current name's first candidates. */
  private final long[] neighbors = new long[2 * REMEMBERED_NEIGHBORS];

  private int neighborCount;

  SettleTask(TaskContext context) {
    super(context);
  }

  @Override
  boolean advance() {
    if (!sightings.hasRecord()) {
      return false;
    }
    long low = sightings.get(0);
    long high = sightings.get(1);
    long firstSet = sightings.get(3);
    long previousSet = firstSet;
    neighborCount = 0;
    keep(true);
    for (sightings.advance(); sightings.isAt(low, high); sightings.advance()) {
      long order = LinkEnd.order(sightings.get(2));
      long set = sightings.get(3);
      boolean throughFirst = wereJoinedBefore(firstSet, set, order);
      boolean throughPrevious =
          previousSet != firstSet && wereJoinedBefore(previousSet, set, order);
      if (!throughFirst && !throughPrevious && !isLoop() && !repeatsNeighbor()) {
        keep(false);
      }
      previousSet = set;
    }
    return true;
  }

  private void keep(boolean isFirst) {
    long link = sightings.get(2);
    long otherLow = sightings.get(4);
    long otherHigh = sightings.get(5);
    candidates.send(context.task, sightings.get(0), sightings.get(1), link, otherLow, otherHigh);
    if (neighborCount < REMEMBERED_NEIGHBORS) {
      neighbors[2 * neighborCount] = otherLow;
      neighbors[2 * neighborCount++ + 1] = otherHigh;
    }
    long pin = LinkEnd.withMark(LinkEnd.opposite(link), isFirst);
    if (!LinkEnd.isMarked(link)) {
      pins.sendIfNeeded(otherLow, otherHigh, pin);
    } else if (!isLoop()) {
      pins.send(otherLow, otherHigh, pin); // The other end must learn that a seed was kept here.
    }
  }

  private boolean isLoop() {
    return sightings.get(4) == sightings.get(0) && sightings.get(5) == sightings.get(1);
  }

  /** Tiny groups that repeat begin new local sets each time, and only this catches them. */
  private boolean repeatsNeighbor() {
    for (int i = 0; i < neighborCount; i++) {
      if (neighbors[2 * i] == sightings.get(4) && neighbors[2 * i + 1] == sightings.get(5)) {
        return true;
      }
    }
    return false;
  }

  /** If that is not known, it notes that this link connects the sets. */
  private boolean wereJoinedBefore(long a, long b, long order) {
    if (a == b) {
      return true;
    }
    long min = Math.min(a, b);
    long max = Math.max(a, b);
    int at = 3 * ((int) LinkEnd.scramble(LinkEnd.scramble(min) + max) & (joins.length / 3 - 1));
    if (joins[at] == min && joins[at + 1] == max && joins[at + 2] < order) {
      return true;
    }
    joins[at] = min;
    joins[at + 1] = max;
    joins[at + 2] = order;
    return false;
  }
}
