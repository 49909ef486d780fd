package io.ringstream.shard;

import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.shard.index.DroppedLinks;
import io.ringstream.shard.index.IndexPurge;
import io.ringstream.shard.index.IndexRun;
import io.ringstream.shard.index.PairCounts;
import io.ringstream.shard.read.ChunkPurge;
import io.ringstream.shard.read.Pushdown;
import io.ringstream.shard.read.ReadFilter;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.MissingLinksException;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SegmentInfo;
import io.ringstream.shard.store.SegmentPurge;
import io.ringstream.shard.store.SpanList;
import io.ringstream.shard.store.StoredChunk;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies some ended cuts and taggings to one replica's files: first to its segments, and then to
 * its index. It works in short steps, however costly the predicates are.
 */
final class ReplicaPurge implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaPurge.class);
  private static final long STEP_MILLIS = 20;
  private static final int STEP_TURNS = 64;

  private final int shard;
  private final ReadFilter rules;
  private final IndexPurge.Context context;
  private final LinkStore store;
  private final Pushdown changes;
  private final DroppedLinks dropped = new DroppedLinks();
  private final PairCounts pairCounts;
  private final EventLoop clock;
  private final StepReservation room;
  private final long startMillis;
  private final PurgePace pace;
  private long purgedTo;
  private @Nullable Search search;
  private @Nullable Segment segment;
  private @Nullable ChunkPurge chunk;
  private @Nullable IndexPurge run;
  private long segmentBytes;
  private long indexBytes;

  enum Outcome {
    WORKED,
    LACKS_ROOM,
    /**
     * The core is busy, a filtered run has yet to be copied, or the indexer has yet to delete an
     * unfinished run with dropped names.
     */
    WAITS,
    DONE
  }

  /** The search of one segment for the links that may change. */
  private record Search(SegmentInfo segment, SpanList candidates, long reached) {}

  private record Segment(PositionRange span, SpanList candidates, SegmentPurge purge) {}

  ReplicaPurge(
      int shard,
      ReadFilter rules,
      IndexPurge.Context context,
      PairCounts pairCounts,
      EventLoop clock,
      boolean isLarge) {
    this.shard = shard;
    this.rules = rules;
    this.context = context;
    this.pairCounts = pairCounts;
    this.store = context.store();
    this.changes = rules.changesIn(store, context.index());
    this.clock = clock;
    room = new StepReservation(context.ledger());
    startMillis = clock.nowMillis();
    pace = new PurgePace(clock, shard, isLarge);
  }

  boolean mayBegin() {
    return pace.mayBegin();
  }

  ReadFilter rules() {
    return rules;
  }

  /** The log must have been erased, and the segments closed, up to the end of the rules. */
  Outcome step() {
    return pace.mustRest() && !isShortOfRoom() ? Outcome.WAITS : pace.timed(this::work);
  }

  /** A purge gives way to ingest, unless ingest will soon need the room that it frees. */
  private boolean isShortOfRoom() {
    return context.ledger().availableBytes(DiskLedger.Priority.BACKGROUND) < store.bytes() / 2;
  }

  private Outcome work() {
    if (run != null) {
      purgeRun(run);
      return Outcome.WORKED;
    }
    try {
      if (segment != null) {
        purgeChunks(segment);
        return Outcome.WORKED;
      }
      if (search != null) {
        return searchOn(search);
      }
      return nextSegment()
          .map(next -> searchOn(new Search(next, new SpanList(), next.span().from())))
          .orElseGet(this::startRun);
    } catch (MissingLinksException _) {
      // The segment was merged, and comes up again. Or it is damaged, and its gap is filled purged.
      close();
      return Outcome.WORKED;
    }
  }

  void logCost() {
    if (segmentBytes + indexBytes > 0) {
      LOG.debug(
          "Shard {} is purged through job {}, after {} ms. That wrote {} bytes of segments and {} of the index",
          shard,
          rules.jobsThrough(),
          clock.nowMillis() - startMillis,
          segmentBytes,
          indexBytes);
    }
  }

  /** Gives up the segment or the run that is under way. The next step would start it again. */
  @Override
  public void close() {
    if (segment != null) {
      segment.purge().close();
    }
    if (run != null) {
      run.close();
    }
    search = null;
    segment = null;
    chunk = null;
    run = null;
    room.release();
  }

  private Optional<SegmentInfo> nextSegment() {
    long end = rules.end();
    return store.segments().stream()
        .filter(next -> purgedTo < end && next.span().to() > purgedTo && next.span().from() < end)
        .filter(rules::mayChange)
        .findFirst();
  }

  private Outcome searchOn(Search now) {
    PositionRange span = now.segment().span();
    long reached =
        changes.addCandidates(new PositionRange(now.reached(), span.to()), now.candidates());
    search = reached < span.to() ? new Search(now.segment(), now.candidates(), reached) : null;
    if (search != null) {
      return Outcome.WORKED;
    } else if (now.candidates().isEmpty()) {
      purgedTo = span.to();
      return Outcome.WORKED;
    }
    return start(now.segment(), now.candidates());
  }

  private Outcome start(SegmentInfo next, SpanList candidates) {
    if (!room.tryTakeForPurge(store, next, rules)) {
      return Outcome.LACKS_ROOM;
    }
    segment = new Segment(next.span(), candidates, store.startPurge(next, rules::mayChange));
    return Outcome.WORKED;
  }

  private void purgeChunks(Segment now) {
    long untilMillis = clock.nowMillis() + STEP_MILLIS;
    for (int turn = 0; turn < STEP_TURNS && clock.nowMillis() < untilMillis; turn++) {
      if (chunk == null) {
        StoredChunk next = now.purge().next().orElse(null);
        if (next == null) {
          segmentBytes += now.purge().finish();
          purgedTo = now.span().to();
          close();
          return;
        }
        if (!now.candidates().overlaps(next.from(), next.to())) {
          now.purge().replace(List.of(next));
          continue;
        }
        chunk = new ChunkPurge(rules, next);
      }
      if (!chunk.takeTurn()) {
        return;
      }
      chunk.addDroppedTo(dropped);
      now.purge().replace(chunk.result());
      chunk = null;
    }
  }

  private Outcome startRun() {
    purgedTo = Long.MAX_VALUE;
    Predicate<IndexRun> mayHoldDropped =
        it -> rules.mayDrop(it.span().from(), it.earliestMillis(), it.latestMillis());
    boolean arePairsPurged = pairCounts.purge(rules.jobsThrough(), mayHoldDropped);
    long obsolete = context.index().purge(rules.jobsThrough(), mayHoldDropped);
    if (obsolete == 0 && arePairsPurged) {
      return Outcome.DONE;
    }
    run = IndexPurge.next(context, dropped).orElse(null);
    return run == null ? Outcome.WAITS : Outcome.WORKED;
  }

  private void purgeRun(IndexPurge now) {
    long untilMillis = clock.nowMillis() + STEP_MILLIS;
    for (int turn = 0; turn < STEP_TURNS && clock.nowMillis() < untilMillis; turn++) {
      if (now.step()) {
        indexBytes += now.writtenBytes();
        close();
        return;
      }
    }
  }
}
