package io.ringstream.controller.state;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.WatermarkRange;
import io.ringstream.controller.state.ControllerHistory.Tenure;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.ForestProgress;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.MetadataChanges;
import io.ringstream.metadata.MetadataUpdate;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.ShardPositions;
import io.ringstream.metadata.TermStart;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.watch.WatchLogRecord;
import io.ringstream.watch.WatchState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The controller's next state, which one round modifies and then commits. */
public final class NextControllerState {
  private final ControllerState before;
  private long[] positions;
  private final List<List<WatermarkRange>> unloggedWatermarks;
  private final Map<Long, RingCheckpoint> checkpoints;
  private final List<LogEntryId> acknowledged;
  private final Map<Integer, List<TermStart>> terms;
  private final AuditEntryBuilder audit;
  private final PendingRevisions revisions;
  private final List<WatchLogRecord> watchChanges = new ArrayList<>();
  private final List<ChangeFeed.Update> feedUpdates = new ArrayList<>();
  private Map<String, ChangeFeed> feeds;
  private WatchState watches;
  private TimeTrust timeTrust;
  private ClusterMetadata metadata;
  private long watermark;
  private long emptyBatches;
  private @Nullable RingFreeze freeze;
  private long auditArchived;
  private @Nullable Tenure newTenure;
  private boolean changed;
  private @Nullable Refusal refusalOfChanges;

  public NextControllerState(ControllerState before) {
    this.before = before;
    this.metadata = before.metadata();
    this.auditArchived = before.auditArchived();
    this.watches = before.watches();
    this.feeds = before.feeds();
    this.timeTrust = before.timeTrust();
    this.audit = new AuditEntryBuilder(before.audit());
    this.revisions = new PendingRevisions(before.revisions());
    this.watermark = before.ledger().watermark();
    this.emptyBatches = before.ledger().emptyBatches();
    this.freeze = before.ledger().freeze();
    this.positions = before.ledger().positions().clone();
    this.unloggedWatermarks = new ArrayList<>(before.ledger().stamps());
    this.acknowledged = new ArrayList<>(before.ledger().acknowledged());
    this.terms = new TreeMap<>(before.ledger().terms());
    this.checkpoints = new TreeMap<>(before.ledger().checkpoints());
  }

  /** Notes which active controller makes this round. Only a vouch justifies a round by itself. */
  public void belongTo(long tenureId, boolean vouched) {
    if (before.history().tenures().getLast().id() != tenureId) {
      newTenure = new Tenure(tenureId, before.round() + 1, vouched);
      changed |= vouched;
    }
  }

  public ClusterMetadata metadata() {
    return metadata;
  }

  public AuditEntryBuilder audit() {
    return audit;
  }

  public PendingRevisions revisions() {
    return revisions;
  }

  /** Drops the audit entries up to that one, which the nodes have on disk. */
  public void forgetAudit(long through) {
    if (through > auditArchived) {
      auditArchived = through;
      changed = true;
    }
  }

  /** Runs a decision that must find nothing to change. Its first change throws the refusal. */
  public void refusingChanges(Refusal refusal, Runnable decision) {
    refusalOfChanges = refusal;
    try {
      decision.run();
    } finally {
      refusalOfChanges = null;
    }
  }

  private void requireChangesAllowed() {
    if (refusalOfChanges != null) {
      throw refusalOfChanges;
    }
  }

  public void revise(ClusterMetadata next) {
    requireChangesAllowed();
    audit.note(metadata, next);
    metadata = next;
    changed = true;
    if (next.placements().shards().size() > positions.length) {
      addShardsToLedger(next.placements().shards().size());
    }
  }

  private void addShardsToLedger(int shards) {
    int added = shards - positions.length;
    positions = ShardPositions.widened(positions, shards);
    unloggedWatermarks.addAll(Collections.nCopies(added, List.of()));
    acknowledged.addAll(Collections.nCopies(added, LogEntryId.NONE));
  }

  /**
   * Changes the metadata, for things that users may add without limit. Every update that a node is
   * sent repeats the policies and the jobs that are not settled. It must fit a message, and a
   * round's changes a log entry, with room to spare for the cluster's own repairs.
   */
  public void reviseIfItFits(ClusterMetadata next) {
    reviseWithin(ReplicatedLog.MAX_ENTRY_BYTES / 2, next);
  }

  /** Makes a change that users' jobs must not be able to crowd out. */
  public void reviseUrgently(ClusterMetadata next) {
    reviseWithin(ReplicatedLog.MAX_ENTRY_BYTES * 3 / 4, next);
  }

  private void reviseWithin(int bytes, ClusterMetadata next) {
    // Mappings and assets have a limit of their own, and must not take the room of jobs.
    if (CborCodec.encode(revision(next.withIngestFiles(Map.of()))).length
            + CborCodec.encode(audit.entries()).length
        > bytes) {
      throw new Refusal(
          Code.BACKPRESSURE,
          "The policies, and the jobs that have yet to end or be purged, leave no room for this: wait for them, or withdraw some.");
    }
    revise(next);
  }

  public TimeTrust timeTrust() {
    return timeTrust;
  }

  public void trustTime(TimeTrust next) {
    timeTrust = next;
    changed = true;
  }

  public WatchState watches() {
    return watches;
  }

  public void change(WatchLogRecord change) {
    requireChangesAllowed();
    watches = watches.apply(change);
    watchChanges.add(change);
    changed = true;
  }

  public void change(ChangeFeed.Update update) {
    feeds = ChangeFeed.apply(feeds, List.of(update));
    feedUpdates.add(update);
    changed = true;
  }

  public Map<String, ChangeFeed> feeds() {
    return feeds;
  }

