package io.ringstream.forest.bulk;

/** Each vertex chooses the offer of lowest rank, and pins that edge's other end. */
final class ChooseTask extends PartitionTask {
  private final RecordSorter offers = collectSorted(Channel.OFFERS, 2, 4);
  private final RecordSender choices = context.newSender(Channel.CHOICES);
  private final PinSender pins = new PinSender(context);
  private final TicketList tickets = new TicketList();
  private final int round;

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
    pins.sendIfNeeded(otherLow, otherHigh, LinkEnd.opposite(link));
    return true;
  }
}
