package io.ringstream.shard.scan;

import java.util.Arrays;

/**
 * Counts distinct values by keeping the k smallest of their hashes (Bar-Yossef and others, 2002).
 * It is exact below k values, and otherwise has a relative error of about 1/√k.
 */
public final class DistinctSketch {
  private final int capacity;
  private long[] smallest = new long[0];
  private int size;

  public DistinctSketch(int capacity) {
    this.capacity = capacity;
  }

  /** Takes a uniform hash, or one of another sketch's {@link #values}. The sign bit is ignored. */
  public void add(long hash) {
    long value = hash & Long.MAX_VALUE;
    if (size == capacity && value >= smallest[size - 1]) {
      return;
    }
    int place = -Arrays.binarySearch(smallest, 0, size, value) - 1;
    if (place >= 0) {
      size = Math.min(capacity, size + 1);
      if (size > smallest.length) {
        smallest = Arrays.copyOf(smallest, Math.min(capacity, 2 * size));
      }
      System.arraycopy(smallest, place, smallest, place + 1, size - 1 - place);
      smallest[place] = value;
    }
  }

  public boolean isExact() {
    return size < capacity;
  }

  public long count() {
    return isExact()
        ? size
        : Math.max(size, Math.round((size - 1) * (0x1p63 / smallest[size - 1])));
  }

  long[] values() {
    return Arrays.copyOf(smallest, size);
  }
}
