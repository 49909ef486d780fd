package io.ringstream.platform.loop;

import java.time.Duration;

/**
 * Spreads the steps of a scrub's pass over the first half of its period. All nodes begin theirs
 * together after a restart, and at full speed that takes a sixth of every core. Whatever is left
 * after that half runs at full speed, so that a pass still ends in time.
 */
public final class ScrubPace {
  private final long spreadMillis;
  private final long pauseMillis;
  private long slowUntilMillis = Long.MIN_VALUE;
  private long nextStepMillis = Long.MIN_VALUE;

  /** {@code steps} is about what a pass takes on a full-size node. */
  public ScrubPace(Duration every, int steps) {
    this.spreadMillis = every.toMillis() / 2;
    this.pauseMillis = spreadMillis / steps;
  }

  public void beginPass(long nowMillis) {
    slowUntilMillis = nowMillis + spreadMillis;
  }

  /** If it returns true, the step counts as taken. */
  public boolean takeStep(long nowMillis) {
    if (nowMillis < Math.min(nextStepMillis, slowUntilMillis)) {
      return false;
    }
    nextStepMillis = nowMillis + pauseMillis;
    return true;
  }
}
