package io.ringstream.platform.disk;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Notices if reads keep failing, although each failure passes for damage and is repaired. */
public final class FailedReads {
  private static final AtomicLong IN_THIS_PROCESS = new AtomicLong();
  private static final int RECENT_SECONDS = 15;
  private static final int BAD_SECONDS = 3;

  private final LongSupplier total;
  private final Queue<Long> recentTotals = EvictingQueue.create(RECENT_SECONDS + 1);

  public FailedReads() {
    this(IN_THIS_PROCESS::get);
  }

  FailedReads(LongSupplier total) {
    this.total = total;
  }

  static void note() {
    IN_THIS_PROCESS.incrementAndGet();
  }

  /** Call it once a second. Returns whether reads have failed in several recent seconds. */
  public boolean tick() {
    recentTotals.add(total.getAsLong());
    return recentTotals.stream().distinct().count() > BAD_SECONDS;
  }
}
