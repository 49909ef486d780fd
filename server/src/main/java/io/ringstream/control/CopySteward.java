package io.ringstream.control;

import io.ringstream.plan.Placement;
import io.ringstream.plan.Plan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps three copies of every shard, spread evenly, and up to five of control. It only names the
 * target; each group's leader moves towards it, and a copy is given up once its replacement is
 * complete.
 */
final class CopySteward {
  private static final Logger LOG = LoggerFactory.getLogger(CopySteward.class);

  private final Roster roster;
  private final long replaceAfterMillis;

  CopySteward(Roster roster, Duration replaceAfter) {
    this.roster = roster;
    this.replaceAfterMillis = replaceAfter.toMillis();
  }

  void tend(Draft draft) {
    for (int group : draft.plan().groups()) {
      Plan plan = draft.plan();
      Placement placement = plan.placement(group);
      if (!placement.isAtRest() && hasArrived(plan, group)) {
        draft.revise(plan.withPlacement(group, placement.arrived()));
      } else if (roster.leaderOf(plan, group).isPresent()) {
        mended(plan, group).ifPresent(target -> move(draft, group, target));
      }
    }
    Plan plan = draft.plan();
    if (plan.groups().stream().allMatch(group -> plan.placement(group).isAtRest())
        && plan.workers().stream().allMatch(roster::isReady)) {
      balance(draft);
    }
  }

  /**
   * The others delete their copies on this word, so it takes every member's, given under the
   * present placements: a deposed leader may still name the members of long ago, and the target may
   * be those again.
   */
  private boolean hasArrived(Plan plan, int group) {
    Set<Integer> target = Set.copyOf(plan.placement(group).target());
    return target.stream()
        .allMatch(
            node ->
                roster
                    .vitals(node)
                    .filter(vitals -> roster.knowsPlacements(vitals, plan))
                    .flatMap(vitals -> vitals.copy(group))
                    .filter(copy -> copy.complete() && copy.members().equals(target))
                    .isPresent());
  }

  /** A move that can still finish is let finish, or it might do so after it was called off. */
  private boolean mustGo(Plan plan, Placement placement, int node) {
    return roster.silentMillis(node) >= replaceAfterMillis
        || (!plan.workers().contains(node) && (placement.isAtRest() || roster.isDown(node)));
  }

  /** A better target, if a member must go or there are too few. It differs by one node. */
  private Optional<List<Integer>> mended(Plan plan, int group) {
    Placement placement = plan.placement(group);
    int wanted = plan.wantedCopies(group);
    var target = new ArrayList<>(placement.target());
    int leaver =
        IntStream.range(0, target.size())
            .filter(i -> mustGo(plan, placement, target.get(i)))
            .findFirst()
            .orElse(-1);
    if (leaver < 0 && (target.size() >= wanted || !placement.isAtRest())) {
      return Optional.empty();
    }
    return plan.workers().stream()
        .filter(node -> roster.isUp(node) && !target.contains(node))
        .min(Comparator.comparingLong(node -> load(plan, node)))
        .map(
            joiner -> {
              if (leaver < 0) {
                target.add(joiner);
              } else {
                target.set(leaver, joiner);
              }
              return List.copyOf(target);
            })
        .or(
            () ->
                // With nobody to take its place, a member that is gone only raises the quorum.
                leaver >= 0 && target.size() > Plan.COPIES
                    ? Optional.of(
                        target.stream().filter(node -> !node.equals(target.get(leaver))).toList())
                    : Optional.empty());
  }

  /** Moves one copy from the fullest node to the emptiest, best one that the fullest also leads. */
  private void balance(Draft draft) {
    Plan plan = draft.plan();
    int fullest =
        Collections.max(plan.workers(), Comparator.comparingLong(node -> load(plan, node)));
    int emptiest =
        Collections.min(plan.workers(), Comparator.comparingLong(node -> load(plan, node)));
    if (load(plan, fullest) - load(plan, emptiest) < 2) {
      return;
    }
    IntStream.range(0, plan.shards().size())
        .boxed()
        .filter(
            shard ->
                plan.placement(shard).target().contains(fullest)
                    && !plan.placement(shard).target().contains(emptiest))
        .min(Comparator.comparingInt(shard -> plan.placement(shard).target().indexOf(fullest)))
        .ifPresent(
            shard ->
                move(
                    draft,
                    shard,
                    plan.placement(shard).target().stream()
                        .map(node -> node == fullest ? emptiest : node)
                        .toList()));
  }

  private static void move(Draft draft, int group, List<Integer> target) {
    Placement placement = draft.plan().placement(group);
    LOG.info(
        "{} moves from nodes {} to {}",
        group == Plan.CONTROL_GROUP ? "Control" : "Shard " + group,
        placement.target(),
        target);
    draft.revise(draft.plan().withPlacement(group, placement.towards(target)));
  }

  private static long load(Plan plan, int node) {
    return plan.shards().stream().filter(placement -> placement.target().contains(node)).count();
  }
}
