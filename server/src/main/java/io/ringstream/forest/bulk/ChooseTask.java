package io.ringstream.forest.bulk;

/** Each vertex chooses the offer of lowest rank, and pins that edge's other end. */
final class ChooseTask extends PartitionTask {
  private final RecordSorter offers = collectSorted(Channel.OFFERS, 8);
  private final RecordSender choices = context.newSender(Channel.CHOICES);
  private final RecordSender pins = context.newSender(Channel.PINS);
  private final TicketList tickets = new TicketList();
  private final int round;

  // A cache of the vertices that were pinned lately, and of whether twice.
  private final boolean[] pinnedTwice = new boolean[context.spec.cacheEntries()];
  private final long[] pinned = new long[2 * pinnedTwice.length];

  ChooseTask(TaskContext context, int round) {
    super(context);
    this.round = round;
  }

  @Override
  boolean advance() {
    if (!offers.hasRecord()) {
      return false;
    }
    long low = offers.get(0);
    long high = offers.get(1);
    long link = LinkEnd.NONE;
    long otherLow = 0;
    long otherHigh = 0;
    for (tickets.clear(); offers.isAt(low, high); offers.advance()) {
      if (link == LinkEnd.NONE || LinkEnd.rank(offers.get(2), round) < LinkEnd.rank(link, round)) {
        link = offers.get(2);
        otherLow = offers.get(4);
        otherHigh = offers.get(5);
      }
      tickets.add(offers.get(3));
    }
    for (int i = 0; i < tickets.size(); i++) {
      choices.send(context.task, low, high, link, tickets.get(i), otherLow, otherHigh);
    }
    pin(otherLow, otherHigh, LinkEnd.opposite(link));
    return true;
  }

  /** A hub gets few pins. It may disregard one link's, so it needs a second, but no third. */
  private void pin(long low, long high, long link) {
    int slot = (int) low & (pinnedTwice.length - 1);
    boolean isRecent = pinned[2 * slot] == low && pinned[2 * slot + 1] == high;
    if (!isRecent || !pinnedTwice[slot]) {
      pinned[2 * slot] = low;
      pinned[2 * slot + 1] = high;
      pinnedTwice[slot] = isRecent;
      pins.send(context.home(low), low, high, link);
    }
  }
}
