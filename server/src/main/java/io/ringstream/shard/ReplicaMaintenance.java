package io.ringstream.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ShardPositions;
import io.ringstream.metadata.UpgradeReview;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.raft.RaftReplicaHandle;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.index.IndexPurge;
import io.ringstream.shard.index.Indexer;
import io.ringstream.shard.protocol.ShardMessages.FetchRange;
import io.ringstream.shard.protocol.ShardMessages.RangeResponse;
import io.ringstream.shard.read.ReadFilter;
import io.ringstream.shard.state.AppendResult;
import io.ringstream.shard.state.ReplicaMigration;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.SetAsideLinks;
import io.ringstream.shard.store.StoredChunk;
import io.ringstream.shard.store.TermHistory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Maintains one replica of a shard, in small steps: it fills gaps from the other replicas or from
 * what it has set aside, purges what cuts have dropped and writes in what taggings have added,
 * repacks small chunks and old formats, summarizes segments, and scrubs for damage.
 */
final class ReplicaMaintenance {
  private static final long IDLE_MILLIS = 300;
  private static final long NO_ROOM_MILLIS = 1_000;
  private static final long FETCH_RANGE_MILLIS = 20_000;
  private static final long RANGE_BYTES = 2 << 20;

  private final int shard;
  private final LoopRpc maintenance;
  private final MetadataCache metadataCache;
  private final ReplicatedLog<?> log;
  private final ShardStateMachine machine;
  private final LinkStore store;
  private final SetAsideLinks setAside;
  private final LeaverLoans loans;
  private final ReplicaHoles holes;
  private final ReplicaMigration migration;
  private final ReplicaCompactor compactor;
  private final ReplicaScrubber scrubber;
  private final IndexPurge.Context purgeContext;
  private final BooleanSupplier isCurrent;
  private final StepReservation room;
  private final AtomicLong purgeSteps = new AtomicLong();
  private @Nullable ReplicaPurge purge;
  private boolean isLogErasedForPurge;
  private long nextTidyMillis;
  private long nextFetchMillis;
  private int lender;
  private boolean isOldLogErased;
  private long replacedDamagedBytes;

  ReplicaMaintenance(
      int shard,
      Path folder,
      LoopRpc maintenance,
      MetadataCache metadataCache,
      RaftReplicaHandle<List<AppendResult>, ShardStateMachine> replicaHandle,
      RaftReplicaHandle.Open<List<AppendResult>, ShardStateMachine> taken,
      Duration scrubEvery,
      Indexer.Settings indexing,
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
    this.loans = new LeaverLoans(log, machine, setAside);
    this.holes = new ReplicaHoles(shard, metadataCache, machine);
    this.isCurrent = () -> replicaHandle.taken().orElse(null) == taken;
    this.migration = migrations.open(shard, folder, machine, isCurrent);
    long nowMillis = maintenance.loop().nowMillis();
    this.compactor = new ReplicaCompactor(store, ledger, maintenance.loop());
    this.scrubber = new ReplicaScrubber(shard, machine, scrubEvery, nowMillis);
    // A node's three replicas purge at the same time.
    this.purgeContext =
        new IndexPurge.Context(
            store, machine.index(), ledger, indexing.seed(), indexing.builderBytes() / 3);
    nextTidyMillis = nowMillis;
    nextFetchMillis = nowMillis;
    maintenance.loop().execute(this::step);
  }

  /** Any thread may call. */
  NodeReport.ShardSize size() {
    long missing = store.gaps().stream().mapToLong(PositionRange::length).sum();
    return new NodeReport.ShardSize(shard, store.end() - missing, store.bytes(), purgeSteps.get());
  }

  /** Any thread may call. */
  NodeReport.@Nullable MissingLinks stuckOn() {
    return isCurrent.getAsBoolean() ? holes.stuckOn() : null;
  }

  /** Only for the maintenance loop. */
  LeaverLoans loans() {
    if (!isCurrent.getAsBoolean()) {
      throw RpcException.declined("this replica is closed");
    }
    return loans;
  }

  /** Starts the most urgent piece of work, and comes back when that is done. */
  private void step() {
    room.release();
    if (!isCurrent.getAsBoolean()) {
      endPurge();
      return;
    }
    machine.listPurgedFiles();
    switch (holes.step(this::makeWayForHole)) {
      case WORKED -> maintenance.loop().execute(this::step);
      case NEEDS_ERASURE -> eraseLog(() -> {});
      case IDLE -> repairOrTidy(metadataCache.metadata());
    }
  }

