package io.ringstream.platform.metrics;

import java.util.ArrayDeque;
import java.util.Deque;

/** Estimates when something will be full, from how it was seen to fill in the last hour. */
final class TimeToFullEstimator {
  private static final long WINDOW_SECONDS = 3_600;
  private static final long STEP_SECONDS = 30;

  /** A fall of more than this is a cut or new room, and what came before says nothing any more. */
  private static final double RELIEF = 0.02;

  /** A full disk stays just below 1 while its forest may still grow. */
  private static final double FULL = Math.nextDown(1.0);

  private final Deque<Sample> samples = new ArrayDeque<>();

  private record Sample(long seconds, double fill) {}

  /** Takes a sample too. Infinite unless it has been seen to grow. */
  synchronized double secondsUntilFull(long nowSeconds, double fill) {
    if (!samples.isEmpty() && fill < samples.getLast().fill() - RELIEF) {
      samples.clear();
    }
    samples.removeIf(sample -> nowSeconds - sample.seconds() > WINDOW_SECONDS);
    if (samples.isEmpty() || nowSeconds - samples.getLast().seconds() >= STEP_SECONDS) {
      samples.add(new Sample(nowSeconds, fill));
    }
    long elapsed = nowSeconds - samples.getFirst().seconds();
    double growth = fill - samples.getFirst().fill();
    if (fill >= FULL) {
      return 0;
    }
    return growth > 0 && elapsed >= STEP_SECONDS
        ? (1 - fill) * elapsed / growth
        : Double.POSITIVE_INFINITY;
  }
}
