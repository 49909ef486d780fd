package io.ringstream.platform.loop;

import io.ringstream.platform.os.ThreadPriorities;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Lets the threads that rounds and acknowledgements wait for {@linkplain ThreadPriorities#preempt
 * preempt} all others. They would starve the others if they had much to do, as in a replay or a
 * storm of retries. So they do without while they take most of the core. See
 * journal/slowest-rounds.md.
 */
public final class AwaitedThreads {
  static final long CHECK_EVERY_MILLIS = 200;
  static final int CALM_CHECKS = 10;

  /** In a scan on 64 nodes they take an eighth of the core, and a third on the controller's. */
  private static final int MAX_PERCENT = 60;

  private final Consumer<Boolean> setPreempting;
  private int calmChecks;
  private long checkedMillis;
  private long checkedCpuMillis;

  AwaitedThreads(long nowMillis, Consumer<Boolean> setPreempting) {
    this.checkedMillis = nowMillis;
    this.setPreempting = setPreempting;
  }

  /** Does nothing unless they share one core. {@code checker} should be one of them. */
  public static void putFirst(List<Executor> threads, EventLoop checker) {
    if (!ThreadPriorities.SHARE_ONE_CORE) {
      return;
    }
    ThreadMXBean clocks = ManagementFactory.getThreadMXBean();
    Queue<Long> ids = new ConcurrentLinkedQueue<>();
    for (Executor thread : threads) {
      thread.execute(ThreadPriorities::stayFirst);
      thread.execute(() -> ids.add(Thread.currentThread().threadId()));
    }
    var awaited =
        new AwaitedThreads(
            checker.nowMillis(),
            preempts ->
                threads.forEach(it -> it.execute(() -> ThreadPriorities.preempt(preempts))));
    checker.afterEvery(
        CHECK_EVERY_MILLIS,
        () ->
            awaited.check(
                checker.nowMillis(),
                ids.stream().mapToLong(clocks::getThreadCpuTime).sum() / 1_000_000));
  }

  /** {@code cpuMillis} is all that the threads have used so far. */
  void check(long nowMillis, long cpuMillis) {
    boolean isCalm =
        100 * (cpuMillis - checkedCpuMillis) <= MAX_PERCENT * (nowMillis - checkedMillis);
    boolean preempted = calmChecks == CALM_CHECKS;
    calmChecks = isCalm ? Math.min(CALM_CHECKS, calmChecks + 1) : 0;
    checkedMillis = nowMillis;
    checkedCpuMillis = cpuMillis;
    if (preempted != (calmChecks == CALM_CHECKS)) {
      setPreempting.accept(!preempted);
    }
  }
}
