package io.ringstream.forest.bulk;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import io.ringstream.forest.pairs.PairBlock;
import java.lang.foreign.MemorySegment;

/**
 * Adds up the satellites of a batch of anchors. A satellite that cannot be its anchor's smallest
 * changes only a <i>tally</i>, and six of those fit where the processor's cache has one anchor.
 *
 * <pre>
 * tally = how small the smallest fingerprint is, or 0 if there is none (24 bits) | others (40)
 * </pre>
 */
final class SatelliteWeights {
  private static final int COUNT_BITS = 40;
  private static final long COUNT_MASK = (1L << COUNT_BITS) - 1;

  private final TaskContext context;
  private final VertexBatch anchors;
  private final Weights weights;
  private final WeightBatch batch;
  private final MemorySegment tallies;
  private boolean isSending;

  SatelliteWeights(TaskContext context, VertexBatch anchors) {
    this.context = context;
    this.anchors = anchors;
    weights = new Weights(anchors);
    batch = new WeightBatch(context, anchors);
    tallies = context.newMemory((long) anchors.room() * Long.BYTES);
  }

  /** Reads ahead, so that the misses overlap. */
  void prefetch(PairBlock block) {
    long sum = 0;
    for (int at = 0; at < block.size; at++) {
      sum += tallies.getAtIndex(JAVA_LONG_UNALIGNED, block.anchor[at]);
    }
    context.prefetched = sum;
  }

  /** Returns whether that is the anchor's first satellite in this batch. */
  boolean add(int anchor, long low, long high) {
    long tally = tallies.getAtIndex(JAVA_LONG_UNALIGNED, anchor);
    long smallness = ((high ^ Long.MAX_VALUE) >>> (COUNT_BITS + 1)) + 1;
    if (smallness < tally >>> COUNT_BITS) {
      tallies.setAtIndex(JAVA_LONG_UNALIGNED, anchor, tally + 1);
      return false;
    }
    tallies.setAtIndex(
        JAVA_LONG_UNALIGNED, anchor, (smallness << COUNT_BITS) | (tally & COUNT_MASK));
    weights.add(anchor, 1, low, high);
    return tally == 0;
  }

  /** See {@link WeightBatch#sendSome}. */
  boolean sendSome() {
    for (int anchor = 0; !isSending && anchor < anchors.size(); anchor++) {
      long others = tallies.getAtIndex(JAVA_LONG_UNALIGNED, anchor) & COUNT_MASK;
      weights.add(anchor, others, weights.smallestLow(anchor), weights.smallestHigh(anchor));
      tallies.setAtIndex(JAVA_LONG_UNALIGNED, anchor, 0);
    }
    isSending = batch.sendSome();
    return isSending;
  }

  long sent() {
    return batch.sent();
  }
}
