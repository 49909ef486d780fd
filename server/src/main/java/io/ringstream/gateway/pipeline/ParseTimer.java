package io.ringstream.gateway.pipeline;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Ends a parse that is overdue, so that a slow body costs one request and not the parser. */
final class ParseTimer {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A body that took this share of a whole deadline by itself will not be saved anywhere. */
  private static final double HOPELESS_SHARE = 0.85;

  private final LongSupplier leftMillis;
  private final long wholeMillis;
  private final LongSupplier cpuNanos;
  private final long startNanos;

  /**
   * Notes that this body was too slow, and says whether it was before. A first try may run cold.
   */
  private final BooleanSupplier isRepeat;

  /** Starts timing the current thread. {@code wholeMillis} is what a parse gets on an idle node. */
  ParseTimer(LongSupplier leftMillis, long wholeMillis, BooleanSupplier isRepeat) {
    this(leftMillis, wholeMillis, isRepeat, THREADS::getCurrentThreadCpuTime);
  }

  ParseTimer(
      LongSupplier leftMillis, long wholeMillis, BooleanSupplier isRepeat, LongSupplier cpuNanos) {
    this.isRepeat = isRepeat;
    this.leftMillis = leftMillis;
    this.wholeMillis = wholeMillis;
    this.cpuNanos = cpuNanos;
    this.startNanos = cpuNanos.getAsLong();
  }

  long cpuMillis() {
    return NANOSECONDS.toMillis(cpuNanos.getAsLong() - startNanos);
  }

  /** The refusal is final only by the parser's own CPU time, so a busy node never drops a batch. */
  void requireTimeLeft() {
    if (leftMillis.getAsLong() > 0) {
      return;
    }
    throw cpuMillis() >= HOPELESS_SHARE * wholeMillis && isRepeat.getAsBoolean()
        ? new Refusal(Code.TOO_LARGE, "This body takes too long to read. Send smaller batches.")
        : new Refusal(
            Code.BACKPRESSURE, "This node could not read the body in time. Send it again.");
  }
}
