package io.ringstream.shard.store;

import io.ringstream.model.BlockSummaries;
import io.ringstream.model.BlockSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The summaries of a segment's blocks, while they are first made, or changed by a purge. */
final class SummaryDraft {
  /** A longer segment has few bytes for its positions, so its frames are quick to count. */
  private static final long MAX_POSITIONS = 1 << 24;

  private final PositionRange span;
  private final Map<BlockId, BlockSummary> blocks = new LinkedHashMap<>();
  private final @Nullable BitSet vacant;

  /** A chunk is only ever divided by time, so a block has all links in its span and its times. */
  private record BlockId(long from, long to, long earliestMillis, long latestMillis) {
    static BlockId of(StoredChunk part) {
      return new BlockId(
          part.from(), part.to(), part.chunk().earliestMillis(), part.chunk().latestMillis());
    }

    static BlockId of(BlockSummary block) {
      return new BlockId(block.from(), block.to(), block.earliestMillis(), block.latestMillis());
    }
  }

  /** With no links yet. */
  SummaryDraft(PositionRange span) {
    this.span = span;
    vacant = span.length() > MAX_POSITIONS ? null : new BitSet();
    if (vacant != null) {
      vacant.set(0, (int) span.length());
    }
  }

  SummaryDraft(PositionRange span, SummaryFile earlier) {
    this.span = span;
    vacant = earlier.vacant() == null ? null : BitSet.valueOf(earlier.vacant());
    for (int number = 0; number < earlier.blocks().size(); number++) {
      BlockSummary block = earlier.blocks().block(number);
      blocks.put(BlockId.of(block), block);
    }
  }

  void add(StoredChunk chunk) {
    chunk.parts().forEach(this::addBlock);
    mark(chunk, false);
  }

  /**
   * Unpacks only the parts that have changed. False if the draft is then of no use, because the
   * links have been divided into other chunks since it was made.
   */
  boolean replace(StoredChunk old, List<StoredChunk> changed) {
    var added = new ArrayList<StoredChunk>();
    changed.forEach(chunk -> added.addAll(chunk.parts()));
    boolean fits = true;
    for (StoredChunk part : old.parts()) {
      if (!added.removeIf(other -> isSame(part, other))) {
        fits &= blocks.remove(BlockId.of(part)) != null;
        mark(part, true);
      }
    }
    for (StoredChunk part : added) {
      addBlock(part);
      mark(part, false);
    }
    return fits;
  }

  SummaryFile finish(ClosedSegment segment) {
    return new SummaryFile(
        segment.fingerprint(),
        BlockSummaries.of(blocks.values()),
        vacant == null ? null : vacant.toByteArray());
  }

  private void addBlock(StoredChunk part) {
    var block = BlockSummary.of(part.from(), part.to(), part.chunk());
    blocks.put(BlockId.of(block), block);
  }

  private static boolean isSame(StoredChunk one, StoredChunk other) {
    return one.span().equals(other.span())
        && Arrays.equals(one.packed(), other.packed())
        && Arrays.equals(one.survivors(), other.survivors());
  }

  private void mark(StoredChunk part, boolean isVacant) {
    if (vacant == null) {
      return;
    }
    if (part.isDense()) {
      int first = (int) (part.from() - span.from());
      vacant.set(first, first + part.links(), isVacant);
    } else {
      for (long position : part.positions()) {
        vacant.set((int) (position - span.from()), isVacant);
      }
    }
  }
}
