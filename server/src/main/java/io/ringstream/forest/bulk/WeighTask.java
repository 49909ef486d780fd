package io.ringstream.forest.bulk;

import io.ringstream.forest.pairs.PairBlock;

/**
 * The first pass over a partition of the table of pairs, which leaves only the anchors' graph for
 * the later steps. A <i>satellite</i> is a name that is no anchor. It is a leaf of the base, and
 * gives its weight to the anchor of its first entry. Every other entry is an edge between two
 * anchors, unless it closes a cycle. The task pins every anchor that it meets.
 */
final class WeighTask extends PartitionTask {
  private static final int NO_NUMBER = -1;

  /** Marks a waiting edge whose link has the first vertex itself, and not one of its satellites. */
  private static final long AT_ANCHOR = LinkEnd.LEAF;

  private final TableRows table = new TableRows(this, 2, false);
  private final PairBlock block = table.block;
  private final VertexBatch anchors = table.batch;
  private final SatelliteWeights weights = new SatelliteWeights(context, anchors);
  private final RecordSender pins = context.newSender(Channel.PINS);
  private final RecordSender edges = context.newSender(Channel.EDGES);
  private final EdgeBuffer unfiltered = new EdgeBuffer();
  private final CycleFilter filter;

  /** Satellites' edges pass this first, as it needs no fingerprints. */
  private final DisjointSets setsOfBatch = new DisjointSets(context, anchors.room());

  private boolean hasEnded;
  private long satelliteCount;
  private long edgeCount;

  // The anchor that stands for the current row: its number, or else its fingerprint.
  private int vertex = NO_NUMBER;
  private long vertexLow;
  private long vertexHigh;
  private boolean isRowOfAnchor;

  WeighTask(TaskContext context) {
    super(context);
    long links = context.spec.positions().stream().mapToLong(position -> position).sum();
    filter = new CycleFilter(context, context.spec.eighthsOfMemory(2.5), links / 2);
  }

  @Override
  boolean advance() {
    if (hasEnded || anchors.room() == 0) {
      endSlice();
      return weights.sendSome() || !hasEnded;
    }
    hasEnded = !table.read();
    spend(PairBlock.MAX_ENTRIES);
    weights.prefetch(block);
    for (int at = 0; at < block.size; at++) {
      take(at);
    }
    if (anchors.room() == 0) {
      findVertex();
      vertex = NO_NUMBER;
      setsOfBatch.clear(anchors.size());
    }
    return true;
  }

  @Override
  TaskSummary finish() {
    unfiltered.drain(filter.cache, this::filterEdge);
    return TaskSummary.ofRound(satelliteCount, 0, weights.sent(), edgeCount);
  }

  private void take(int at) {
    int other = block.anchor[at];
    byte role = table.roles[at];
    if (role == TableRows.STARTS_SATELLITE) {
      vertex = other;
      isRowOfAnchor = false;
      satelliteCount++;
      if (weights.add(other, block.low[at], block.high[at])) {
        long low = anchors.low(other);
        pins.send(context.home(low), low, anchors.high(other), LinkEnd.opposite(block.witness[at]));
      }
      return;
    }
    if (role == TableRows.STARTS_ANCHOR) {
      vertex = NO_NUMBER;
      vertexLow = block.low[at];
      vertexHigh = block.high[at];
      isRowOfAnchor = true;
    }
    if (vertex == NO_NUMBER || setsOfBatch.join(vertex, other)) {
      findVertex();
      long link = isRowOfAnchor ? block.witness[at] | AT_ANCHOR : block.witness[at];
      if (unfiltered.add(vertexLow, vertexHigh, link, anchors.low(other), anchors.high(other))) {
        unfiltered.drain(filter.cache, this::filterEdge);
      }
    }
  }

  private void findVertex() {
    if (vertex != NO_NUMBER) {
      vertexLow = anchors.low(vertex);
      vertexHigh = anchors.high(vertex);
    }
  }

  /** Both ends of an edge that closes a cycle have been in another, and so have their pins. */
  private void filterEdge(long low, long high, long marked, long otherLow, long otherHigh) {
    long link = marked & ~AT_ANCHOR;
    if (low == otherLow && high == otherHigh) {
      filter.addName(low, high);
    } else if (filter.add(low, high, otherLow, otherHigh) != CycleFilter.Outcome.CYCLE) {
      edges.send(context.task, low, high, link, otherLow, otherHigh);
      edgeCount++;
    } else {
      return;
    }
    pin(otherLow, otherHigh, LinkEnd.opposite(link));
    // Otherwise the satellite's weight has pinned it.
    if (marked != link) {
      pin(low, high, link);
    }
  }

  private void pin(long low, long high, long link) {
    if (filter.cache.mark(low, high)) {
      pins.send(context.home(low), low, high, link);
    }
  }
}
