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
    this.slices = slices;
    long step = Math.round(slices * GOLDEN_RATIO);
    while (slices > 0 && LongMath.gcd(step, slices) != 1) {
      step++;
    }
    this.stride = step;
    this.next = slices / 2;
  }

  /** The slice that is visited after that many others, if the first one is slice 0. */
  long at(long visits) {
    return visits * stride % slices;
  }

  public long next() {
    long slice = next;
    next = (next + stride) % slices;
    return slice;
  }
}
