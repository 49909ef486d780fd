package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;

import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.EventLoops;
import io.ringstream.platform.os.CoreLoad;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** One run of a node's process, from its start to its death. Its threads are its loops. */
final class Life {
  private final World world;
  private final String name;
  private final long clockOffsetMillis;
  private long asleepUntilMicros;
  private long busyUntilMicros;
  private long chargedMicros;
  private long stolenMicros;
  private boolean dead;
  private final Map<String, Runnable> afterTurn = new HashMap<>();

  Life(World world, String name) {
    this.world = world;
    this.name = name;
    this.clockOffsetMillis = world.between(-1_000_000_000, 1_000_000_000);
  }

  boolean isDead() {
    return dead;
  }

  boolean isAwake() {
    return !dead && world.nowMicros() >= asleepUntilMicros;
  }

  void pause(long micros) {
    asleepUntilMicros = Math.max(asleepUntilMicros, world.nowMicros() + micros);
  }

  /** Takes the only core for that long, after all that has been charged before. */
  void charge(long micros) {
    busyUntilMicros = Math.max(busyUntilMicros, world.nowMicros()) + micros;
    chargedMicros += micros;
  }

  /** The same, by the host of the virtual machine. */
  void steal(long micros) {
    charge(micros);
    stolenMicros += micros;
  }

  /** What has been charged since the last call, as shares of a second. */
  CoreLoad.Shares takeLoad() {
    var shares = new CoreLoad.Shares(percent(chargedMicros), percent(stolenMicros));
    chargedMicros = 0;
    stolenMicros = 0;
    return shares;
  }

  private static int percent(long micros) {
    return (int) Math.min(100, 100 * micros / World.SECOND);
  }

  void end() {
    dead = true;
  }

  /** Runs that after each task of a loop, in place of any earlier observer. */
  void observe(String loopName, Runnable observer) {
    afterTurn.put(loopName, observer);
  }

  /** A loop whose tasks keep their order, and wait {@code lateness} for their turn. */
  EventLoop newLoop(String loopName, LongSupplier latenessMicros) {
    return new Turns(loopName, latenessMicros);
  }

  private final class Turns implements EventLoop {
    private final String loopName;
    private final LongSupplier latenessMicros;
    private final Deque<Runnable> ready = new ArrayDeque<>();

    Turns(String loopName, LongSupplier latenessMicros) {
      this.loopName = loopName;
      this.latenessMicros = latenessMicros;
    }

    @Override
    public long nowMillis() {
      return clockOffsetMillis + world.nowMicros() / MILLI;
    }

    @Override
    public void after(long millis, Runnable task) {
      if (millis <= 0) {
        execute(task);
      } else {
        world.after(millis * MILLI, () -> execute(task));
      }
    }

    @Override
    public void execute(Runnable task) {
      if (!dead && ready.add(task) && ready.size() == 1) {
        awaitTurn();
      }
    }

    private void awaitTurn() {
      long asleepMicros =
          Math.max(0, Math.max(asleepUntilMicros, busyUntilMicros) - world.nowMicros());
      world.after(asleepMicros + latenessMicros.getAsLong(), this::takeTurn);
    }

    private void takeTurn() {
      if (isAwake()) {
        try {
          EventLoops.runGuarded(loopName, ready.element());
        } catch (RuntimeException failure) {
          world.violated(
              name + " stopped, because a task failed on its " + loopName + " loop", failure);
        }
        ready.remove();
        afterTurn.getOrDefault(loopName, () -> {}).run();
      }
      if (!dead && !ready.isEmpty()) {
        awaitTurn();
      }
    }
  }
}
