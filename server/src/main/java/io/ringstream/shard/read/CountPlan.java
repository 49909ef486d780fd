package io.ringstream.shard.read;

import io.ringstream.shard.index.LinkIndex;
import io.ringstream.shard.protocol.MatchTally;
import io.ringstream.shard.protocol.ShardMessages.CountMatches;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.MissingLinksException;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SegmentOutline;
import io.ringstream.shard.store.SpanList;
import org.jspecify.annotations.Nullable;

/**
 * Which of a count's positions must be read, and how many links the others hold. It is worked out
 * in ascending order, over several turns if need be. What it has not reached is read in full.
 */
final class CountPlan {
  /** A count reads a shard in slices of this size. Older releases divide it alike. */
  static final int SLICE_POSITIONS = 16_384;

  private final LinkStore store;
  private final Pushdown pushdown;
  private final SpanList candidates = new SpanList();
  private final long origin;
  private final long end;

  /** Null unless the links that do not match are counted too. */
  private final char @Nullable [] linksOfSlice;

  private long reached;
  private boolean isOver;

  CountPlan(LinkStore store, LinkIndex index, ReadFilter rules, CountMatches request) {
    boolean countsOthers = request.only() == null;
    this.store = store;
    pushdown = rules.matchesIn(store, index, request.formula(), countsOthers);
    reached = request.earlier().from();
    end = request.earlier().to();
    origin = originOf(request.earlier());
    linksOfSlice =
        countsOthers ? new char[Math.toIntExact((end - origin) / SLICE_POSITIONS)] : null;
    isOver = reached == end || request.countsBySender();
  }

  /** Where the first slice would start if it were not shorter than the others. */
  static long originOf(MatchTally tally) {
    return tally.from() - Math.floorMod(tally.from() - tally.to(), SLICE_POSITIONS);
  }

  boolean isOver() {
    return isOver;
  }

  boolean isOf(LinkStore current) {
    return store.equals(current);
  }

  void step() {
    try {
      long next = pushdown.addCandidates(new PositionRange(reached, end), candidates);
      for (long from = reached; linksOfSlice != null && from < next; ) {
        SegmentOutline segment = store.outlineAt(from);
        var part = new PositionRange(from, Math.min(next, segment.span().to()));
        segment.countLinks(part, origin, SLICE_POSITIONS, linksOfSlice);
        from = part.to();
      }
      reached = next;
      isOver = reached == end;
    } catch (MissingLinksException _) {
      // The read of those links will decline, unless they are back by then.
      isOver = true;
    }
  }

  boolean mustRead(long from, long to) {
    return to > reached || candidates.overlaps(from, to);
  }

  /** The links of the whole slice in which that position lies, if they are counted. */
  int linksOfSliceAt(long position) {
    return linksOfSlice == null ? 0 : linksOfSlice[(int) ((position - origin) / SLICE_POSITIONS)];
  }
}