  private boolean makeWayForHole(long bytes) {
    boolean hasRoom = room.tryTake(Priority.PURGE, RANGE_BYTES + bytes);
    if (hasRoom) {
      endPurge();
    }
    return hasRoom;
  }

  private void repairOrTidy(ClusterMetadata metadata) {
    List<Integer> others =
        metadata.placements().placement(shard).holders().stream()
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
                            && metadata
                                .inheritance()
                                .migration()
                                .trustsOldLinksOf(maintenance.self())))
            .filter(gap -> !readOwnCopy(gap).isEmpty())
            .findFirst();
    if (others.isEmpty() && restorable.isEmpty() && !gaps.isEmpty()) {
      holes.noteUnsupplied(gaps.getFirst(), this::ownLinksBegin);
    }
    if (restorable.isPresent()
        && (others.isEmpty() ? room.tryTake(Priority.PURGE, RANGE_BYTES) : takeRoomForRange())) {
      restore(restorable.get());
    } else if (!gaps.isEmpty()
        && !others.isEmpty()
        && (pendingEnd > 0 || maintenance.loop().nowMillis() >= nextFetchMillis)
        && takeRoomForRange()) {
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
    } else if (log.isCaughtUp() && machine.purgedThrough() < metadata.purgeableJobs()) {
      try {
        purge(metadata);
      } catch (RpcException archiveIncomplete) {
        rest();
      }
    } else {
      if (log.isCaughtUp()) {
        machine.settleDoubtfulRun();
      }
      tidy();
      compactor.convertOnce();
      if (metadata.featureLevel() >= FeatureLevels.THIRD) {
        compactor.summarizeSome();
      }
      discardAside(metadata);
      if (log.isCaughtUp()
          && metadata.inheritance().migration().review() instanceof UpgradeReview.Reading) {
        continueAfter(migration::review);
      } else {
        rest();
      }
    }
  }

  private void tidy() {
    if (!compactor.compactOnce()) {
      scrubber.step(maintenance.loop().nowMillis());
    }
    nextTidyMillis = maintenance.loop().nowMillis() + IDLE_MILLIS;
  }

  private long pendingEnd() {
    return ReplicaMigration.pendingEnd(metadataCache.metadata(), shard, store);
  }

  private void migrate(ClusterMetadata metadata, long end) {
    if (!metadata.inheritance().migration().hasBegun() || !log.isCaughtUp() || store.end() < end) {
      rest();
    } else if (!isOldLogErased || store.closedEnd() < end) {
      eraseLog(() -> isOldLogErased = true);
    } else if (!room.tryTake(Priority.PURGE, migration.bytesToWrite())) {
      maintenance.loop().after(NO_ROOM_MILLIS, this::step);
    } else {
      continueAfter(migration::step);
    }
  }

  private void continueAfter(Supplier<CompletableFuture<Boolean>> work) {
    maintenance
        .loop()
        .when(
            maintenance
                .loop()
                .submit(() -> isCurrent.getAsBoolean() ? work.get() : completedFuture(false)),
            goesOn -> maintenance.loop().after(goesOn ? 0 : IDLE_MILLIS, this::step),
            _ -> rest());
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
    return metadataCache.metadata().placements().placement(shard).epoch().number();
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
                from,
                new FetchRange(shard, epoch(), gap.from(), gap.to(), historyFor(from)),
                FETCH_RANGE_MILLIS),
            rangeResponse -> fill(gap, rangeResponse),
            _ -> {
              lender++;
              rest();
            });
  }

  /**
   * A replica that is leaving may be outside the group already, so that no leader will confirm its
   * links. It may yet have the only copy, and this replica's history vouches for it.
   */
  private @Nullable TermHistory historyFor(int node) {
    ClusterMetadata metadata = metadataCache.metadata();
    return metadata.featureLevel() >= FeatureLevels.THIRD
            && !metadata.placements().placement(shard).target().contains(node)
        ? machine.history()
        : null;
  }

  /**
   * No other replica could supply the links, and each may be waiting for this one's. What was set
   * aside has missed an unknown number of purges, so all are applied again.
   */
  private void restore(PositionRange gap) {
    List<StoredChunk> chunks = readOwnCopy(gap);
    if (chunks.isEmpty()) {
      // No source may ever have these links, and the purge and the scrub must not wait for them.
      nextFetchMillis = maintenance.loop().nowMillis() + IDLE_MILLIS;
      holes.noteUnsupplied(gap, this::ownLinksBegin);
      lender++;
      step();
    } else {
      fill(gap, new RangeResponse(chunks, metadataCache.metadata().version(), 0));
    }
  }

  /** A gap is mended from its start, so sound links may lie behind the first that are lost. */
  private long ownLinksBegin(PositionRange gap) {
    return LongStream.concat(store.damagedBlockStarts(), setAside.starts())
        .filter(position -> position > gap.from() && position < gap.to())
        .sorted()
        .filter(position -> !readOwnCopy(new PositionRange(position, gap.to())).isEmpty())
        .findFirst()
        .orElse(gap.to());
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
    List<StoredChunk> chunks = rangeResponse.chunks().stream().map(holes::cleared).toList();
    for (int purged = rangeResponse.purgedThrough(); purged < metadata.purgeableJobs(); ) {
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
      isLogErasedForPurge = false;
      purge =
          ReadFilter.toPurge(metadata, metadataCache.archive(), shard, machine.purgedThrough())
              .map(
                  rules ->
                      new ReplicaPurge(
                          shard,
                          rules,
                          purgeContext,
                          machine.pairCounts(),
                          maintenance.loop(),
                          metadata.isLarge()))
              .orElse(null);
    }
    if (purge == null) {
      rest();
      return;
    }
    long end = purge.rules().end();
    if (store.end() < end || !purge.mayBegin()) {
      rest();
    } else if (end > 0 && (!isLogErasedForPurge || store.closedEnd() < end)) {
      eraseLog(() -> isLogErasedForPurge = true);
    } else {
      continuePurge(purge, metadata);
    }
  }

  private void continuePurge(ReplicaPurge now, ClusterMetadata metadata) {
    if (maintenance.loop().nowMillis() >= nextTidyMillis) {
      tidy();
    }
    switch (now.step()) {
      case WORKED -> {
        purgeSteps.incrementAndGet();
        maintenance.loop().execute(this::step);
      }
      case LACKS_ROOM -> maintenance.loop().after(NO_ROOM_MILLIS, this::step);
      case WAITS -> {
        // If the copies fail to come, it is the other replica's purge that has stalled.
        purgeSteps.addAndGet(machine.index().awaitsCopies() ? 1 : 0);
        rest();
      }
      case DONE -> finishPurge(now, metadata);
    }
  }

  private void endPurge() {
    scrubber.closeFiles();
    if (purge != null) {
      purge.close();
      purge = null;
    }
  }

  private void finishPurge(ReplicaPurge now, ClusterMetadata metadata) {
    long end = now.rules().end();
    if (end > 0 && !store.discardDamaged()) {
      // A damaged file may hold dropped links, and also the last copy of others. So it stays, and
      // the cut is not purged, until another replica has replaced it or an operator has removed it.
      noteRetiredJobs(now, metadata);
      rest();
    } else if (now.rules().cutsEnd() > 0 && !deleteAsideIf(() -> !mayNeedAside(metadata))) {
      // What was set aside may hold dropped links, and also the last copy of those in a gap.
      noteRetiredJobs(now, metadata);
      rest();
    } else {
      migration.purgeReport();
      endPurge();
      machine.notePurged(now.rules().jobsThrough(), end);
      now.logCost();
      rest();
    }
  }

  /**
   * Files that are only kept hold back no retired job, or the sound segments would never be served.
   * Such a job already counts as purged, and {@link #restore} applies it to all that it recovers.
   */
  private void noteRetiredJobs(ReplicaPurge now, ClusterMetadata metadata) {
    int retired = Math.min(now.rules().jobsThrough(), metadata.jobs().retired());
    if (machine.purgedThrough() < retired) {
      endPurge();
      machine.notePurged(retired, now.rules().end());
    }
  }

  /** What was set aside is not needed once this replica has all that the ring has consumed. */
  private void discardAside(ClusterMetadata metadata) {
    if (log.isCaughtUp()
        && metadata.placements().placement(shard).target().contains(maintenance.self())
        && store.end() > 0
        && store.end()
            >= ShardPositions.of(metadata.forests().serving().base().positions(), shard)) {
      deleteAsideIf(() -> store.gaps().isEmpty());
    }
  }

  private boolean mayNeedAside(ClusterMetadata metadata) {
    boolean hasOthers = metadata.placements().placement(shard).holders().size() > 1;
    return store.gaps().stream().anyMatch(gap -> hasOthers || setAside.mayHold(gap));
  }

  private boolean deleteAsideIf(BooleanSupplier isNeedless) {
    boolean deleted = machine.deleteAsideIf(isNeedless);
    setAside.forget();
    if (deleted) {
      loans.forget();
    }
    return deleted;
  }
}
