package io.ringstream.harness.workload;

/** Random numbers that follow from a seed and an index (SplitMix64), the same on every JDK. */
public final class Dice {
  private static final long STEP = 0x9e3779b97f4a7c15L;

  private long state;

  Dice(long seed, long index) {
    state = mix(mix(seed) + index * STEP);
  }

  /** Spreads a number over 64 bits, one to one. */
  public static long mix(long value) {
    long z = value + STEP;
    z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }

  int below(int bound) {
    return (int) (((next() >>> 32) * bound) >>> 32);
  }

  boolean oneIn(int times) {
    return below(times) == 0;
  }

  /** A number below {@code bound}; the lowest eighth of them take half of all draws. */
  int skewed(int bound) {
    double even = (next() >>> 11) * 0x1p-53;
    return (int) (even * even * even * bound);
  }

  private long next() {
    state += STEP;
    return mix(state);
  }
}
