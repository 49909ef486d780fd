package io.ringstream.shard.read;

import io.ringstream.predicate.Formula;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import io.ringstream.shard.state.ShardStateMachine;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The plans of the counts that had the last turns here. Only one loop may call. */
final class CountPlans {
  private static final int KEPT = 4;

  private final SequencedMap<Count, CountPlan> plans = new LinkedHashMap<>();

  /** A plan states facts about the links at a watermark, so no purge or merge outdates it. */
  private record Count(
      int shard,
      long from,
      long to,
      long watermark,
      Formula formula,
      boolean countsOthers,
      boolean bySender) {
    static Count of(CountMatches it) {
      return new Count(
          it.shard(),
          it.earlier().from(),
          it.earlier().to(),
          it.watermark(),
          it.formula(),
          it.only() == null,
          it.countsBySender());
    }
  }

  /** The plan that an earlier turn has left, or a new one. */
  CountPlan take(CountMatches request, ShardStateMachine replica, ReadFilter rules) {
    CountPlan kept = plans.remove(Count.of(request));
    return kept != null && kept.isOf(replica.store())
        ? kept
        : new CountPlan(replica.store(), replica.index(), rules, request);
  }

  void keepForNextTurn(CountMatches request, CountPlan plan) {
    plans.put(Count.of(request), plan);
    if (plans.size() > KEPT) {
      plans.pollFirstEntry();
    }
  }
}
