package io.ringstream.platform.loop;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Stops a node whose main loop hangs. Its logs would go on leading their groups on threads of their
 * own, so the others would never take over; a dead node is one that the cluster knows how to lose.
 */
public final class EventLoopWatchdog {
  private static final long TICK_MILLIS = 1_000;

  // Counted in ticks rather than by the clock, so that a pause of the whole process is no hang.
  private static final int MAX_TICKS = 60;

  private EventLoopWatchdog() {}

  /** {@code own} must be a loop that does nothing else. */
  public static void watch(EventLoop watched, EventLoop own) {
    var unanswered = new AtomicInteger();
    own.every(
        TICK_MILLIS,
        () -> {
          if (unanswered.incrementAndGet() > MAX_TICKS) {
            throw new IllegalStateException("the main loop has not run for a minute");
          }
          watched.execute(() -> unanswered.set(0));
        });
  }
}
