package io.ringstream.service;

import java.util.function.LongConsumer;

/** The memory that one question holds for its answer. It is reserved before it is used. */
public final class ReplyMemory {
  private final LongConsumer reserveInAll;
  private long bytes;

  /** {@code reserveInAll} is told each new total, and may throw a refusal. */
  public ReplyMemory(LongConsumer reserveInAll) {
    this.reserveInAll = reserveInAll;
  }

  public static ReplyMemory unlimited() {
    return new ReplyMemory(_ -> {});
  }

  /** Reserves more, or throws the refusal. A negative change gives back. Any thread may call. */
  public synchronized void add(long change) {
    if (change > 0) {
      reserveInAll.accept(bytes + change);
    }
    bytes += change;
  }
}
