package io.ringstream.forest.bulk;

/**
 * The first pass over a partition of the table of pairs, which leaves only the anchors' graph for
 * the later steps. It adds up the satellites of each anchor, pins every anchor that a pair has, and
 * passes on the edges between anchors unless they close a cycle.
 */
final class WeighTask extends PartitionTask {
  private final SatelliteReader satellites =
      new SatelliteReader(context, new TableRows(this, 2, false), this::addEdge);
  private final WeightBatch weights = new WeightBatch(context, satellites.anchors);
  private final RecordSender pins = context.newSender(Channel.PINS);
  private final RecordSender edges = context.newSender(Channel.EDGES);
  private final EdgeBuffer unfiltered = new EdgeBuffer();
  private final CycleFilter filter;
  private long satelliteCount;
  private long edgeCount;

  WeighTask(TaskContext context) {
    super(context);
    long links = context.spec.positions().stream().mapToLong(position -> position).sum();
    filter = new CycleFilter(context, context.spec.eighthsOfMemory(4), links / 2);
  }

  @Override
  boolean advance() {
    if (satellites.anchors.room() == 0 || satellites.hasEnded()) {
      endSlice();
      return weights.sendSome() || !satellites.hasEnded();
    }
    if (!satellites.hasSatellite()) {
      spend(satellites.readSome());
    }
    for (; satellites.hasSatellite() && satellites.anchors.room() > 0; satellites.advance()) {
      addSatellite();
    }
    return true;
  }

  @Override
  TaskSummary finish() {
    unfiltered.drain(filter.cache, this::filterEdge);
    return TaskSummary.ofRound(satelliteCount, 0, weights.sent(), edgeCount);
  }

  private void addSatellite() {
    long low = satellites.anchorLow();
    long high = satellites.anchorHigh();
    int known = satellites.anchors.size();
    if (weights.add(low, high, 1, satellites.low(), satellites.high()) == known) {
      pins.send(context.home(low), low, high, LinkEnd.opposite(satellites.link()));
    }
    satelliteCount++;
  }

  private void addEdge(long low, long high, long link, long otherLow, long otherHigh) {
    if (unfiltered.add(low, high, link, otherLow, otherHigh)) {
      unfiltered.drain(filter.cache, this::filterEdge);
    }
  }

  /** Both ends of an edge that closes a cycle have been in another, and so have their pins. */
  private void filterEdge(long low, long high, long marked, long otherLow, long otherHigh) {
    long link = marked & ~TableRows.ANCHOR;
    if (low == otherLow && high == otherHigh) {
      filter.addName(low, high);
    } else if (filter.add(low, high, otherLow, otherHigh) != CycleFilter.Outcome.CYCLE) {
      edges.send(context.task, low, high, link, otherLow, otherHigh);
      edgeCount++;
    } else {
      return;
    }
    pin(otherLow, otherHigh, LinkEnd.opposite(link));
    // A satellite's link does not have the anchor that stands for it, which its weight has pinned.
    if (SatelliteReader.isAtAnchor(marked)) {
      pin(low, high, link);
    }
  }

  private void pin(long low, long high, long link) {
    if (filter.cache.mark(low, high)) {
      pins.send(context.home(low), low, high, link);
    }
  }
}
