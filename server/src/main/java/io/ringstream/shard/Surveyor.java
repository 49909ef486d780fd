package io.ringstream.shard;

import io.ringstream.net.Loop;
import io.ringstream.net.PeerFailure;
import io.ringstream.predicate.LinkPredicate;
import io.ringstream.shard.ShardMessages.Survey;
import io.ringstream.shard.ShardMessages.Surveyed;
import io.ringstream.store.LinkStore;
import io.ringstream.store.Span;
import io.ringstream.store.StoredChunk;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the links of one shard that a predicate matches. It takes the store in slices, in a
 * scattered order, so that whatever it has got through when time runs out is a fair sample.
 */
final class Surveyor {
  private static final long SLICE_POSITIONS = 16_384;
  private static final int SAMPLED_TIMES = 1_000;

  /** A prime larger than any number of slices, so that its multiples visit each slice once. */
  private static final long STRIDE = 2_654_435_761L;

  private final CompletableFuture<Surveyed> result = new CompletableFuture<>();
  private final Loop loop;
  private final LinkStore store;
  private final Rules rules;
  private final LinkPredicate predicate;
  private final long end;
  private final long slices;
  private final long deadlineMillis;
  private final SplittableRandom random = new SplittableRandom(0);
  private final long[] times = new long[SAMPLED_TIMES];
  private long slicesDone;
  private long positionsDone;
  private long matching;
  private long others;

  Surveyor(Loop loop, LinkStore store, Rules rules, Survey request) {
    this.loop = loop;
    this.store = store;
    this.rules = rules;
    this.predicate = LinkPredicate.of(request.formula());
    this.end = request.to();
    this.slices = Math.ceilDiv(end, SLICE_POSITIONS);
    this.deadlineMillis = loop.nowMillis() + request.budgetMillis();
  }

  CompletableFuture<Surveyed> start() {
    step();
    return result;
  }

  private void step() {
    if (slicesDone == slices || (slicesDone > 0 && loop.nowMillis() >= deadlineMillis)) {
      double scale = slicesDone == slices ? 1 : (double) end / positionsDone;
      result.complete(
          new Surveyed(
              Math.round(matching * scale),
              Math.round(others * scale),
              slicesDone == slices,
              Arrays.copyOf(times, (int) Math.min(matching, SAMPLED_TIMES))));
      return;
    }
    long from = slicesDone++ * STRIDE % slices * SLICE_POSITIONS;
    long to = Math.min(end, from + SLICE_POSITIONS);
    try {
      for (long at = from; at < to; ) {
        List<StoredChunk> chunks = Feeder.read(store, new Span(at, to), Integer.MAX_VALUE);
        for (StoredChunk stored : chunks) {
          count(stored, new Span(at, to));
        }
        at = chunks.getLast().to();
      }
      positionsDone += to - from;
      loop.execute(this::step);
    } catch (PeerFailure incomplete) {
      result.completeExceptionally(incomplete);
    }
  }

  private void count(StoredChunk stored, Span span) {
    if (stored.links() == 0) {
      return;
    }
    Rules.Sifted sifted = rules.sift(stored, span);
    BitSet rows = predicate.matches(sifted.chunk());
    rows.and(sifted.rows());
    others += sifted.rows().cardinality() - rows.cardinality();
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      long slot = matching < SAMPLED_TIMES ? matching : random.nextLong(matching + 1);
      if (slot < SAMPLED_TIMES) {
        times[(int) slot] = sifted.chunk().timeMillis()[row];
      }
      matching++;
    }
  }
}
