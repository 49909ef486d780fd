package io.ringstream.shard;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ShardGap;
import io.ringstream.shard.index.RunBinding;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.MissingLinksException;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SegmentInfo;
import io.ringstream.shard.store.StoredChunk;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in the shard's {@linkplain ShardGap#hole holes}. It notes links that nobody
 * supplies, and makes vacant those that an admin has given up. A disk that returns may have them,
 * so each opening checks every hole. Only for the maintenance loop, except where noted.
 */
final class ReplicaHoles {
  private static final int READ_LINKS = 65_536;

  private final int shard;
  private final MetadataCache metadataCache;
  private final ShardStateMachine machine;
  private final LinkStore store;
  private @Nullable PositionRange unsuppliedOnce;
  private volatile @Nullable Unsupplied unsupplied;

  /** The links of that gap before {@code end} are nowhere on this disk either. */
  private record Unsupplied(PositionRange gap, long end) {}

  enum Step {
    /** There is nothing to do for now. */
    IDLE,
    WORKED,
    /** A hole reaches into the open segment, which a replay would write again. */
    NEEDS_ERASURE
  }

  ReplicaHoles(int shard, MetadataCache metadataCache, ShardStateMachine machine) {
    this.shard = shard;
    this.metadataCache = metadataCache;
    this.machine = machine;
    this.store = machine.store();
  }

  /**
   * The last source has failed. Between two such calls for one gap, all sources were asked.
   *
   * @param ownLinksBegin where this disk has links of a gap again, or else the gap's end
   */
  void noteUnsupplied(PositionRange gap, ToLongFunction<PositionRange> ownLinksBegin) {
    if (isFirstGap(gap)) {
      if (!gap.equals(unsuppliedOnce)) {
        unsupplied = null;
      } else if (unsupplied == null) {
        unsupplied = new Unsupplied(gap, ownLinksBegin.applyAsLong(gap));
      }
      unsuppliedOnce = gap;
    }
  }

  /** Any thread may call. */
  NodeReport.@Nullable MissingLinks stuckOn() {
    Unsupplied links = unsupplied;
    return links != null && isFirstGap(links.gap()) && machine.clearedHoles() == holes().size()
        ? new NodeReport.MissingLinks(links.gap().from(), links.end())
        : null;
  }

  /** The chunk without the links that were given up. */
  StoredChunk cleared(StoredChunk chunk) {
    List<PositionRange> holes = holes().stream().filter(chunk.span()::overlaps).toList();
    if (holes.isEmpty()) {
      return chunk;
    }
    long[] positions = chunk.positions();
    var rows = new BitSet();
    for (int row = 0; row < positions.length; row++) {
      long position = positions[row];
      rows.set(row, holes.stream().anyMatch(hole -> hole.contains(position)));
    }
    return chunk.without(rows);
  }

  /** Writes one segment at most, and first asks whether it may write that many bytes. */
  Step step(LongPredicate mayWrite) {
    List<PositionRange> holes = holes();
    for (PositionRange hole : holes) {
      Optional<PositionRange> gap = store.gaps().stream().filter(hole::overlaps).findFirst();
      if (gap.isPresent()) {
        PositionRange span = gap.get().within(hole);
        return change(mayWrite, 0, () -> store.fillVacant(span));
      }
    }
    if (machine.clearedHoles() == holes.size()) {
      return Step.IDLE;
    }
    PositionRange hole = holes.get(machine.clearedHoles());
    if (store.closedEnd() < hole.to()) {
      return store.end() < hole.to() ? Step.IDLE : Step.NEEDS_ERASURE;
    }
    try {
      for (SegmentInfo segment : store.segments()) {
        if (segment.span().overlaps(hole) && hasLinks(segment.span().within(hole))) {
          return change(
              mayWrite,
              segment.bytes(),
              () -> store.replaceChunks(segment, chunk -> List.of(cleared(chunk))));
        }
      }
    } catch (MissingLinksException _) {
      // The segment has turned out to be damaged, and is a gap now.
      return Step.WORKED;
    }
    new RunBinding(machine.index(), store).markDoubtful();
    machine.noteClearedHoles(machine.clearedHoles() + 1);
    return Step.WORKED;
  }

  /** The counts of pairs may include the links, even if this replica has lost those. */
  private Step change(LongPredicate mayWrite, long bytes, Runnable change) {
    if (!mayWrite.test(bytes)) {
      return Step.IDLE;
    }
    machine.pairCounts().deleteAll();
    change.run();
    machine.pairCounts().deleteAll();
    return Step.WORKED;
  }

  private boolean hasLinks(PositionRange span) {
    for (long at = span.from(); at < span.to(); ) {
      List<StoredChunk> chunks = store.read(new PositionRange(at, span.to()), READ_LINKS);
      if (chunks.stream().anyMatch(chunk -> chunk.within(span).links() > 0)) {
        return true;
      }
      at = chunks.getLast().to();
    }
    return false;
  }

  private boolean isFirstGap(PositionRange gap) {
    return store.gaps().indexOf(gap) == 0;
  }

  private List<PositionRange> holes() {
    return metadataCache.metadata().placements().placement(shard).epoch().holes().stream()
        .map(hole -> new PositionRange(hole.from(), hole.to()))
        .toList();
  }
}
