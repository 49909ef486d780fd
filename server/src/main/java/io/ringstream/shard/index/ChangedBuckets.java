package io.ringstream.shard.index;

import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SegmentOutline;
import java.io.IOException;
import java.util.stream.IntStream;

/**
 * Finds the buckets in which a run counted other links than the store now has. A run has more until
 * it is purged. It has fewer if it was copied from a replica that has purged more.
 */
final class ChangedBuckets {
  private static final int BUCKET_POSITIONS = (int) IndexRun.bucketEndAfter(0);

  private final IndexRun run;
  private final char[] indexed;

  ChangedBuckets(LinkIndex index, IndexRun run) throws IOException {
    this.run = run;
    indexed = new char[run.buckets()];
    for (IndexLayer layer : run.layers()) {
      char[] ofLayer = index.counts(run, layer).perBucket();
      for (int bucket = 0; bucket < indexed.length; bucket++) {
        indexed[bucket] = (char) (indexed[bucket] + ofLayer[bucket]);
      }
    }
  }

  /**
   * Those of the buckets that overlap a part of the run's span.
   *
   * @throws MissingLinksException if the store lacks some of their positions
   */
  IntStream in(PositionRange part, LinkStore store) {
    int first = run.bucketOf(part.from());
    int end = run.bucketOf(part.to() - 1) + 1;
    long origin = IndexRun.bucketEndAfter(part.from()) - BUCKET_POSITIONS;
    char[] stored = new char[end - first];
    PositionRange whole = run.positionsOf(first, end);
    for (long from = whole.from(); from < whole.to(); ) {
      SegmentOutline segment = store.outlineAt(from);
      var inSegment = new PositionRange(from, Math.min(whole.to(), segment.span().to()));
      segment.countLinks(inSegment, origin, BUCKET_POSITIONS, stored);
      from = inSegment.to();
    }
    return IntStream.range(first, end).filter(bucket -> indexed[bucket] != stored[bucket - first]);
  }
}
