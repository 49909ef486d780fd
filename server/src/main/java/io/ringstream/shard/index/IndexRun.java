package io.ringstream.shard.index;

import io.ringstream.shard.store.PositionRange;

/**
 * One file of the index, which covers every link in a span of positions. This is all that stays in
 * memory for it.
 *
 * @param serial tells apart the files of one replica
 * @param purgedThrough it holds no name that the cuts among this many of the first jobs dropped
 * @param earliestMillis with {@code latestMillis}, the range of its links' times
 */
public record IndexRun(
    long serial, PositionRange span, int purgedThrough, long earliestMillis, long latestMillis) {

  /**
   * A posting names a bucket of 256 consecutive positions, and not a chunk, because replicas and
   * compactions divide the same links into different chunks.
   */
  private static final int BUCKET_BITS = 8;

  /** The bucket of a position, counted from the one in which the run starts. */
  int bucketOf(long position) {
    return Math.toIntExact((position >>> BUCKET_BITS) - (span.from() >>> BUCKET_BITS));
  }

  /** The positions of the buckets from {@code first} up to {@code end}, within the run. */
  PositionRange positionsOf(int first, int end) {
    long base = span.from() >>> BUCKET_BITS;
    return new PositionRange(
        Math.max(span.from(), (base + first) << BUCKET_BITS),
        Math.min(span.to(), (base + end) << BUCKET_BITS));
  }
}
