package io.ringstream.shard.store;

import io.ringstream.model.PackedChunk;

/**
 * What a segment holds. It is all that stays in memory for a closed one.
 *
 * @param repacked whether its small chunks have been merged, so that doing it again would not help
 */
record SegmentSummary(
    long from,
    long to,
    long links,
    long earliestMillis,
    long latestMillis,
    int chunks,
    boolean repacked) {

  static SegmentSummary startingAt(long from, boolean repacked) {
    return new SegmentSummary(from, from, 0, Long.MAX_VALUE, Long.MIN_VALUE, 0, repacked);
  }

  SegmentSummary plus(StoredChunk next) {
    if (next.from() != to || next.to() <= to) {
      throw new IllegalArgumentException("Chunk " + next.span() + " does not follow " + span());
    }
    PackedChunk packed = next.chunk();
    return new SegmentSummary(
        from,
        next.to(),
        links + packed.links(),
        Math.min(earliestMillis, packed.earliestMillis()),
        Math.max(latestMillis, packed.latestMillis()),
        chunks + 1,
        repacked);
  }

  /** The whole segment, of which this is the main file. */
  SegmentSummary withSide(SegmentSummary side, long allLinks) {
    return new SegmentSummary(
        from,
        to,
        allLinks,
        Math.min(earliestMillis, side.earliestMillis),
        Math.max(latestMillis, side.latestMillis),
        chunks,
        repacked);
  }

  PositionRange span() {
    return new PositionRange(from, to);
  }
}
