package io.ringstream.forest;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * A count of the groups by size, taken as it rides the ring. A stage adds the sets that it made and
 * takes away those that it joined, so the sum over all stages has each group exactly once.
 *
 * @param groups by {@link #bucket}
 * @param moments for each stage so far, where it stood as the census passed
 */
public record Census(long[] groups, List<Moment> moments) {
  static final int BUCKETS = Blocks.SIZE_BITS;

  /** A point in a stage's life, to which {@link Sets} can look back. */
  public record Moment(int blocks, long changes) {}

  public static Census blank() {
    return new Census(new long[BUCKETS], List.of());
  }

  /** Sizes that have the same highest bit share a bucket. */
  public static int bucket(long size) {
    return Long.SIZE - 1 - Long.numberOfLeadingZeros(size);
  }

  public static long minSize(int bucket) {
    return 1L << bucket;
  }

  public static long maxSize(int bucket) {
    return minSize(bucket + 1) - 1;
  }

  Census plus(long[] differences, Moment moment) {
    long[] sums = new long[BUCKETS];
    Arrays.setAll(sums, bucket -> groups[bucket] + differences[bucket]);
    return new Census(sums, Stream.concat(moments.stream(), Stream.of(moment)).toList());
  }
}
