package io.ringstream.control;

import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Generation;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Revision;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The next state, while one round works it out. */
final class Draft {
  private final ControlState before;
  private final long[] positions;
  private final List<List<Stamp>> stamps;
  private final Map<Long, Checkpoint> checkpoints;
  private final Audit audit;
  private Plan plan;
  private long watermark;
  private boolean changed;

  Draft(ControlState before) {
    this.before = before;
    this.plan = before.plan();
    this.audit = new Audit(before.audit());
    this.watermark = before.ledger().watermark();
    this.positions = before.ledger().positions().clone();
    this.stamps = new ArrayList<>(before.ledger().stamps());
    this.checkpoints = new TreeMap<>(before.ledger().checkpoints());
  }

  Plan plan() {
    return plan;
  }

  Audit audit() {
    return audit;
  }

  void revise(Plan next) {
    audit.note(plan, next);
    plan = next;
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
  void advance(long[] reached, long[] stampedThrough) {
    long next = watermark + 1;
    for (int shard = 0; shard < positions.length; shard++) {
      var unstamped = new ArrayList<>(stamps.get(shard));
      long stamped = stampedThrough[shard];
      unstamped.removeIf(stamp -> stamp.to() <= stamped);
      if (reached[shard] > positions[shard]) {
        unstamped.add(new Stamp(positions[shard], reached[shard], next));
        positions[shard] = reached[shard];
        watermark = next;
        changed = true;
      }
      stamps.set(shard, unstamped);
    }
  }

  Checkpoint checkpoint(Generation generation) {
    return checkpoints.getOrDefault(generation.id(), generation.base());
  }

  void save(Generation generation, Checkpoint checkpoint) {
    checkpoints.put(generation.id(), checkpoint);
    changed = true;
  }

  boolean isChanged() {
    return changed;
  }

  ControlMachine.Round toRound() {
    checkpoints.keySet().removeIf(id -> plan.generation(id).isEmpty());
    Revision revision =
        plan == before.plan()
            ? null
            : Revision.of(plan.withVersion(plan.version() + 1), before.plan().settledOrders());
    return new ControlMachine.Round(
        before.round() + 1,
        revision,
        new ControlState.Ledger(watermark, positions, stamps, checkpoints),
        audit.entries());
  }
}
