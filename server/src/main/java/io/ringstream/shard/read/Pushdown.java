package io.ringstream.shard.read;

import io.ringstream.model.BlockSummaries;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.eval.SummaryEvaluator;
import io.ringstream.shard.index.LinkIndex;
import io.ringstream.shard.index.NameHashSet;
import io.ringstream.shard.index.NamedPositions;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SegmentOutline;
import io.ringstream.shard.store.SpanList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Finds where one replica may store a link that a formula is true of, so that nothing else need be
 * read. Names go to the index, and all else to the segments' summaries. Whatever those lack, it
 * counts as a candidate, and the formula must still be tried on each link that is read.
 *
 * <p>One thread at a time may call. It is quickest when it is asked in ascending order.
 */
public final class Pushdown {
  /** Without a summary, positions are judged in blocks of this size, and so many at a time. */
  private static final int ROUGH_BLOCK_POSITIONS = 256;

  private static final long STEP_POSITIONS = 1 << 22;

  private final LinkStore store;
  private final SummaryEvaluator evaluator;
  private final List<Lookup> lookups;

  /** The positions that may have some names, as far as they have been looked up. */
  private static final class Lookup {
    final NamedPositions source;
    SpanList found = new SpanList();
    long from;
    long reached;

    Lookup(NamedPositions source) {
      this.source = source;
    }

    /** True once all of that span is looked up. */
    boolean goOnIn(PositionRange span) {
      if (from != span.from()) {
        found = new SpanList();
        from = span.from();
        reached = from;
      }
      if (reached < span.to()) {
        reached = source.addTo(found, new PositionRange(reached, span.to()));
      }
      return reached >= span.to();
    }
  }

  /** The formula sees the stored tags, with those that the first {@code jobs} jobs wrote in. */
  Pushdown(LinkStore store, LinkIndex index, long seed, Formula formula, int jobs) {
    this.store = store;
    evaluator =
        new SummaryEvaluator(formula, links -> new MaterializedTags(links).visibleAfter(jobs));
    lookups =
        evaluator.lookups().stream()
            .map(names -> new Lookup(new NamedPositions(index, store, NameHashSet.of(seed, names))))
            .toList();
  }

  /**
   * Takes one short step: adds the candidates in the start of a span, and returns where that ends.
   * While it looks up names, that is the span's start.
   *
   * @throws MissingLinksException if the replica lacks the span's first position
   */
  public long addCandidates(PositionRange span, SpanList candidates) {
    SegmentOutline segment = store.outlineAt(span.from());
    long end = Math.min(span.to(), segment.span().to());
    if (segment.isEmpty()) {
      return end;
    }
    var part = new PositionRange(span.from(), Math.min(end, span.from() + STEP_POSITIONS));
    var whole = BlockSummaries.of(List.of(segment.roughly(part.from(), part.to())));
    var anyName = new BitSet();
    anyName.set(0);
    if (evaluator.mayMatch(whole, Collections.nCopies(lookups.size(), anyName)).isEmpty()) {
      return end;
    }
    if (!lookups.stream().allMatch(lookup -> lookup.goOnIn(part))) {
      return span.from();
    }
    if (!mayMatch(whole).isEmpty()) {
      BlockSummaries blocks =
          segment.blocks().orElseGet(() -> lookups.isEmpty() ? whole : roughBlocks(segment, part));
      mayMatch(blocks).stream()
          .forEach(
              block ->
                  candidates.add(
                      Math.max(part.from(), blocks.from()[block]),
                      Math.min(part.to(), blocks.to()[block])));
    }
    return part.to();
  }

  private BitSet mayMatch(BlockSummaries blocks) {
    var named = new ArrayList<BitSet>();
    for (Lookup lookup : lookups) {
      var withName = new BitSet();
      for (int block = 0; block < blocks.size() && !lookup.found.isEmpty(); block++) {
        withName.set(block, lookup.found.overlaps(blocks.from()[block], blocks.to()[block]));
      }
      named.add(withName);
    }
    return evaluator.mayMatch(blocks, named);
  }

  private static BlockSummaries roughBlocks(SegmentOutline segment, PositionRange part) {
    return BlockSummaries.of(
        LongStream.iterate(
                part.from() - part.from() % ROUGH_BLOCK_POSITIONS,
                from -> from < part.to(),
                from -> from + ROUGH_BLOCK_POSITIONS)
            .mapToObj(from -> segment.roughly(from, from + ROUGH_BLOCK_POSITIONS))
            .toList());
  }
}
