package io.ringstream.controller.job;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits the rate at which each token places jobs, with a token bucket for each. Every job reads
 * all links, and stays in the archive and the audit log for good. A new leader of the controller
 * starts with full buckets.
 */
public final class JobSubmissionLimiter {
  public static final int BURST = 30;
  public static final long REFILL_MILLIS = 30_000;

  /** A job is charged as one more job for each multiple of this size. */
  private static final int BYTES_PER_JOB = 4 << 10;

  private final LongSupplier nowMillis;

  /** When each bucket will be full again. Full buckets are left out. */
  private final Map<String, Long> fullAtMillis = new HashMap<>();

  JobSubmissionLimiter(LongSupplier nowMillis) {
    this.nowMillis = nowMillis;
  }

  /** How long the token must wait before its next job, or 0. */
  long waitMillis(String token) {
    long now = nowMillis.getAsLong();
    return Math.max(0, fullAtMillis.getOrDefault(token, now) - now - (BURST - 1) * REFILL_MILLIS);
  }

  /** A large job may overdraw the bucket, and the token then waits longer. */
  void charge(String token, int bytes) {
    long now = nowMillis.getAsLong();
    fullAtMillis.values().removeIf(millis -> millis <= now);
    long jobs = 1L + bytes / BYTES_PER_JOB;
    fullAtMillis.put(token, fullAtMillis.getOrDefault(token, now) + jobs * REFILL_MILLIS);
  }
}
