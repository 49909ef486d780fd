package io.ringstream.shard;

import io.ringstream.predicate.LinkPredicate;
import io.ringstream.shard.ShardMessages.Survey;
import io.ringstream.shard.ShardMessages.Surveyed;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Counts the links that a predicate matches, among those that a {@link Sampler} shows it. */
final class Surveyor {
  private static final int SAMPLED_TIMES = 1_000;

  private final LinkPredicate predicate;
  private final @Nullable LinkPredicate holds;
  private final SplittableRandom random = new SplittableRandom(0);
  private final long[] times = new long[SAMPLED_TIMES];
  private long matching;
  private long others;
  private long held;

  Surveyor(Survey request) {
    this.predicate = LinkPredicate.of(request.formula());
    this.holds = request.held() == null ? null : LinkPredicate.of(request.held());
  }

  void count(Rules.Sifted sifted) {
    BitSet rows = predicate.matches(sifted.chunk());
    rows.and(sifted.rows());
    if (holds != null && !rows.isEmpty()) {
      int matched = rows.cardinality();
      rows.andNot(holds.matches(sifted.chunk()));
      held += matched - rows.cardinality();
    }
    others += sifted.rows().cardinality() - rows.cardinality();
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      long slot = matching < SAMPLED_TIMES ? matching : random.nextLong(matching + 1);
      if (slot < SAMPLED_TIMES) {
        times[(int) slot] = sifted.chunk().timeMillis()[row];
      }
      matching++;
    }
  }

  Surveyed result(Sampler.Share seen) {
    return new Surveyed(
        seen.scaleUp(matching),
        seen.scaleUp(others),
        seen.scaleUp(held),
        seen.isAll(),
        Arrays.copyOf(times, (int) Math.min(matching, SAMPLED_TIMES)));
  }
}
