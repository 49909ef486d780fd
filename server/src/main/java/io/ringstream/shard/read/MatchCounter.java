package io.ringstream.shard.read;

import io.ringstream.model.Chunk;
import io.ringstream.predicate.eval.LinkPredicate;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import io.ringstream.shard.protocol.ShardMessages.CountedMatches;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Counts the links that a predicate matches, among those that a {@link LinkSampler} shows it. */
final class MatchCounter {
  private static final int SAMPLED_TIMES = 1_000;

  private final LinkPredicate predicate;
  private final @Nullable LinkPredicate holds;
  private final SplittableRandom random = new SplittableRandom(0);
  private final long[] times = new long[SAMPLED_TIMES];
  private final @Nullable ArrivalSampler arrivals;
  private long matching;
  private long others;
  private long held;

  MatchCounter(CountMatches request) {
    this.predicate = LinkPredicate.of(request.formula());
    this.holds = request.held() == null ? null : LinkPredicate.of(request.held());
    this.arrivals = request.withSample() ? new ArrivalSampler() : null;
  }

  List<LinkPredicate> predicates() {
    return holds == null ? List.of(predicate) : List.of(predicate, holds);
  }

  void count(ReadFilter.Filtered filtered) {
    BitSet rows = predicate.matchesAmong(filtered.chunk(), filtered.rows());
    if (holds != null && !rows.isEmpty()) {
      int matched = rows.cardinality();
      rows.andNot(holds.matchesAmong(filtered.chunk(), rows));
      held += matched - rows.cardinality();
    }
    others += filtered.rows().cardinality() - rows.cardinality();
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      long slot = matching < SAMPLED_TIMES ? matching : random.nextLong(matching + 1);
      if (slot < SAMPLED_TIMES) {
        times[(int) slot] = filtered.chunk().timeMillis()[row];
      }
      matching++;
    }
    if (arrivals != null) {
      Chunk chunk = filtered.chunk();
      BitSet all = filtered.rows();
      for (int row = all.nextSetBit(0); row >= 0; row = all.nextSetBit(row + 1)) {
        arrivals.offer(
            filtered.positions()[row],
            chunk.timeMillis()[row],
            chunk.receivedMillis()[row],
            rows.get(row));
      }
    }
  }

  /** Notes the days of matching links that are no part of the sample. */
  void noteDays(ReadFilter.Filtered filtered) {
    Chunk chunk = filtered.chunk();
    BitSet rows = predicate.matchesAmong(chunk, filtered.rows());
    if (holds != null && !rows.isEmpty()) {
      rows.andNot(holds.matchesAmong(chunk, rows));
    }
    for (int row = rows.nextSetBit(0);
        arrivals != null && row >= 0;
        row = rows.nextSetBit(row + 1)) {
      arrivals.noteDay(
          filtered.positions()[row], chunk.timeMillis()[row], chunk.receivedMillis()[row]);
    }
  }

  CountedMatches result(LinkSampler.Share seen) {
    return new CountedMatches(
        seen.scaleUp(matching),
        seen.scaleUp(others),
        seen.scaleUp(held),
        seen.isAll(),
        Arrays.copyOf(times, (int) Math.min(matching, SAMPLED_TIMES)),
        seen.slices(),
        arrivals == null ? List.of() : arrivals.result(seen.read()),
        arrivals == null ? List.of() : arrivals.lastOfEachDay());
  }
}
