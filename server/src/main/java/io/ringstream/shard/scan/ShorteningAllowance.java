package io.ringstream.shard.scan;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.platform.loop.EventLoop;
import java.util.function.LongSupplier;

/**
 * How much of a node the searches for shorter chains may take. Such a search only improves an
 * answer, so it owes a rest: none on an idle core, and forty times its own time on a busy one. It
 * runs at full speed, and the rest is taken afterwards, by refusing further searches. Only its loop
 * may call. See journal/path-budget.md.
 */
public final class ShorteningAllowance {
  /** What a search owes for 0.8 s of a busy core, which is about all that it can get of one. */
  private static final long MAX_OWED_MILLIS = 32_000;

  /** Refusals go on until this is left, or every search would be stopped after its first step. */
  private static final long RESUME_OWED_MILLIS = 22_000;

  private static final String SPENT = "The node is too busy to look for shorter chains.";

  private final EventLoop loop;
  private long paidAtMillis;
  private long refusesUntilMillis;

  ShorteningAllowance(EventLoop loop) {
    this.loop = loop;
    paidAtMillis = loop.nowMillis();
    refusesUntilMillis = paidAtMillis;
  }

  /** Whether a replica has refused for this reason, and not because its index is behind. */
  public static boolean isSpent(Refusal refusal) {
    return SPENT.equals(refusal.getMessage());
  }

  /** Runs one step of a search, or throws a {@link Refusal}. */
  void spendOn(Runnable step) {
    if (loop.nowMillis() < refusesUntilMillis) {
      throw new Refusal(Code.BACKPRESSURE, SPENT);
    }
    LongSupplier restMillis = loop.startBackgroundStep();
    step.run();
    long nowMillis = loop.nowMillis();
    paidAtMillis = Math.max(paidAtMillis, nowMillis) + restMillis.getAsLong();
    if (paidAtMillis - nowMillis > MAX_OWED_MILLIS) {
      refusesUntilMillis = paidAtMillis - RESUME_OWED_MILLIS;
    }
  }
}
