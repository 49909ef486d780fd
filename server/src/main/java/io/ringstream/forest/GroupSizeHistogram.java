package io.ringstream.forest;

import java.util.Arrays;

/**
 * A count of the groups by size at one watermark, and the point to which a listing looks back.
 *
 * @param groups by {@link #bucket}
 * @param builder the stage that was the builder; all before it were sealed
 * @param moment where the builder stood
 */
public record GroupSizeHistogram(long[] groups, int builder, SnapshotPoint moment) {
  static final int BUCKETS = UnionFind.SIZE_BITS;

  /** A point in a stage's life, to which it can look back, in memory and once it has retired. */
  public record SnapshotPoint(int blocks, int joins, int pieceZones, long changes) {}

  /** {@code totals} must cover all stages, the builder included. */
  public static GroupSizeHistogram of(ForestTotals totals, SnapshotPoint moment) {
    long[] groups = new long[BUCKETS];
    Arrays.setAll(groups, bucket -> ForestTotals.countIn(totals.groups(), bucket));
    return new GroupSizeHistogram(groups, totals.stages() - 1, moment);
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
}
