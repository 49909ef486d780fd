package io.ringstream.control;

import io.ringstream.consensus.Candidacy;
import io.ringstream.consensus.EntryId;
import io.ringstream.plan.Placement;
import io.ringstream.plan.Plan;
import io.ringstream.plan.ShardEpoch;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Begins a new {@link io.ringstream.consensus.Epoch} for a shard that has lost one member and
 * cannot elect a leader because another has restarted.
 *
 * <p>Heartbeats only say when that is worth doing, and may be out of date. Safety rests on the
 * floor, which is committed in the same round as the fence, and which the voters enforce.
 */
final class ShardRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ShardRecovery.class);

  /** One copy may be moving. With more, two lists of members might elect a leader each. */
  private static final int MAX_HOLDERS = Plan.COPIES + 1;

  private final Roster roster;

  ShardRecovery(Roster roster) {
    this.roster = roster;
  }

  void reconcile(Draft draft) {
    for (int shard = 0; shard < draft.plan().shards().size(); shard++) {
      Placement placement = draft.plan().placement(shard);
      Optional<EntryId> floor = draft.acknowledged(shard);
      List<Candidacy> survivors = stuckSurvivors(roster, placement, shard);
      if (floor.isPresent() && reach(survivors, floor.get())) {
        begin(draft, shard, floor.get());
      }
    }
  }

  /** Whether the shard is stuck, and none of its surviving disks has all that was acknowledged. */
  static boolean lacksAcknowledged(Roster roster, ControlState state, int shard) {
    List<Candidacy> survivors = stuckSurvivors(roster, state.plan().placement(shard), shard);
    return !survivors.isEmpty()
        && state.ledger().acknowledgedOf(shard).filter(it -> !reach(survivors, it)).isPresent();
  }

  private static boolean reach(List<Candidacy> survivors, EntryId floor) {
    return survivors.stream().anyMatch(survivor -> survivor.lastEntry().isAtLeast(floor));
  }

  /** Empty unless one holder is down, the others have no leader, and one is on probation. */
  private static List<Candidacy> stuckSurvivors(Roster roster, Placement placement, int shard) {
    List<Integer> holders = placement.holders();
    if (holders.size() < Plan.COPIES
        || holders.size() > MAX_HOLDERS
        || holders.stream().noneMatch(roster::isDown)) {
      return List.of();
    }
    List<Candidacy> survivors =
        holders.stream()
            .flatMap(node -> roster.copy(node, shard).map(Vitals.Copy::candidacy).stream())
            .filter(candidacy -> candidacy.epoch() == placement.epoch().number())
            .toList();
    return survivors.size() == holders.size() - 1
            && !survivors.stream().allMatch(Candidacy::votesFreely)
        ? survivors
        : List.of();
  }

  private void begin(Draft draft, int shard, EntryId floor) {
    Placement placement = draft.plan().placement(shard);
    List<Integer> survivors = placement.holders().stream().filter(roster::isUp).toList();
    var epoch =
        new ShardEpoch(
            placement.epoch().number() + 1,
            floor,
            survivors.stream()
                .flatMap(node -> roster.vitals(node).stream())
                .map(Vitals::incarnation)
                .toList());
    LOG.info(
        "Shard {} goes on with nodes {} in epoch {}: one of them has all that was acknowledged",
        shard,
        survivors,
        epoch.number());
    draft.revise(draft.plan().withPlacement(shard, placement.in(epoch)));
  }
}
