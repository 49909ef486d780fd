package io.ringstream.controller.reconcile;

import com.google.common.collect.Sets;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.metadata.Zones;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the controller's members in a cluster that {@linkplain ClusterMetadata#isReserved
 * reserves} them. A reserved node leaves its work to its <i>neighbours</i>, with which it shares
 * shards. So no two should be neighbours, and they should have few neighbours in common. It has no
 * side effects.
 */
final class ControllerPlacer {
  private final List<Integer> members;
  private final Zones zones;

  /** Each node is among its own neighbours. */
  private final Map<Integer, Set<Integer>> neighbours = new HashMap<>();

  ControllerPlacer(ClusterMetadata metadata) {
    this.members = metadata.placements().control().target();
    this.zones = metadata.membership().zones();
    for (ReplicaPlacement shard : metadata.placements().shards()) {
      for (int node : shard.target()) {
        neighbours.computeIfAbsent(node, _ -> new HashSet<>()).addAll(shard.target());
      }
    }
  }

  /** Puts first the nodes that are furthest from the {@code staying} members. */
  Comparator<Integer> apartFrom(List<Integer> staying) {
    return Comparator.<Integer>comparingLong(node -> neighboursAmong(staying, node))
        .thenComparingInt(
            node ->
                staying.stream()
                    .mapToInt(
                        member ->
                            Sets.intersection(neighboursOf(member), neighboursOf(node)).size())
                    .sum());
  }

  /** A move after which fewer members are neighbours. The active controller stays. */
  Optional<Zones.Move> separatingMove(int active, Stream<Integer> joiners) {
    List<Integer> leavers =
        members.stream()
            .filter(member -> member != active && neighboursAmong(members, member) > 0)
            .toList();
    if (leavers.isEmpty()) {
      return Optional.empty();
    }
    List<Integer> candidates = joiners.toList();
    return leavers.stream()
        .flatMap(
            leaver -> replace(leaver, candidates, neighboursAmong(members, leaver) - 1).stream())
        .findFirst();
  }

  /**
   * A move that replaces a member, and leaves no more of them neighbours. The leaver can then be
   * spared.
   */
  Optional<Zones.Move> replacingMove(int leaver, Stream<Integer> joiners) {
    List<Integer> apart = joiners.filter(node -> !neighboursOf(leaver).contains(node)).toList();
    return replace(leaver, apart, neighboursAmong(members, leaver));
  }

  private Optional<Zones.Move> replace(int leaver, List<Integer> candidates, long mostNeighbours) {
    List<Integer> staying = members.stream().filter(member -> member != leaver).toList();
    return candidates.stream()
        .filter(node -> zones.allows(members, new Zones.Move(leaver, node)))
        .min(apartFrom(staying))
        .filter(node -> neighboursAmong(staying, node) <= mostNeighbours)
        .map(node -> new Zones.Move(leaver, node));
  }

  private long neighboursAmong(List<Integer> nodes, int node) {
    return nodes.stream().filter(it -> it != node && neighboursOf(node).contains(it)).count();
  }

  private Set<Integer> neighboursOf(int node) {
    return neighbours.getOrDefault(node, Set.of());
  }
}
