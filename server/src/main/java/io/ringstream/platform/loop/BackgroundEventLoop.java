package io.ringstream.platform.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * A loop that uses an idle core freely, and a busy one hardly at all. After each task it sleeps in
 * proportion to how long the task had to wait for the core or the disk.
 *
 * <p>The lowest scheduling priority would do the same, but a starved thread can hold a lock, or
 * hold up a garbage collection, for as long as other programs keep the machine busy.
 */
final class BackgroundEventLoop implements EventLoop {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Waiting up to this share of the working time is normal on a quiet node, and costs no sleep. */
  private static final double FREE_WAIT = 0.5;

  private static final int SLEEP_PER_WAIT = 10;

  /** With this limit the loop always gets about one part in twenty-five of a core. */
  private static final int MAX_SLEEP_PER_WORK = 20;

  private static final long MAX_SLEEP_NANOS = 5_000_000_000L;

  private final EventLoop thread;

  BackgroundEventLoop(EventLoop thread) {
    this.thread = thread;
  }

  /** Starts to time a task on this thread. The result says how long to sleep after it. */
  static LongSupplier startTask() {
    long startNanos = System.nanoTime();
    long workedNanos = THREADS.getCurrentThreadCpuTime();
    return () ->
        sleepNanos(THREADS.getCurrentThreadCpuTime() - workedNanos, System.nanoTime() - startNanos);
  }

  static long sleepNanos(long workNanos, long elapsedNanos) {
    long excessNanos = elapsedNanos - workNanos - (long) (FREE_WAIT * workNanos);
    return Math.clamp(
        SLEEP_PER_WAIT * excessNanos, 0, Math.min(MAX_SLEEP_NANOS, MAX_SLEEP_PER_WORK * workNanos));
  }

  @Override
  public long nowMillis() {
    return thread.nowMillis();
  }

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }

  @Override
  public void after(long millis, Runnable task) {
    thread.after(
        millis,
        () -> {
          LongSupplier sleepNanos = startTask();
          task.run();
          LockSupport.parkNanos(sleepNanos.getAsLong());
        });
  }
}
