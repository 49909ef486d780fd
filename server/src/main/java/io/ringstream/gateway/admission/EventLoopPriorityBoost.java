package io.ringstream.gateway.admission;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the event loop gets priority over the node's other threads: after a start, and while
 * many new connections wait to be served. With an even share of a busy core, it could not even
 * refuse them in five seconds. Anyone can open many connections, so the boost is limited in time.
 * Only the event loop uses it.
 */
public final class EventLoopPriorityBoost {
  static final int COLD_TICKS = 30;
  static final int CROWD_TICKS = 10;
  static final int MAX_SAVED_TICKS = 120;

  /** It takes this many ticks at normal priority to earn one tick of boost. */
  static final int PRICE = 4;

  private final Supplier<Runnable> goFirst;
  private @Nullable Runnable stepBack;
  private int ticksLeft;
  private int savings = PRICE * MAX_SAVED_TICKS;

  /** {@code goFirst} returns what undoes it. */
  public EventLoopPriorityBoost(Supplier<Runnable> goFirst) {
    this.goFirst = goFirst;
  }

  public void started() {
    claim(COLD_TICKS);
  }

  public void crowded() {
    claim(CROWD_TICKS);
  }

  public void tick() {
    if (stepBack == null) {
      savings = Math.min(PRICE * MAX_SAVED_TICKS, savings + 1);
    } else if (--ticksLeft == 0) {
      stepBack.run();
      stepBack = null;
    }
  }

  private void claim(int ticks) {
    int cost = PRICE * (ticks - ticksLeft);
    if (cost > 0 && cost <= savings) {
      savings -= cost;
      ticksLeft = ticks;
      if (stepBack == null) {
        stepBack = goFirst.get();
      }
    }
  }
}
