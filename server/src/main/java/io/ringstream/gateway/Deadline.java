package io.ringstream.gateway;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * The time in which a request must be answered, counted from its last byte. Every wait of a batch,
 * here and at its shard, is a part of this one.
 */
record Deadline(long startNanos, long millis) {
  static Deadline after(long millis) {
    return new Deadline(System.nanoTime(), millis);
  }

  long leftMillis() {
    return millis - NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** A batch may wait a third of its time for the parser. The rest is for its shard. */
  boolean isTooLateToParse() {
    return 3 * leftMillis() <= 2 * millis;
  }
}
