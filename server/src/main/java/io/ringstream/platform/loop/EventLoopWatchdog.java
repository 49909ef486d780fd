package io.ringstream.platform.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Stops a node whose main loop hangs. Its logs would go on leading their groups on threads of their
 * own, so the others would never take over; a dead node is one that the cluster knows how to lose.
 */
public final class EventLoopWatchdog {
  private static final long TICK_MILLIS = 1_000;

  // Counted in ticks rather than by the clock, so that a pause of the whole process is no hang.
  private static final int MAX_TICKS = 60;

  private static final long SPIN_TICK_MILLIS = 10_000;
  private static final Duration MAX_SPIN = Duration.ofMinutes(10);

  private static final int MAX_DEADLOCK_TICKS = 6;

  private EventLoopWatchdog() {}

  /** {@code own} must be a loop that never waits. Time does not count while {@code isExcused}. */
  public static void watch(EventLoop watched, EventLoop own, BooleanSupplier isExcused) {
    var unanswered = new AtomicInteger();
    own.every(
        TICK_MILLIS,
        () -> {
          if (!isExcused.getAsBoolean() && unanswered.incrementAndGet() > MAX_TICKS) {
            throw new IllegalStateException("the main loop has not run for a minute");
          }
          watched.execute(() -> unanswered.set(0));
        });
  }

  /**
   * Stops the node once any of its threads have waited for each other's locks for a minute. A
   * thread that waits for a slow disk is in no such cycle.
   */
  public static void watchForDeadlocks(EventLoop own) {
    var ticks = new AtomicInteger();
    own.every(
        SPIN_TICK_MILLIS,
        () -> {
          ThreadMXBean threads = ManagementFactory.getThreadMXBean();
          long[] stuck = threads.findDeadlockedThreads();
          if (stuck == null) {
            ticks.set(0);
          } else if (ticks.incrementAndGet() > MAX_DEADLOCK_TICKS) {
            throw new IllegalStateException(
                "threads are deadlocked: " + Arrays.toString(threads.getThreadInfo(stuck, 8)));
          }
        });
  }

  /**
   * Stops the node once {@code watched} has spun for minutes without getting to a new task. It goes
   * by the thread's CPU time, so a loop that is starved, paused or waits for a slow disk is safe.
   */
  public static void watchForSpinning(Executor watched, EventLoop own) {
    watched.execute(
        () -> {
          long thread = Thread.currentThread().threadId();
          watchForSpinning(
              Thread.currentThread().getName(),
              watched,
              own,
              () -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread));
        });
  }

  static void watchForSpinning(
      String name, Executor watched, EventLoop own, LongSupplier cpuNanos) {
    var asked = new AtomicBoolean();
    var askedAtNanos = new AtomicLong();
    own.every(
        SPIN_TICK_MILLIS,
        () -> {
          if (!asked.getAndSet(true)) {
            askedAtNanos.set(cpuNanos.getAsLong());
            watched.execute(() -> asked.set(false));
          } else if (cpuNanos.getAsLong() - askedAtNanos.get() > MAX_SPIN.toNanos()) {
            throw new IllegalStateException(
                "the " + name + " loop has spun for " + MAX_SPIN.toMinutes() + " minutes");
          }
        });
  }
}
