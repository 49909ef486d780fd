package io.ringstream.forest.bulk;

import static io.ringstream.forest.pairs.AnchorNumbers.NONE;

import io.ringstream.forest.pairs.AnchorNumbers;
import io.ringstream.forest.pairs.NumberSet;
import io.ringstream.forest.pairs.PairBlock;

/**
 * The first pass over a partition of the table of pairs, which leaves only the anchors' graph for
 * the later steps. A <i>satellite</i> is a name that is no anchor. It is a leaf of the base, and
 * hangs on the anchor of its first entry. Every other entry is an edge between two anchors.
 *
 * <p>Of the anchors that have numbers, it sends a spanning forest, one pin each, and one weight for
 * each set. An entry whose anchor has none costs a pin, and a weight or an edge. So more anchors
 * than fit make a build slower by degrees.
 */
final class WeighTask extends PartitionTask {
  private final TableRows table = new TableRows(this, 1.25, false);
  private final PairBlock block = table.block;
  private final AnchorNumbers numbers = table.numbers;
  private final AnchorSets sets = new AnchorSets(context);
  private final NumberSet pinned = new NumberSet(numbers.capacity, context::newMemory);
  private final RecordSender pins = context.newSender(Channel.PINS);
  private final RecordSender edges = context.newSender(Channel.EDGES);
  private final RecordSender weights = context.newSender(Channel.WEIGHTS);
  private final RecordSender tallies = context.newSender(Channel.TALLIES);
  private final long[] highsOfAnchorRows = new long[PairBlock.MAX_ENTRIES];
  private boolean hasEnded;
  private int sentTallies;
  private int sentAnchors;
  private long satelliteCount;
  private long weightCount;
  private long edgeCount;

  // The anchor that stands for the current row: its number, or else its fingerprint.
  private int vertex;
  private long vertexLow;
  private long vertexHigh;

  /** The number of an anchor that the edges so far join to that one, if there is any. */
  private int joined;

  WeighTask(TaskContext context) {
    super(context);
  }

  @Override
  boolean advance() {
    if (!hasEnded) {
      hasEnded = !table.read();
      spend(PairBlock.MAX_ENTRIES);
      takeBlock();
    } else if (sentTallies < sets.tallyEnd()) {
      weightCount += sets.send(sentTallies++, numbers, weights) ? 1 : 0;
    } else if (sentAnchors < numbers.end()) {
      tallies.send(context.task, nextTwoTallies(), nextTwoTallies(), nextTwoTallies());
    } else {
      return false;
    }
    return true;
  }

  @Override
  TaskSummary finish() {
    return TaskSummary.ofRound(satelliteCount, 0, weightCount, edgeCount);
  }

  private void takeBlock() {
    int anchorRows = 0;
    for (int at = 0; at < block.size; at++) {
      highsOfAnchorRows[anchorRows] = block.high[at];
      anchorRows += table.roles[at] == TableRows.STARTS_ANCHOR ? 1 : 0;
    }
    numbers.prefetch(highsOfAnchorRows, anchorRows);
    sets.prefetch(block);
    for (int at = 0; at < block.size; at++) {
      if (table.roles[at] == TableRows.STARTS_SATELLITE) {
        takeSatellite(at);
      } else {
        if (table.roles[at] == TableRows.STARTS_ANCHOR) {
          takeAnchor(at);
        }
        takeEdge(at);
      }
    }
  }

  private void takeSatellite(int at) {
    vertex = block.anchor[at];
    vertexLow = block.otherLow[at];
    vertexHigh = block.otherHigh[at];
    joined = vertex;
    if (vertex == NONE || sets.mayBeNew(vertex)) {
      pinOther(at);
    }
    if (vertex == NONE || !sets.addSatellite(vertex, block.low[at], block.high[at])) {
      long low = numbers.otherLow(block, at);
      long high = numbers.otherHigh(block, at);
      long ticket = TableTickets.ofSatellite(context.task, satelliteCount);
      weights.send(context.home(low), low, high, ticket, 1, block.low[at], block.high[at]);
      weightCount++;
    }
    satelliteCount++;
  }

  private void takeAnchor(int at) {
    vertex = NONE;
    vertexLow = block.low[at];
    vertexHigh = block.high[at];
    joined = numbers.find(vertexLow, vertexHigh);
    if (joined == NONE || pinned.add(joined)) {
      pins.send(context.task, vertexLow, vertexHigh, block.witness[at]);
    }
  }

  /** An anchor that closes a cycle has been in an edge before, and so has its pin. */
  private void takeEdge(int at) {
    int other = block.anchor[at];
    if (joined == NONE) {
      joined = other;
    } else if (other != NONE && !sets.join(joined, other)) {
      return;
    }
    pinOther(at);
    long low = vertex == NONE ? vertexLow : numbers.low(vertex);
    long high = vertex == NONE ? vertexHigh : numbers.high(vertex);
    long otherLow = numbers.otherLow(block, at);
    long otherHigh = numbers.otherHigh(block, at);
    if (low != otherLow || high != otherHigh) {
      edges.send(context.task, low, high, block.witness[at], otherLow, otherHigh);
      edgeCount++;
    }
  }

  private void pinOther(int at) {
    if (block.anchor[at] == NONE || pinned.add(block.anchor[at])) {
      long low = numbers.otherLow(block, at);
      long link = LinkEnd.opposite(block.witness[at]);
      pins.send(context.home(low), low, numbers.otherHigh(block, at), link);
    }
  }

  private long nextTwoTallies() {
    return Integer.toUnsignedLong(nextTally()) | ((long) nextTally() << Integer.SIZE);
  }

  private int nextTally() {
    return sentAnchors < numbers.end() ? sets.tallyOf(sentAnchors++) : AnchorSets.NO_TALLY;
  }
}
