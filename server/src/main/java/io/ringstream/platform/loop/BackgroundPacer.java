package io.ringstream.platform.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.LongSupplier;

/**
 * Says how long a node's background work rests after each task: in proportion to how long the task
 * had to wait for the core or the disk. The rest is long only while the node itself uses its cores,
 * because giving way to other programs gains it nothing. See journal/background-work.md.
 */
final class BackgroundPacer {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Waiting up to this share of the working time is normal on a quiet node, and costs no rest. */
  private static final double FREE_WAIT = 0.5;

  private static final int REST_PER_WAIT = 10;

  /** With this limit the work always gets about one part in twenty-five of a core. */
  private static final int MAX_REST_PER_WORK_WHILE_BUSY = 20;

  private static final long MAX_REST_NANOS = 5_000_000_000L;

  /** A node that leaves less than this unused is busy. */
  private static final double SPARE_CORES = 0.5;

  private final int cores;
  private final CoreUse use;

  BackgroundPacer(int cores, LongSupplier nodeCpuNanos, long nowNanos) {
    this.cores = cores;
    this.use = new CoreUse(nodeCpuNanos, nowNanos);
  }

  static BackgroundPacer ofThisProcess(int cores) {
    return new BackgroundPacer(cores, CoreUse.cpuNanosOfThisProcess(), System.nanoTime());
  }

  /**
   * Starts to time a task on this thread. The result says how many nanoseconds to rest after it.
   */
  LongSupplier startTask() {
    long startNanos = System.nanoTime();
    long workedNanos = THREADS.getCurrentThreadCpuTime();
    return () ->
        restNanos(THREADS.getCurrentThreadCpuTime() - workedNanos, startNanos, System.nanoTime());
  }

  long restNanos(long workNanos, long startNanos, long nowNanos) {
    boolean isBusy = use.cores(nowNanos) > cores - SPARE_CORES;
    long excessNanos = nowNanos - startNanos - workNanos - (long) (FREE_WAIT * workNanos);
    long mostNanos = isBusy ? MAX_REST_PER_WORK_WHILE_BUSY * workNanos : workNanos;
    return Math.clamp(REST_PER_WAIT * excessNanos, 0, Math.min(MAX_REST_NANOS, mostNanos));
  }
}