  /** What the feeds add to this round's entry so far. */
  public long feedBytes() {
    return feedUpdates.stream().mapToLong(ChangeFeed.Update::bytes).sum();
  }

  public long watermark() {
    return watermark;
  }

  public long[] positions() {
    return positions.clone();
  }

  /** A watermark that no batch joins, for a job's scope or its taking effect. */
  public long nextWatermark() {
    changed = true;
    return ++watermark;
  }

  public @Nullable RingFreeze freeze() {
    return freeze;
  }

  /** The newest watermark that a ring may reach. */
  public long ringWatermark() {
    return freeze == null ? watermark : freeze.watermark();
  }

  /** Stops the rings at the newest watermark, and reserves the next few for a switch. */
  public void freezeRings(long generation, int reserved) {
    freeze = new RingFreeze(generation, watermark, positions());
    watermark += reserved;
    changed = true;
  }

  /** Lets the rings go on. The reserved watermarks stay empty. */
  public void thawRings() {
    freeze = null;
    changed = true;
  }

  /**
   * The watermark from which that generation serves: the last of those reserved for it, or else of
   * as many new ones.
   */
  public long switchWatermark(ForestGeneration building) {
    RingFreeze reserved = freeze;
    thawRings();
    if (reserved != null && reserved.generation() == building.id()) {
      return reserved.watermark() + watermarksOf(building);
    }
    watermark += watermarksOf(building);
    return watermark;
  }

  /** The same for a switch that needs one watermark. A freeze must be that switch's own. */
  public long switchWatermark() {
    RingFreeze reserved = freeze;
    thawRings();
    return reserved == null ? nextWatermark() : reserved.watermark() + 1;
  }

  /** Each job that shares a generation takes effect at a watermark of its own. */
  private int watermarksOf(ForestGeneration building) {
    return Math.max(1, new JobQueue(metadata).waitingFor(building).size());
  }

  /** Gives one new watermark to all that the shards have saved since the last. */
  public void advance(List<ShardProgress> reported) {
    long next = watermark + 1;
    for (int shard = 0; shard < reported.size(); shard++) {
      ShardProgress progress = reported.get(shard);
      // The first test fences a leader of an older epoch: the shard may go on without its links.
      if (progress.entry().epoch() != metadata.placements().placement(shard).epoch().number()
          || progress.end() < positions[shard]) {
        continue;
      }
      // A shard's first report justifies a round by itself, because the controller cannot be the
      // shard's witness without one.
      changed |= acknowledged.get(shard).term() == 0 && progress.entry().term() > 0;
      // So does the first after a gap, for which the forests wait.
      changed |=
          metadata
              .placements()
              .placement(shard)
              .epoch()
              .openGap(acknowledged.get(shard))
              .isPresent();
      if (progress.end() > positions[shard]
          || progress.entry().isAtLeast(acknowledged.get(shard))) {
        acknowledged.set(shard, progress.entry());
        terms.compute(shard, (_, _) -> progress.terms().isEmpty() ? null : progress.terms());
      }
      var unlogged = new ArrayList<>(unloggedWatermarks.get(shard));
      unlogged.removeIf(range -> range.to() <= progress.stampedThrough());
      if (progress.end() > positions[shard]) {
        unlogged.add(new WatermarkRange(positions[shard], progress.end(), next));
        emptyBatches += progress.emptyBatchesFrom(positions[shard]);
        positions[shard] = progress.end();
        watermark = next;
        changed = true;
      }
      unloggedWatermarks.set(shard, unlogged);
    }
  }

  /** A position from which no acknowledged link of that shard is of that term or an earlier one. */
  public Optional<TermStart> startOfTermAfter(int shard, long term) {
    return Stream.concat(
            terms.getOrDefault(shard, List.of()).stream(),
            Stream.of(new TermStart(acknowledged.get(shard).term(), positions[shard])))
        .filter(start -> start.term() > term)
        .findFirst();
  }

  /** How many positions were taken by batches without links. */
  public long emptyBatches() {
    return emptyBatches;
  }

  public void countEmptyBatches(long more) {
    emptyBatches += more;
    changed |= more != 0;
  }

  /** The entry that a new epoch of that shard must keep, if it is known. */
  public Optional<LogEntryId> acknowledged(int shard) {
    return ledger().acknowledgedOf(shard);
  }

  /** How far that generation had got at its last checkpoint. */
  public ForestProgress savedProgress(ForestGeneration generation) {
    return checkpoint(generation);
  }

  public RingCheckpoint checkpoint(ForestGeneration generation) {
    return checkpoints.getOrDefault(generation.id(), generation.base());
  }

  public void save(ForestGeneration generation, RingCheckpoint checkpoint) {
    checkpoints.put(generation.id(), checkpoint);
    changed = true;
  }

  public boolean isChanged() {
    return changed || !audit.entries().isEmpty() || !revisions.accepted().isEmpty();
  }

  public ControllerStateMachine.Round toRound() {
    checkpoints.keySet().removeIf(id -> metadata.forests().generation(id).isEmpty());
    return new ControllerStateMachine.Round(
        before.round() + 1,
        null,
        MetadataChanges.between(before.metadata(), metadata),
        ledger(),
        audit.entries(),
        watchChanges,
        auditArchived,
        newTenure,
        revisions.accepted(),
        timeTrust.equals(before.timeTrust()) ? null : timeTrust,
        feedUpdates);
  }

  private ControllerState.Ledger ledger() {
    return new ControllerState.Ledger(
        watermark,
        positions,
        unloggedWatermarks,
        checkpoints,
        acknowledged,
        freeze,
        emptyBatches,
        terms);
  }

  private MetadataUpdate revision(ClusterMetadata next) {
    return MetadataUpdate.of(
        next.withVersion(next.version() + 1), before.metadata().jobs().ended());
  }
}
