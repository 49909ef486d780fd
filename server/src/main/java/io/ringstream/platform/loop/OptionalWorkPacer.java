package io.ringstream.platform.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Says how long work rests that nobody needs: by how busy the node's other threads are. Its steps
 * are too short for a {@link BackgroundPacer}, since most of them never wait for the core. Only one
 * thread may call. See journal/path-budget.md.
 */
final class OptionalWorkPacer {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** The rest grows from none to the most between these shares of the node's cores. */
  private static final double FREE_FILL = 0.4;

  private static final double FULL_FILL = 0.7;
  private static final int MAX_REST_PER_WORK = 40;

  private final int cores;
  private @Nullable CoreUse byOthers;

  OptionalWorkPacer(int cores) {
    this.cores = cores;
  }

  /**
   * Starts to time a task on this thread. The result says how many nanoseconds to rest after it.
   */
  LongSupplier startTask() {
    if (byOthers == null) {
      LongSupplier process = CoreUse.cpuNanosOfThisProcess();
      byOthers =
          new CoreUse(
              () -> process.getAsLong() - THREADS.getCurrentThreadCpuTime(), System.nanoTime());
    }
    double fill = byOthers.cores(System.nanoTime()) / cores;
    long workedNanos = THREADS.getCurrentThreadCpuTime();
    return () -> restNanos(THREADS.getCurrentThreadCpuTime() - workedNanos, fill);
  }

  static long restNanos(long workNanos, double fillByOthers) {
    double busy = Math.clamp((fillByOthers - FREE_FILL) / (FULL_FILL - FREE_FILL), 0, 1);
    return (long) (busy * MAX_REST_PER_WORK * workNanos);
  }
}
