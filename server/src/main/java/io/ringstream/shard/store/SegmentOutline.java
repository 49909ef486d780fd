package io.ringstream.shard.store;

import io.ringstream.model.BlockSummaries;
import io.ringstream.model.BlockSummary;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Supplier;

/** What can be told of one segment's links without unpacking them. Any thread may call. */
public final class SegmentOutline {
  private final LinkStore store;
  private final PositionRange span;
  private final long earliestMillis;
  private final long latestMillis;
  private final boolean isDense;
  private final Supplier<Optional<SummaryFile>> summary;

  private SegmentOutline(
      LinkStore store,
      PositionRange span,
      long earliestMillis,
      long latestMillis,
      boolean isDense,
      Supplier<Optional<SummaryFile>> summary) {
    this.store = store;
    this.span = span;
    this.earliestMillis = earliestMillis;
    this.latestMillis = latestMillis;
    this.isDense = isDense;
    this.summary = summary;
  }

  static SegmentOutline ofOpen(LinkStore store, PositionRange span) {
    return new SegmentOutline(store, span, Long.MIN_VALUE, Long.MAX_VALUE, false, Optional::empty);
  }

  static SegmentOutline ofClosed(LinkStore store, ClosedSegment segment, SummaryFiles summaries) {
    SegmentSummary contents = segment.contents();
    return new SegmentOutline(
        store,
        segment.span(),
        contents.earliestMillis(),
        contents.latestMillis(),
        contents.links() == segment.span().length(),
        () -> summaries.of(segment));
  }

  public PositionRange span() {
    return span;
  }

  /** True only if it surely has no link. */
  public boolean isEmpty() {
    return earliestMillis > latestMillis;
  }

  /** What is known of the links at those positions without opening a file. */
  public BlockSummary roughly(long from, long to) {
    return BlockSummary.ofTimes(from, to, earliestMillis, latestMillis);
  }

  /** Empty if the segment has no sound summary yet. */
  public Optional<BlockSummaries> blocks() {
    return summary.get().map(SummaryFile::blocks);
  }

  /**
   * Adds to {@code counts} how many links the segment has in a part of its span, for each unit of
   * positions from {@code origin} on. Without a summary it reads the chunks' frames.
   *
   * @throws MissingLinksException if those are missing
   */
  public void countLinks(PositionRange part, long origin, int unit, char[] counts) {
    if (isEmpty()) {
      return;
    }
    byte[] vacant = isDense ? new byte[0] : summary.get().map(SummaryFile::vacant).orElse(null);
    if (vacant == null) {
      countInFrames(part, origin, unit, counts);
      return;
    }
    BitSet isVacant = BitSet.valueOf(vacant);
    for (long from = part.from(); from < part.to(); ) {
      int number = Math.toIntExact((from - origin) / unit);
      long to = Math.min(part.to(), origin + (number + 1L) * unit);
      int without =
          isDense
              ? 0
              : isVacant.get((int) (from - span.from()), (int) (to - span.from())).cardinality();
      counts[number] = (char) (counts[number] + to - from - without);
      from = to;
    }
  }

  private void countInFrames(PositionRange part, long origin, int unit, char[] counts) {
    for (long from = part.from(); from < part.to(); ) {
      for (StoredChunk chunk : store.read(new PositionRange(from, part.to()), Integer.MAX_VALUE)) {
        for (long position : chunk.positions()) {
          if (position >= from && position < part.to()) {
            counts[(int) ((position - origin) / unit)]++;
          }
        }
        from = chunk.to();
      }
    }
  }
}
