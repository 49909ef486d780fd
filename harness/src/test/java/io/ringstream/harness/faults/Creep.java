package io.ringstream.harness.faults;

import java.util.List;

/**
 * Whether a series keeps growing. Its first quarter is the warm-up; the median of the second is
 * compared with that of the last, so that a fault's passing peak counts for nothing.
 */
record Creep(long early, long late, long allowed) {
  static final int MIN_SAMPLES = 8;
  private static final int TOLERANCE_ONE_IN = 20;

  static Creep of(List<Long> samples, long slack) {
    if (samples.size() < MIN_SAMPLES) {
      throw new IllegalArgumentException("Too few samples to tell a creep: " + samples);
    }
    int quarter = samples.size() / 4;
    long early = median(samples.subList(quarter, 2 * quarter));
    long late = median(samples.subList(samples.size() - quarter, samples.size()));
    return new Creep(early, late, early + early / TOLERANCE_ONE_IN + slack);
  }

  boolean isFound() {
    return late > allowed;
  }

  private static long median(List<Long> samples) {
    List<Long> sorted = samples.stream().sorted().toList();
    return (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
  }
}
