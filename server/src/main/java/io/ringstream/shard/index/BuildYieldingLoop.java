package io.ringstream.shard.index;

import io.ringstream.platform.loop.EventLoop;
import java.util.function.BooleanSupplier;

/**
 * Runs the steps of the index's work, and spaces them out while a generation is being built. Every
 * node waits for the slowest at each step of a build, so time taken from one is taken from all.
 */
public final class BuildYieldingLoop implements EventLoop {
  private static final int REST_PER_WORK = 12;
  private static final long MAX_REST_MILLIS = 10_000;
  private static final long RECHECK_MILLIS = 200;

  private final EventLoop loop;
  private final BooleanSupplier isBuilding;
  private long restUntilMillis = Long.MIN_VALUE;

  public BuildYieldingLoop(EventLoop loop, BooleanSupplier isBuilding) {
    this.loop = loop;
    this.isBuilding = isBuilding;
  }

  @Override
  public long nowMillis() {
    return loop.nowMillis();
  }

  @Override
  public void execute(Runnable task) {
    after(0, task);
  }

  @Override
  public void after(long millis, Runnable task) {
    loop.after(millis, () -> runUnlessResting(task));
  }

  private void runUnlessResting(Runnable task) {
    long startMillis = nowMillis();
    if (startMillis < restUntilMillis && isBuilding.getAsBoolean()) {
      after(RECHECK_MILLIS, task);
      return;
    }
    task.run();
    long endMillis = nowMillis();
    restUntilMillis =
        endMillis + Math.min(MAX_REST_MILLIS, REST_PER_WORK * (endMillis - startMillis));
  }
}
