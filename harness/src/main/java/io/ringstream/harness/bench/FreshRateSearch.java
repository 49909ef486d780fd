package io.ringstream.harness.bench;

/**
 * Chooses the rates to try. Each trial takes minutes, so it uses what an overloaded trial did get
 * through as a hint, and halves the interval only when that is no help.
 */
final class FreshRateSearch {
  private static final double CLOSE_ENOUGH = 1.1;

  /** A cluster can be fresh only somewhat below the most that it can take. */
  private static final double HEADROOM = 0.92;

  private long held;
  private long failed = Long.MAX_VALUE;
  private long next;

  FreshRateSearch(long firstRate) {
    next = firstRate;
  }

  long next() {
    return next;
  }

  /** The highest rate that held, or 0. */
  long best() {
    return held;
  }

  boolean isSettled() {
    return held * CLOSE_ENOUGH >= (double) failed;
  }

  void noteHeld() {
    held = next;
    next = failed == Long.MAX_VALUE ? 3 * held : middle();
  }

  void noteFailed(long achievedRate) {
    failed = next;
    long hint = Math.round(HEADROOM * achievedRate);
    boolean overloaded = achievedRate < HEADROOM * failed;
    if (overloaded && hint > held) {
      failed = Math.max(hint + 1, achievedRate);
      next = hint;
    } else {
      next = middle();
    }
  }

  private long middle() {
    return held == 0 ? failed / 2 : Math.round(Math.sqrt((double) held * failed));
  }
}
