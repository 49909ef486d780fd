package io.ringstream.platform.loop;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Holds work until the time of day is a multiple of a period. All nodes so release their work
 * together, and what follows from it, such as log entries, rounds and questions, comes in bursts
 * that share their fixed costs. Each period is twice the one before, so nodes that choose different
 * ones still meet. Clocks that differ cost only more messages. Any thread may call.
 */
public final class Beat {
  public static final long SHORTEST_MILLIS = 50;
  public static final long LONGEST_MILLIS = 4 * SHORTEST_MILLIS;

  private static final long MIDDLE_MILLIS = 2 * SHORTEST_MILLIS;
  private static final double MIDDLE_FROM_FILL = 0.5;
  static final double LONGEST_FROM_FILL = 0.75;

  private final EventLoop loop;
  private final InstantSource clock;
  private List<IntConsumer> held = new ArrayList<>();
  private long dueMillis;

  public Beat(EventLoop loop, InstantSource clock) {
    this.loop = loop;
    this.clock = clock;
  }

  /** A longer period saves CPU and adds to every wait, so it lengthens only as the core fills. */
  public static long periodMillis(EventLoop loop) {
    double fill = loop.coreFill();
    return fill >= LONGEST_FROM_FILL
        ? LONGEST_MILLIS
        : fill >= MIDDLE_FROM_FILL ? MIDDLE_MILLIS : SHORTEST_MILLIS;
  }

  /**
   * Runs the task on the loop at the end of that period, or with an earlier release. It is told how
   * many tasks are released together.
   */
  public synchronized void hold(long periodMillis, IntConsumer task) {
    long delayMillis = periodMillis - Math.floorMod(clock.millis(), periodMillis);
    long due = loop.nowMillis() + delayMillis;
    // The two clocks tick at different moments, so one end of a period can seem to be two.
    if (held.isEmpty() || due < dueMillis - SHORTEST_MILLIS / 2) {
      dueMillis = due;
      List<IntConsumer> tasks = held;
      loop.after(delayMillis, () -> release(tasks));
    }
    held.add(task);
  }

  private void release(List<IntConsumer> tasks) {
    if (take(tasks)) {
      tasks.forEach(task -> task.accept(tasks.size()));
    }
  }

  @SuppressWarnings("ReferenceEquality") // Two timers may have been set for one list.
  private synchronized boolean take(List<IntConsumer> tasks) {
    boolean isHeld = tasks == held;
    held = isHeld ? new ArrayList<>() : held;
    return isHeld;
  }
}
