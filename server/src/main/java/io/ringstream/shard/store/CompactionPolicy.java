package io.ringstream.shard.store;

import java.util.List;
import java.util.Optional;

/** Decides which segments to compact. It has no side effects. */
final class CompactionPolicy {
  private static final long TINY_SEGMENT_BYTES = 1024 * 1024;
  private static final long MAX_MERGED_BYTES = 8 * 1024 * 1024;
  private static final int MAX_MERGED_SEGMENTS = 64;
  private static final int MANY_CHUNKS = 16;

  /** No file takes less of the disk than this, or is cheaper to write. */
  private static final long PAGE_BYTES = 4096;

  private CompactionPolicy() {}

  /** The span of the next segments to repack into one, if any are due. */
  static Optional<PositionRange> next(List<ClosedSegment> segments) {
    for (int first = 0; first < segments.size(); first++) {
      int last = lastToMerge(segments, first);
      if (last > first || isFragmented(segments.get(first).contents())) {
        return Optional.of(
            new PositionRange(segments.get(first).span().from(), segments.get(last).span().to()));
      }
    }
    return Optional.empty();
  }

  private static boolean isFragmented(SegmentSummary contents) {
    return !contents.repacked()
        && contents.chunks() >= MANY_CHUNKS
        && contents.links() / contents.chunks() < SmallChunkMerger.SMALL_CHUNK_LINKS;
  }

  /**
   * The end of the longest run of adjacent tiny segments that is half as large again as its largest
   * member. As every merge grows a link's segment by that much, few merges make it no longer tiny.
   */
  private static int lastToMerge(List<ClosedSegment> segments, int first) {
    int best = first;
    long total = 0;
    long largest = 0;
    long reached = segments.get(first).contents().from();
    int limit = Math.min(segments.size(), first + MAX_MERGED_SEGMENTS);
    for (int last = first; last < limit; last++) {
      ClosedSegment segment = segments.get(last);
      long bytes = Math.max(segment.bytes(), PAGE_BYTES);
      total += bytes;
      if (segment.contents().from() != reached
          || bytes >= TINY_SEGMENT_BYTES
          || total > MAX_MERGED_BYTES) {
        break;
      }
      reached = segment.contents().to();
      largest = Math.max(largest, bytes);
      if (2 * total >= 3 * largest) {
        best = last;
      }
    }
    return best;
  }
}
