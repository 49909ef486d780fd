package io.ringstream.shard.store;

import io.ringstream.shard.store.SegmentFile.Footer;
import org.jspecify.annotations.Nullable;

/**
 * One closed segment, by the footers of its files.
 *
 * @param serial higher for a later segment, which therefore wins where a crash has left two
 */
record ClosedSegment(long serial, Footer main, @Nullable Footer side) {

  SegmentSummary contents() {
    return (side == null ? main : side).contents();
  }

  long bytes() {
    return main.fileBytes() + sideBytes();
  }

  long sideBytes() {
    return side == null ? 0 : side.fileBytes();
  }

  PositionRange span() {
    return main.contents().span();
  }

  SegmentName name() {
    return new SegmentName(main.contents().from(), serial);
  }

  long fingerprint() {
    return PurgedFiles.fingerprint(
        serial, span().from(), span().to(), contents().links(), main.fileBytes(), sideBytes());
  }

  SegmentInfo describe() {
    return describe(contents(), bytes());
  }

  private static SegmentInfo describe(SegmentSummary contents, long bytes) {
    return new SegmentInfo(
        contents.span(),
        contents.links(),
        contents.earliestMillis(),
        contents.latestMillis(),
        bytes,
        contents.chunks());
  }

  SegmentInfo describeMainFile() {
    return describe(main.contents(), main.fileBytes());
  }
}
