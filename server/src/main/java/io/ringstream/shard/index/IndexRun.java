package io.ringstream.shard.index;

import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.PurgedFiles;
import java.util.List;

/**
 * One or two files of the index, which cover every link in a span of positions. This is all that
 * stays in memory for them.
 *
 * @param serial tells apart the runs of one replica
 * @param purgedThrough it holds no name that the cuts among this many of the first jobs dropped
 * @param earliestMillis with {@code latestMillis}, the range of its links' times
 */
public record IndexRun(
    long serial,
    PositionRange span,
    int purgedThrough,
    long earliestMillis,
    long latestMillis,
    Layout layout) {

  /** Where the run's late links are. */
  public enum Layout {
    /** Among the others, because an earlier release built the run. */
    LATE_LINKS_MIXED,
    NO_LATE_LINKS,
    LATE_LINKS_APART
  }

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

  int buckets() {
    return bucketOf(span.to() - 1) + 1;
  }

  static long bucketEndAfter(long position) {
    return ((position >>> BUCKET_BITS) + 1) << BUCKET_BITS;
  }

  List<IndexLayer> layers() {
    return layout == Layout.LATE_LINKS_APART
        ? List.of(IndexLayer.MAIN, IndexLayer.LATE)
        : List.of(IndexLayer.MAIN);
  }

  /** Such a run serves readers until its links have been indexed again. */
  boolean isOutdated() {
    return layout == Layout.LATE_LINKS_MIXED;
  }

  /** Identifies a file whose footer describes this run. */
  long fingerprint(IndexLayer layer) {
    return PurgedFiles.fingerprint(
        span.from(),
        span.to(),
        purgedThrough,
        earliestMillis,
        latestMillis,
        layer == IndexLayer.LATE ? 1 : 0);
  }

  IndexRun withSerial(long other) {
    return new IndexRun(other, span, purgedThrough, earliestMillis, latestMillis, layout);
  }

  IndexRun withPurgedThrough(int jobs) {
    return new IndexRun(serial, span, jobs, earliestMillis, latestMillis, layout);
  }
}
