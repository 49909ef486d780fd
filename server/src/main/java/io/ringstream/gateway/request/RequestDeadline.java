package io.ringstream.gateway.request;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * The time in which a request must be answered, counted from its last byte. Every wait of a batch,
 * here and at its shard, is a part of this one.
 */
public record RequestDeadline(long startNanos, long millis) {
  public static RequestDeadline after(long millis) {
    return new RequestDeadline(System.nanoTime(), millis);
  }

  public long leftMillis() {
    return millis - NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** A batch may wait a third of its time for the parser. The rest is for its shard. */
  public boolean isTooLateToParse() {
    return 3 * leftMillis() <= 2 * millis;
  }
}
