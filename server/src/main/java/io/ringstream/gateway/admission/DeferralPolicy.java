package io.ringstream.gateway.admission;

import io.ringstream.platform.loop.RecentRate;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Decides which batches may wait for others, and so share the cost of being saved. Such a batch is
 * small, and its connection was idle before it, so that a later reply does not slow its sender. And
 * it is one of many: while they are few, they cost little and none waits. Only the event loop uses
 * this.
 */
public final class DeferralPolicy {
  static final int MAX_BODY_BYTES = 16 << 10;
  static final long MIN_IDLE_MILLIS = 200;
  static final int MIN_PER_SECOND = 50;
  static final long PAUSE_MILLIS = 15;
  static final long NO_PAUSE_FOR_MILLIS = 250;

  private final RecentRate rate = new RecentRate();
  private long nextPauseMillis = Long.MIN_VALUE;

  /** Takes note of a request that has all arrived, and decides. */
  public boolean mayDefer(boolean isBatch, long bodyBytes, long idleMillis, long nowMillis) {
    boolean mayDefer =
        isBatch
            && bodyBytes <= MAX_BODY_BYTES
            && idleMillis >= MIN_IDLE_MILLIS
            && rate.count(nowMillis) >= MIN_PER_SECOND;
    if (!mayDefer) {
      nextPauseMillis = nowMillis + NO_PAUSE_FOR_MILLIS;
    }
    return mayDefer;
  }

  /**
   * Waking the event loop costs more than reading a small request does. So while it has only
   * batches that wait anyway, it sleeps for a moment, and then reads several.
   */
  public void pauseIfAllMayWait(Executor eventLoop, long nowMillis) {
    if (nowMillis >= nextPauseMillis) {
      nextPauseMillis = nowMillis + PAUSE_MILLIS;
      eventLoop.execute(() -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PAUSE_MILLIS)));
    }
  }
}
