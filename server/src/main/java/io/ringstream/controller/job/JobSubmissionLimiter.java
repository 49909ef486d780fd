package io.ringstream.controller.job;

import io.ringstream.platform.fair.TokenBuckets;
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

  private final TokenBuckets buckets;

  JobSubmissionLimiter(LongSupplier nowMillis) {
    this.buckets = new TokenBuckets(BURST, REFILL_MILLIS, nowMillis);
  }

  /** How long the token must wait before its next job, or 0. */
  long waitMillis(String token) {
    return buckets.waitMillis(token);
  }

  /** A large job may overdraw the bucket, and the token then waits longer. */
  void charge(String token, int bytes) {
    buckets.charge(token, 1L + bytes / BYTES_PER_JOB);
  }
}
