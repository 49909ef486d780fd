package io.ringstream.control;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits the rate at which each token places orders, with a token bucket for each. Every order
 * reads all links, and stays in the history and the audit log for good. A new leader of control
 * starts with full buckets.
 */
final class OrderQuotas {
  static final int BURST = 30;
  static final long REFILL_MILLIS = 30_000;

  /** An order counts once more for each so many bytes. */
  private static final int BYTES_PER_ORDER = 4 << 10;

  private final LongSupplier nowMillis;

  /** When each bucket will be full again. Full buckets are left out. */
  private final Map<String, Long> fullAtMillis = new HashMap<>();

  OrderQuotas(LongSupplier nowMillis) {
    this.nowMillis = nowMillis;
  }

  /** How long the token must wait before its next order, or 0. */
  long waitMillis(String token) {
    long now = nowMillis.getAsLong();
    return Math.max(0, fullAtMillis.getOrDefault(token, now) - now - (BURST - 1) * REFILL_MILLIS);
  }

  /** A long order may overdraw the bucket, and the token then waits longer. */
  void charge(String token, int bytes) {
    long now = nowMillis.getAsLong();
    fullAtMillis.values().removeIf(millis -> millis <= now);
    long orders = 1L + bytes / BYTES_PER_ORDER;
    fullAtMillis.put(token, fullAtMillis.getOrDefault(token, now) + orders * REFILL_MILLIS);
  }
}
