package io.ringstream.shard.index;

import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Reads the stored links of a run a page at a time, and tells its late links from the others. */
final class StretchScan {
  private static final int PAGE_LINKS = 32_768;

  private final LinkStore store;
  private final Queue<LinkCounts.Stretch> stretches;
  private final boolean onlyLate;
  private long position;

  /** With {@code onlyLate}, it may leave out the other links. */
  StretchScan(LinkStore store, List<LinkCounts.Stretch> stretches, boolean onlyLate) {
    this.onlyLate = onlyLate;
    this.store = store;
    this.stretches = new ArrayDeque<>(stretches);
    position = stretches.getFirst().span().from();
  }

  boolean isDone() {
    return stretches.isEmpty();
  }

  long position() {
    return position;
  }

  void skipTo(long next) {
    position = Math.max(position, next);
    while (!isDone() && stretches.element().span().to() <= position) {
      stretches.remove();
    }
  }

  /** Reads on in the next of those buckets of a run. It may pass on some links of others too. */
  void readPageIn(IndexRun run, BitSet buckets, Consumer<LayerRows> visitor) {
    int first = buckets.nextSetBit(run.bucketOf(position));
    if (first < 0) {
      skipTo(run.span().to());
    } else {
      PositionRange span = run.positionsOf(first, buckets.nextClearBit(first));
      skipTo(span.from());
      readPage(span.to(), visitor);
    }
  }

  /** Reads on, at least one chunk and none that starts at or after {@code end}. */
  void readPage(long end, Consumer<LayerRows> visitor) {
    LinkCounts.Stretch stretch = stretches.element();
    var rest = new PositionRange(position, stretch.span().to());
    List<StoredChunk> chunks =
        store.read(
            new PositionRange(position, Math.min(end, rest.to())),
            PAGE_LINKS,
            mainFile -> !onlyLate || mainFile.earliestMillis() < stretch.lateBeforeMillis());
    for (StoredChunk chunk : chunks) {
      chunk
          .parts()
          .forEach(part -> visitor.accept(new LayerRows(part, rest, stretch.lateBeforeMillis())));
    }
    skipTo(Math.min(rest.to(), chunks.getLast().to()));
  }
}
