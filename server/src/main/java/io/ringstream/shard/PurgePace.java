package io.ringstream.shard;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.platform.loop.EventLoop;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Says when one replica's purge begins, and when it rests. In a large cluster every round waits for
 * the busiest of many nodes. So there a node's replicas begin one after another, once the new
 * generation has settled, and together take the time that one would. See
 * journal/cuts-beside-a-scan.md.
 */
final class PurgePace {
  private static final long MAX_OWED_REST_MILLIS = 300;
  private static final long TURN_MILLIS = 2_000;
  private static final int TURNS = 4;

  private final EventLoop clock;
  private final long beginMillis;
  private final int sharers;
  private long restUntilMillis;

  PurgePace(EventLoop clock, int shard, boolean isLarge) {
    this.clock = clock;
    this.beginMillis = clock.nowMillis() + (isLarge ? TURN_MILLIS * (1 + shard % TURNS) : 0);
    this.sharers = isLarge ? ClusterMetadata.REPLICAS : 1;
    this.restUntilMillis = beginMillis;
  }

  boolean mayBegin() {
    return clock.nowMillis() >= beginMillis;
  }

  boolean mustRest() {
    return clock.nowMillis() < restUntilMillis - MAX_OWED_REST_MILLIS;
  }

  /** Does one step, and adds the rest that it calls for. */
  <T> T timed(Supplier<T> step) {
    long owedMillis = Math.max(0, restUntilMillis - clock.nowMillis());
    LongSupplier restMillis = clock.startBackgroundStep();
    T outcome = step.get();
    restUntilMillis = clock.nowMillis() + owedMillis + sharers * restMillis.getAsLong();
    return outcome;
  }
}
