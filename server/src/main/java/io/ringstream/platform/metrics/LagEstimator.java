package io.ringstream.platform.metrics;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Turns a lag in links into a lag in seconds: the age of the oldest link that the ring has yet to
 * take in. It interpolates between the scrapes before and after that link was saved, so it errs by
 * less than the time between two scrapes, and not at all while links arrive at a steady rate.
 */
final class LagEstimator {
  private static final int MAX_SAMPLES = 1_024;

  private final Deque<Sample> samples = new ArrayDeque<>();

  private record Sample(double seconds, long saved) {}

  /**
   * Takes a sample too. A link that is older than the first sample counts as saved at that time.
   */
  synchronized double seconds(double nowSeconds, long saved, long lagLinks) {
    if (samples.size() == MAX_SAMPLES) {
      samples.removeLast();
    }
    samples.add(new Sample(nowSeconds, saved));
    long taken = saved - lagLinks;
    Sample before = samples.removeFirst();
    while (!samples.isEmpty() && samples.getFirst().saved() <= taken) {
      before = samples.removeFirst();
    }
    Sample after = samples.peekFirst();
    samples.addFirst(before);
    if (after == null || before.saved() > taken) {
      return nowSeconds - before.seconds();
    }
    double share = (double) (taken - before.saved()) / (after.saved() - before.saved());
    return nowSeconds - (before.seconds() + share * (after.seconds() - before.seconds()));
  }
}
