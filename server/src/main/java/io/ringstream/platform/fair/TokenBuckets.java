package io.ringstream.platform.fair;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Limits the rate of each caller, with a token bucket for each. It is not thread-safe. */
public final class TokenBuckets {
  private final int burst;
  private final long refillMillis;
  private final LongSupplier nowMillis;

  /** When each bucket will be full again. Full buckets are left out. */
  private final Map<String, Long> fullAtMillis = new HashMap<>();

  public TokenBuckets(int burst, long refillMillis, LongSupplier nowMillis) {
    this.burst = burst;
    this.refillMillis = refillMillis;
    this.nowMillis = nowMillis;
  }

  /** How long the caller must wait before its next action, or 0. */
  public long waitMillis(String caller) {
    long now = nowMillis.getAsLong();
    return Math.max(0, fullAtMillis.getOrDefault(caller, now) - now - (burst - 1) * refillMillis);
  }

  /** It may overdraw the bucket, and the caller then waits longer. */
  public void charge(String caller, long actions) {
    long now = nowMillis.getAsLong();
    fullAtMillis.values().removeIf(millis -> millis <= now);
    fullAtMillis.put(caller, fullAtMillis.getOrDefault(caller, now) + actions * refillMillis);
  }
}
