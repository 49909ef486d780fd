package io.ringstream.shard.read;

import com.google.common.math.LongMath;

/**
 * Visits each of a number of slices once, so that those visited so far are always spread evenly.
 * Steps of the golden ratio do that best, at any number of slices.
 */
public final class ScatteredOrder {
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  private final long slices;
  private final long stride;
  private long next;

  public ScatteredOrder(long slices) {
    this(slices, slices / 2);
  }

  ScatteredOrder(long slices, long first) {
    this.slices = slices;
    long step = Math.round(slices * GOLDEN_RATIO);
    while (slices > 0 && LongMath.gcd(step, slices) != 1) {
      step++;
    }
    this.stride = step;
    this.next = first;
  }

  /** Where the order is after that many steps from the middle, as a share of the whole. */
  static double shareAfter(int steps) {
    return (0.5 + steps * GOLDEN_RATIO) % 1;
  }

  public long next() {
    long slice = next;
    next = (next + stride) % slices;
    return slice;
  }
}
