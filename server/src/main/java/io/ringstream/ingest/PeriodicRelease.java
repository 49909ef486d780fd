package io.ringstream.ingest;

import io.ringstream.platform.loop.EventLoop;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Holds tasks, and runs them on a loop when the time of day is a multiple of the period. All
 * gateways so release their batches together, and one entry of each shard and one round of the
 * controller serve them all. Clocks that differ cost only more entries. Any thread may call.
 */
final class PeriodicRelease implements Executor {
  static final long PERIOD_MILLIS = 200;

  private final EventLoop loop;
  private final InstantSource clock;
  private List<Runnable> held = new ArrayList<>();

  PeriodicRelease(EventLoop loop, InstantSource clock) {
    this.loop = loop;
    this.clock = clock;
  }

  @Override
  public synchronized void execute(Runnable task) {
    if (held.isEmpty()) {
      loop.after(PERIOD_MILLIS - Math.floorMod(clock.millis(), PERIOD_MILLIS), this::release);
    }
    held.add(task);
  }

  private void release() {
    takeAll().forEach(Runnable::run);
  }

  private synchronized List<Runnable> takeAll() {
    List<Runnable> all = held;
    held = new ArrayList<>();
    return all;
  }
}
