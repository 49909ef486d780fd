package io.ringstream.shard.store;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Changes one segment a chunk at a time, so that other maintenance can come between. It rewrites
 * only the side file, unless the main file loses a link or the side file would grow too large.
 * Nothing changes for readers until {@link #finish}.
 *
 * <p>Every method but {@link #close} throws {@link MissingLinksException} if the segment is damaged
 * or has been replaced.
 */
public final class SegmentPurge implements AutoCloseable {
  private static final int READ_BYTES = 256 * 1024;

  /** A side file may grow to this part of the main file. */
  private static final int MAX_SIDE_PERCENT = 10;

  /** What the changes may do. */
  enum Reach {
    /** Drop or tag links of the side file. */
    SIDE_FILE,
    /** Drop or tag any link. */
    BOTH_FILES,
    /** Anything that keeps each chunk's span. The first change starts a new segment. */
    UNLIMITED
  }

  private final SegmentRewriter rewriter;
  private final SegmentSet segments;
  private final SummaryFiles summaries;
  private final ClosedSegment segment;
  private final Queue<ChunkParts> unread = new ArrayDeque<>();

  /** The new side parts, by their first positions, while there is no replacement. */
  private final NavigableMap<Long, StoredChunk> newSides = new TreeMap<>();

  private SegmentRewriter.@Nullable Replacement replacement;
  private @Nullable StoredChunk current;
  private boolean hasChanged;

  /** The old summary with the changes so far. If it is null, a new one is made later. */
  private @Nullable SummaryDraft summary;

  private Reach reach;
  private long position;
  private long addedSideBytes;
  private long droppedLinks;

  SegmentPurge(
      SegmentRewriter rewriter,
      SegmentSet segments,
      SummaryFiles summaries,
      ClosedSegment segment,
      Reach reach) {
    this.summaries = summaries;
    this.rewriter = rewriter;
    this.segments = segments;
    this.segment = segment;
    this.reach = reach;
    position =
        !readsOnlySide() || segment.side() != null ? segment.span().from() : segment.span().to();
  }

  /**
   * The links to pass to {@link #replace} next: a chunk, or only its late links if no others can
   * change. Empty at the segment's end.
   */
  public Optional<StoredChunk> next() {
    if (position == segment.span().to()) {
      return Optional.empty();
    }
    if (unread.isEmpty()) {
      segments.requireListed(segment);
      segments.read(
          position,
          both -> {
            SegmentReader reader = readsOnlySide() ? both.sideOnly() : both;
            for (int bytes = 0; bytes < READ_BYTES && reader.hasNext(); ) {
              ChunkParts parts = reader.nextParts();
              unread.add(parts);
              bytes += SegmentFile.frameBytes(parts.main()) + SegmentFile.frameBytes(parts.side());
            }
          });
    }
    current = unread.element().whole();
    return Optional.of(current);
  }

  /**
   * Takes what is to be stored for the last {@link #next}, which is that chunk if nothing changes.
   */
  public void replace(List<StoredChunk> changed) {
    ChunkParts parts = unread.remove();
    StoredChunk old = requireNonNull(current);
    if (replacement == null && !changed.equals(List.of(old)) && !putOnSide(parts, old, changed)) {
      startReplacement();
      if (readsOnlySide()) {
        reach = Reach.BOTH_FILES;
        unread.clear();
        return;
      }
    }
    if (replacement != null) {
      changed.forEach(replacement::add);
    }
    if (!changed.equals(List.of(old))) {
      updateSummary(old, changed);
    }
    position = old.to();
  }

  /** Makes the changes visible and durable, all at once. Returns the bytes that were written. */
  public long finish() {
    segments.requireListed(segment);
    if (replacement == null && newSides.isEmpty()) {
      return 0;
    }
    ClosedSegment purged =
        replacement != null
            ? replacement.publish()
            : rewriter.replaceSide(segment, newSides, droppedLinks);
    if (summary != null && purged.contents().links() > 0) {
      summaries.save(purged, summary);
    }
    return replacement != null ? purged.bytes() : purged.sideBytes();
  }

  /** Leaves no temporary file behind. */
  @Override
  public void close() {
    if (replacement != null) {
      replacement.close();
      replacement = null;
    }
  }

  private void updateSummary(StoredChunk old, List<StoredChunk> changed) {
    if (!hasChanged) {
      hasChanged = true;
      summary = summaries.of(segment).map(it -> new SummaryDraft(segment.span(), it)).orElse(null);
    }
    if (summary != null && !summary.replace(old, changed)) {
      summary = null;
    }
  }

  private boolean readsOnlySide() {
    return reach == Reach.SIDE_FILE;
  }

  private boolean putOnSide(ChunkParts parts, StoredChunk old, List<StoredChunk> changed) {
    if (reach == Reach.UNLIMITED || segment.side() == null || changed.size() > 1) {
      return false;
    }
    StoredChunk kept = changed.getFirst();
    StoredChunk side = readsOnlySide() ? kept : parts.sideFor(kept).orElse(null);
    if (side == null) {
      return false;
    }
    addedSideBytes += side.packed().length - (readsOnlySide() ? old : parts.side()).packed().length;
    long maxBytes = segment.main().fileBytes() * MAX_SIDE_PERCENT / 100;
    if (addedSideBytes > 0 && segment.sideBytes() + addedSideBytes > maxBytes) {
      return false;
    }
    newSides.put(old.from(), side);
    droppedLinks += old.links() - kept.links();
    return true;
  }

  private void startReplacement() {
    segments.requireListed(segment);
    SegmentRewriter.Replacement started = rewriter.startReplacement(segment.span().from());
    replacement = started;
    rewriter.forEachChunk(
        new PositionRange(segment.span().from(), position),
        parts -> {
          StoredChunk side = newSides.getOrDefault(parts.main().from(), parts.side());
          started.add(new ChunkParts(parts.main(), side).whole());
        });
    newSides.clear();
  }
}
