package io.ringstream.shard.store;

/**
 * One closed file.
 *
 * @param serial higher for a later file, which therefore wins where a crash has left two
 */
record ClosedSegment(long serial, long bytes, SegmentSummary contents) {

  PositionRange span() {
    return contents.span();
  }

  SegmentName name() {
    return new SegmentName(contents.from(), serial);
  }

  SegmentInfo describe() {
    return new SegmentInfo(
        span(),
        contents.links(),
        contents.earliestMillis(),
        contents.latestMillis(),
        bytes,
        contents.chunks());
  }
}
