package io.ringstream.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;

/** How long one request may still go from node to node. One thread owns it. */
final class RetryDeadline {
  private final long timeoutNanos;
  private long startNanos = System.nanoTime();

  RetryDeadline(Duration timeout) {
    this.timeoutNanos = Math.min(NANOSECONDS.convert(timeout), Long.MAX_VALUE / 2);
  }

  long leftNanos() {
    return timeoutNanos - (System.nanoTime() - startNanos);
  }

  void extend(long nanos) {
    startNanos += nanos;
  }

  void restart() {
    startNanos = System.nanoTime();
  }
}
