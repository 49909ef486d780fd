package io.ringstream.platform.loop;

import java.util.Comparator;
import java.util.PriorityQueue;

/** A loop whose tasks run, and whose time passes, only when a test says so. */
public final class ManualEventLoop implements EventLoop {
  private record Task(long dueMillis, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueMillis).thenComparingLong(Task::order));
  private double coreFill;
  private long nowMillis;
  private long scheduled;

  /** Runs all that is due now, and all that falls due in that time. */
  public void runFor(long millis) {
    long endMillis = nowMillis + millis;
    while (!tasks.isEmpty() && tasks.element().dueMillis() <= endMillis) {
      Task next = tasks.remove();
      nowMillis = Math.max(nowMillis, next.dueMillis());
      next.action().run();
    }
    nowMillis = endMillis;
  }

  /** For a task that takes so long. */
  public void stall(long millis) {
    nowMillis += millis;
  }

  public void setCoreFill(double fill) {
    coreFill = fill;
  }

  @Override
  public double coreFill() {
    return coreFill;
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public void after(long millis, Runnable task) {
    tasks.add(new Task(nowMillis + millis, scheduled++, task));
  }

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }
}
