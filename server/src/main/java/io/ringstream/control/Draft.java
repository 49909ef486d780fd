package io.ringstream.control;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.consensus.EntryId;
import io.ringstream.consensus.ReplicatedLog;
import io.ringstream.net.Wire;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Generation;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Revision;
import io.ringstream.watch.WatchChange;
import io.ringstream.watch.WatchState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The next state, while one round works it out. */
final class Draft {
  private final ControlState before;
  private final long[] positions;
  private final List<List<Stamp>> stamps;
  private final Map<Long, Checkpoint> checkpoints;
  private final List<EntryId> acknowledged;
  private final Audit audit;
  private final List<WatchChange> watchChanges = new ArrayList<>();
  private WatchState watches;
  private Plan plan;
  private long watermark;
  private long auditArchived;
  private boolean changed;

  Draft(ControlState before) {
    this.before = before;
    this.plan = before.plan();
    this.auditArchived = before.auditArchived();
    this.watches = before.watches();
    this.audit = new Audit(before.audit());
    this.watermark = before.ledger().watermark();
    this.positions = before.ledger().positions().clone();
    this.stamps = new ArrayList<>(before.ledger().stamps());
    this.acknowledged = new ArrayList<>(before.ledger().acknowledged());
    this.checkpoints = new TreeMap<>(before.ledger().checkpoints());
  }

  Plan plan() {
    return plan;
  }

  Audit audit() {
    return audit;
  }

  /** The nodes have the audit log up to that entry on disk. */
  void forgetAudit(long through) {
    if (through > auditArchived) {
      auditArchived = through;
      changed = true;
    }
  }

  void revise(Plan next) {
    audit.note(plan, next);
    plan = next;
    changed = true;
  }

  /**
   * For whatever users may add without end. Every revision repeats the policies and the orders that
   * are not settled, and must fit a log entry with room to spare for the cluster's own repairs.
   */
  void reviseIfItFits(Plan next) {
    reviseWithin(ReplicatedLog.MAX_ENTRY_BYTES / 2, next);
  }

  /** For a change that users' orders must not be able to crowd out. */
  void reviseUrgently(Plan next) {
    reviseWithin(ReplicatedLog.MAX_ENTRY_BYTES * 3 / 4, next);
  }

  private void reviseWithin(int bytes, Plan next) {
    if (Wire.encode(revision(next)).length + Wire.encode(audit.entries()).length > bytes) {
      throw new Refusal(
          Code.BACKPRESSURE,
          "The policies, and the orders that have yet to end or be purged, leave no room for this: wait for them, or withdraw some.");
    }
    revise(next);
  }

  WatchState watches() {
    return watches;
  }

  void change(WatchChange change) {
    watches = watches.apply(change);
    watchChanges.add(change);
    changed = true;
  }

  long watermark() {
    return watermark;
  }

  long[] positions() {
    return positions.clone();
  }

  /** A watermark that no batch joins, for an order's scope or its taking effect. */
  long nextWatermark() {
    changed = true;
    return ++watermark;
  }

  /** Gives one new watermark to all that the shards have saved since the last. */
  void advance(List<ShardProgress> reported) {
    long next = watermark + 1;
    for (int shard = 0; shard < positions.length; shard++) {
      ShardProgress progress = reported.get(shard);
      // The first test fences a leader of an older epoch: the shard may go on without its links.
      if (progress.entry().epoch() != plan.placement(shard).epoch().number()
          || progress.end() < positions[shard]) {
        continue;
      }
      // A shard's first report is worth a round by itself, for without one it cannot be vouched
      // for.
      changed |= acknowledged.get(shard).term() == 0 && progress.entry().term() > 0;
      if (progress.end() > positions[shard]
          || progress.entry().isAtLeast(acknowledged.get(shard))) {
        acknowledged.set(shard, progress.entry());
      }
      var unstamped = new ArrayList<>(stamps.get(shard));
      unstamped.removeIf(stamp -> stamp.to() <= progress.stampedThrough());
      if (progress.end() > positions[shard]) {
        unstamped.add(new Stamp(positions[shard], progress.end(), next));
        positions[shard] = progress.end();
        watermark = next;
        changed = true;
      }
      stamps.set(shard, unstamped);
    }
  }

  /** The entry that a new epoch of that shard must keep, if it is known. */
  Optional<EntryId> acknowledged(int shard) {
    return ledger().acknowledgedOf(shard);
  }

  Checkpoint checkpoint(Generation generation) {
    return checkpoints.getOrDefault(generation.id(), generation.base());
  }

  void save(Generation generation, Checkpoint checkpoint) {
    checkpoints.put(generation.id(), checkpoint);
    changed = true;
  }

  boolean isChanged() {
    return changed || !audit.entries().isEmpty();
  }

  ControlMachine.Round toRound() {
    checkpoints.keySet().removeIf(id -> plan.generation(id).isEmpty());
    return new ControlMachine.Round(
        before.round() + 1,
        plan == before.plan() ? null : revision(plan),
        ledger(),
        audit.entries(),
        watchChanges,
        auditArchived);
  }

  private ControlState.Ledger ledger() {
    return new ControlState.Ledger(watermark, positions, stamps, checkpoints, acknowledged);
  }

  private Revision revision(Plan next) {
    return Revision.of(next.withVersion(next.version() + 1), before.plan().settledOrders());
  }
}
