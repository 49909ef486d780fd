package io.ringstream.cli.local;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** The end of a wait for something that can only be polled. */
record Deadline(long nanos) {
  private static final Duration POLL = Duration.ofMillis(20);

  static Deadline after(Duration wait) {
    return new Deadline(System.nanoTime() + wait.toNanos());
  }

  boolean hasPassed() {
    return System.nanoTime() - nanos > 0;
  }

  /** Whether the condition came true in time. */
  boolean await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      if (hasPassed()) {
        return false;
      }
      Thread.sleep(POLL);
    }
    return true;
  }
}
