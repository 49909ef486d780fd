package io.ringstream.store;

/**
 * One closed file.
 *
 * @param serial higher for a later file, which therefore wins where a crash has left two
 */
record ClosedSegment(long serial, long bytes, Contents contents) {

  Span span() {
    return contents.span();
  }

  SegmentName name() {
    return new SegmentName(contents.from(), serial);
  }

  Segment describe() {
    return new Segment(
        span(),
        contents.links(),
        contents.earliestMillis(),
        contents.latestMillis(),
        bytes,
        contents.chunks());
  }
}
