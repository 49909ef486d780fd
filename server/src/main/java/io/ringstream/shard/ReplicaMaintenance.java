package io.ringstream.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.raft.RaftReplicaHandle;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.protocol.ShardMessages.FetchRange;
import io.ringstream.shard.protocol.ShardMessages.RangeResponse;
import io.ringstream.shard.read.ReadFilter;
import io.ringstream.shard.state.AppendResult;
import io.ringstream.shard.state.ReplicaMigration;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.MissingLinksException;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SegmentInfo;
import io.ringstream.shard.store.SetAsideLinks;
import io.ringstream.shard.store.StoredChunk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains one replica of a shard, in small steps: it fills gaps from the other replicas or from
 * what it has set aside, purges what cuts have dropped and writes in what taggings have added,
 * repacks small chunks, and scrubs for damage.
 */
final class ReplicaMaintenance {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaMaintenance.class);
  private static final long IDLE_MILLIS = 300;
  private static final long NO_ROOM_MILLIS = 1_000;
  private static final long FETCH_RANGE_MILLIS = 20_000;
  private static final long RANGE_BYTES = 2 << 20;
  private static final long REINDEX_MILLIS = 3_000;

  /** About half of what a quiet node manages for each of three replicas. */
  private static final long REINDEX_LINKS_PER_MILLI = 100;

  private final int shard;
  private final LoopRpc maintenance;
  private final MetadataCache metadataCache;
  private final ReplicatedLog<?> log;
  private final ShardStateMachine machine;
  private final LinkStore store;
  private final SetAsideLinks setAside;
  private final ReplicaMigration migration;
  private final long scrubEveryMillis;
  private final BooleanSupplier isCurrent;
  private final StepReservation room;
  private final AtomicLong purgeSteps = new AtomicLong();
  private @Nullable Purge purge;
  private long scrubbedTo = Long.MAX_VALUE;
  private long nextScrubMillis;
  private int lender;
  private boolean isOldLogErased;
  private long replacedDamagedBytes;

  /** The purge of the cuts and taggings among the first {@code through} jobs. */
  private static final class Purge {
    final int through;
    final ReadFilter rules;
    boolean logErased;
    long purgedTo;
    @Nullable Long reindexedByMillis;

    Purge(int through, ReadFilter rules) {
      this.through = through;
      this.rules = rules;
    }
  }

  ReplicaMaintenance(
      int shard,
      Path folder,
      LoopRpc maintenance,
      MetadataCache metadataCache,
      RaftReplicaHandle<List<AppendResult>, ShardStateMachine> replicaHandle,
      RaftReplicaHandle.Open<List<AppendResult>, ShardStateMachine> taken,
      Duration scrubEvery,
      DiskLedger ledger,
      ReplicaMigration.Factory migrations) {
    this.room = new StepReservation(ledger);
    this.shard = shard;
    this.maintenance = maintenance;
    this.metadataCache = metadataCache;
    this.log = taken.log();
    this.machine = taken.machine();
    this.store = machine.store();
    this.setAside = new SetAsideLinks(folder.resolve(RaftReplicaHandle.ASIDE));
    this.isCurrent = () -> replicaHandle.taken().orElse(null) == taken;
    this.migration = migrations.open(shard, folder, machine, isCurrent);
    this.scrubEveryMillis = scrubEvery.toMillis();
    this.nextScrubMillis = maintenance.loop().nowMillis() + scrubEveryMillis;
    maintenance.loop().execute(this::step);
  }

  /** Any thread may call. */
  NodeReport.ShardSize size() {
    long missing = store.gaps().stream().mapToLong(PositionRange::length).sum();
    return new NodeReport.ShardSize(shard, store.end() - missing, store.bytes(), purgeSteps.get());
  }

  /** Starts the most urgent piece of work, and comes back when that is done. */
  private void step() {
    room.release();
    if (!isCurrent.getAsBoolean()) {
      return;
    }
    ClusterMetadata metadata = metadataCache.metadata();
    List<Integer> others =
        metadata.placement(shard).holders().stream()
            .filter(node -> node != maintenance.self())
            .toList();
    long pendingEnd = pendingEnd();
    List<PositionRange> gaps =
        store.gaps().stream().filter(gap -> gap.from() >= pendingEnd).toList();

    // A sole replica has only what it set aside, and must go on with its other work if that fails.
    // A replica that is about to be migrated also takes its own links back first.
    Optional<PositionRange> restorable =
        store.gaps().stream()
            .filter(
                gap ->
                    others.isEmpty()
                        || (gap.from() < pendingEnd
                            && metadata.migration().trustsOldLinksOf(maintenance.self())))
            .filter(gap -> !readOwnCopy(gap).isEmpty())
            .findFirst();
    if (restorable.isPresent()
        && (others.isEmpty() ? room.tryTake(Priority.PURGE, RANGE_BYTES) : takeRoomForRange())) {
      restore(restorable.get());
    } else if (!gaps.isEmpty() && !others.isEmpty() && takeRoomForRange()) {
      // Each failure moves on to the next source, of which the last is this replica's own disk.
      int sources = others.size() + 1;
      int source = Math.floorMod(lender, sources);
      PositionRange gap = gaps.get(Math.floorMod(lender / sources, gaps.size()));
      if (source < others.size()) {
        fetchRange(others.get(source), gap);
      } else {
        restore(gap);
      }
    } else if (pendingEnd > 0) {
      migrate(metadata, pendingEnd);
    } else if (log.isCaughtUp() && machine.purgedThrough() < metadata.endedJobs()) {
      try {
        purge(metadata);
      } catch (RpcException archiveIncomplete) {
        rest();
      }
    } else {
      if (!room.tryTake(Priority.FOREST, store.bytesToCompact()) || !store.compactOnce()) {
        scrub();
      }
      store.discardDamaged();
      discardAside(metadata);
      rest();
    }
  }

  private long pendingEnd() {
    return ReplicaMigration.pendingEnd(metadataCache.metadata(), shard, store);
  }

  private void migrate(ClusterMetadata metadata, long end) {
    if (!metadata.migration().hasBegun() || !log.isCaughtUp() || store.end() < end) {
      rest();
    } else if (!isOldLogErased || store.closedEnd() < end) {
      eraseLog(() -> isOldLogErased = true);
    } else if (!room.tryTake(Priority.PURGE, migration.bytesToWrite())) {
      maintenance.loop().after(NO_ROOM_MILLIS, this::step);
    } else {
      maintenance
          .loop()
          .when(
              maintenance
                  .loop()
                  .submit(
                      () -> isCurrent.getAsBoolean() ? migration.step() : completedFuture(false)),
              goesOn -> maintenance.loop().after(goesOn ? 0 : IDLE_MILLIS, this::step),
              _ -> rest());
    }
  }

  /** This also closes the open segment. It comes first, so that no replay can undo the rest. */
  private void eraseLog(Runnable noteErased) {
    maintenance
        .loop()
        .when(
            log.erase(),
            _ -> {
              noteErased.run();
              step();
            },
            _ -> rest());
  }

  /**
   * A gap waits while the disk is full, and purges go on. Links that are back take the room of
   * their copies in {@code aside/}, and those of a damaged file soon take the room of that.
   */
  private boolean takeRoomForRange() {
    if (room.tryTake(Priority.BACKGROUND, RANGE_BYTES)) {
      return true;
    }
    setAside.deleteReplaced(store, machine.history());
    long damagedBytes = store.damagedBytes();
    if (damagedBytes == 0) {
      replacedDamagedBytes = 0;
    }
    return replacedDamagedBytes < damagedBytes && room.tryTake(Priority.PURGE, RANGE_BYTES);
  }

  private int epoch() {
    return metadataCache.metadata().placement(shard).epoch().number();
  }

  private void rest() {
    room.release();
    maintenance.loop().after(IDLE_MILLIS, this::step);
  }

  private void fetchRange(int from, PositionRange gap) {
    maintenance
        .loop()
        .when(
            maintenance.call(
                from, new FetchRange(shard, epoch(), gap.from(), gap.to()), FETCH_RANGE_MILLIS),
            rangeResponse -> fill(gap, rangeResponse),
            _ -> {
              lender++;
              rest();
            });
  }

  /**
   * No other replica could supply the links, and each may be waiting for this one's. What was set
   * aside has missed an unknown number of purges, so all are applied again.
   */
  private void restore(PositionRange gap) {
    List<StoredChunk> chunks = readOwnCopy(gap);
    if (chunks.isEmpty()) {
      lender++;
      step();
    } else {
      fill(gap, new RangeResponse(chunks, metadataCache.metadata().version(), 0));
    }
  }

  private List<StoredChunk> readOwnCopy(PositionRange gap) {
    List<StoredChunk> chunks = store.readDamaged(gap);
    if (!chunks.isEmpty()) {
      return chunks;
    }
    return store.isMigrated() && gap.from() < metadataCache.metadata().migratedEnd(shard)
        ? setAside.readMigrated(gap, machine.history())
        : setAside.read(gap, machine.history());
  }

  private void fill(PositionRange gap, RangeResponse rangeResponse) {
    ClusterMetadata metadata = metadataCache.metadata();
    if (!isCurrent.getAsBoolean()
        || metadata.version() < rangeResponse.metadataVersion()
        || !log.isReadableIn(epoch())) {
      rest();
      return;
    }
    // The source replica may not have purged as far as this replica says it has.
    List<StoredChunk> chunks = rangeResponse.chunks();
    for (int purged = rangeResponse.purgedThrough(); purged < metadata.endedJobs(); ) {
      try {
        ReadFilter rules =
            ReadFilter.toPurge(metadata, metadataCache.archive(), shard, purged)
                .orElseThrow(() -> RpcException.declined(JobAndAuditArchive.INCOMPLETE));
        chunks = chunks.stream().flatMap(chunk -> rules.purged(chunk).stream()).toList();
        purged = rules.jobsThrough();
      } catch (RpcException archiveIncomplete) {
        lender++;
        rest();
        return;
      }
    }
    var span = new PositionRange(gap.from(), Math.min(gap.to(), chunks.getLast().to()));
    if (span.from() < pendingEnd()) {
      migration.startOver();
    }
    long bytesBefore = store.bytes();
    store.fill(span, chunks);
    replacedDamagedBytes += store.damagedBytes() > 0 ? Math.max(0, store.bytes() - bytesBefore) : 0;
    setAside.deleteReplaced(store, machine.history());
    maintenance.loop().execute(this::step);
  }

  private void purge(ClusterMetadata metadata) {
    if (purge == null) {
      purge =
          ReadFilter.toPurge(metadata, metadataCache.archive(), shard, machine.purgedThrough())
              .map(rules -> new Purge(rules.jobsThrough(), rules))
              .orElse(null);
    }
    if (purge == null) {
      rest();
      return;
    }
    Purge now = purge;
    long end = now.rules.end();
    if (store.end() < end) {
      rest();
    } else if (end > 0 && (!now.logErased || store.closedEnd() < end)) {
      eraseLog(() -> now.logErased = true);
    } else {
      nextToPurge(now)
          .ifPresentOrElse(segment -> purgeSegment(now, segment), () -> finishPurge(now, metadata));
    }
  }

  private void finishPurge(Purge now, ClusterMetadata metadata) {
    long end = now.rules.end();
    if (!purgeIndex(now)) {
      purgeSteps.incrementAndGet();
      rest();
    } else if (end > 0 && !store.discardDamaged()) {
      // A damaged file may hold dropped links, and also the last copy of others. So it stays, and
      // the cut is not purged, until another replica has replaced it or an operator has removed it.
      noteRetiredJobs(now, metadata);
      rest();
    } else if (now.rules.cutsEnd() > 0 && !deleteAsideIf(() -> !mayNeedAside(metadata))) {
      // What was set aside may hold dropped links, and also the last copy of those in a gap.
      noteRetiredJobs(now, metadata);
      rest();
    } else {
      migration.purgeReport();
      machine.notePurged(now.through);
      purge = null;
      rest();
    }
  }

  /**
   * Files that are only kept hold back no retired job, or the sound segments would never be served.
   * Such a job already counts as purged, and {@link #restore} applies it to all that it recovers.
   */
  private void noteRetiredJobs(Purge now, ClusterMetadata metadata) {
    int retired = Math.min(now.through, metadata.retiredJobs());
    if (machine.purgedThrough() < retired) {
      machine.notePurged(retired);
      purge = null;
    }
  }

  private Optional<SegmentInfo> nextToPurge(Purge now) {
    long end = now.rules.end();
    return store.segments().stream()
        .filter(segment -> segment.span().to() > now.purgedTo && segment.span().from() < end)
        .filter(now.rules::mayChange)
        .findFirst();
  }

  private void purgeSegment(Purge now, SegmentInfo segment) {
    try {
      if (!room.tryTakeForPurge(store, segment, now.rules)) {
        maintenance.loop().after(NO_ROOM_MILLIS, this::step);
        return;
      }
      store.replaceChunks(segment, now.rules::purged);
      now.purgedTo = segment.span().to();
    } catch (MissingLinksException _) {
      LOG.warn(
          "Shard {} has a damaged segment at {}, which another replica will replace",
          shard,
          segment.span());
    }
    room.release();
    purgeSteps.incrementAndGet();
    maintenance.loop().execute(this::step);
  }

  /**
   * True once the index holds no dropped name. Its obsolete runs serve questions while they are
   * built again, but a node that is too busy for that must not keep the names for long.
   */
  private boolean purgeIndex(Purge now) {
    long obsolete =
        machine
            .index()
            .purge(
                now.through,
                run ->
                    now.rules.mayDrop(run.span().from(), run.earliestMillis(), run.latestMillis()));
    long nowMillis = maintenance.loop().nowMillis();
    if (now.reindexedByMillis == null) {
      now.reindexedByMillis = nowMillis + REINDEX_MILLIS + obsolete / REINDEX_LINKS_PER_MILLI;
    } else if (nowMillis >= now.reindexedByMillis) {
      machine.index().deleteObsolete();
    }
    return obsolete == 0;
  }

  private void scrub() {
    if (scrubbedTo == Long.MAX_VALUE && maintenance.loop().nowMillis() >= nextScrubMillis) {
      scrubbedTo = 0;
      nextScrubMillis = maintenance.loop().nowMillis() + scrubEveryMillis;
    }
    if (scrubbedTo < Long.MAX_VALUE) {
      Optional<SegmentInfo> next =
          store.segments().stream().filter(segment -> segment.span().to() > scrubbedTo).findFirst();
      scrubbedTo = next.map(segment -> segment.span().to()).orElse(Long.MAX_VALUE);
      next.filter(segment -> !store.scrub(segment))
          .ifPresent(
              segment ->
                  LOG.warn(
                      "Shard {} has a damaged segment at {}, which another replica will replace",
                      shard,
                      segment.span()));
    }
  }

  /** What was set aside is not needed once this replica has all that the ring has consumed. */
  private void discardAside(ClusterMetadata metadata) {
    if (log.isCaughtUp()
        && store.end() > 0
        && store.end() >= metadata.serving().base().positions()[shard]) {
      deleteAsideIf(() -> store.gaps().isEmpty());
    }
  }

  private boolean mayNeedAside(ClusterMetadata metadata) {
    boolean hasOthers = metadata.placement(shard).holders().size() > 1;
    return store.gaps().stream().anyMatch(gap -> hasOthers || setAside.mayHold(gap));
  }

  private boolean deleteAsideIf(BooleanSupplier isNeedless) {
    boolean deleted = machine.deleteAsideIf(isNeedless);
    setAside.forget();
    return deleted;
  }
}
