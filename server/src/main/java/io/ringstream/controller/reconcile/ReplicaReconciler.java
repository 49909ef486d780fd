package io.ringstream.controller.reconcile;

import com.google.common.base.Suppliers;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.CoreLoads;
import io.ringstream.controller.state.DiskRoom;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.metadata.ReplicaRoom;
import io.ringstream.metadata.Zones;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps three replicas of every shard, spread evenly, and up to five of the controller. It only
 * names the target; each group's leader moves towards it, and an old replica is deleted once its
 * replacement is complete.
 */
public final class ReplicaReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaReconciler.class);

  private final NodeLiveness liveness;
  private final long replaceAfterMillis;

  public ReplicaReconciler(NodeLiveness liveness, Duration replaceAfter) {
    this.liveness = liveness;
    this.replaceAfterMillis = replaceAfter.toMillis();
  }

  public void reconcile(NextControllerState pendingState) {
    for (int group : pendingState.metadata().placements().groups()) {
      ClusterMetadata metadata = pendingState.metadata();
      ReplicaPlacement placement = metadata.placements().placement(group);
      if (!placement.isAtRest() && hasArrived(metadata, group)) {
        pendingState.revise(metadata.withPlacement(group, placement.arrived()));
      } else if (liveness.leaderOf(metadata, group).isPresent()) {
        repaired(metadata, group).ifPresent(target -> repair(pendingState, group, target));
      }
    }
    ClusterMetadata metadata = pendingState.metadata();
    if (metadata.placements().groups().stream()
            .allMatch(group -> metadata.placements().placement(group).isAtRest())
        && metadata.membership().workers().stream().allMatch(liveness::isReady)) {
      balance(pendingState);
    }
  }

  /**
   * Whether a move is complete. The old members then delete their replicas, so every target member
   * must confirm it, under the present placements: a deposed leader may still name the members of
   * long ago, and the target may be those again.
   */
  private boolean hasArrived(ClusterMetadata metadata, int group) {
    List<Integer> target = metadata.placements().placement(group).target();
    return target.stream()
        .allMatch(node -> confirmedMembers(metadata, group, node).equals(Set.copyOf(target)));
  }

  /** The committed members that a complete replica reports. Empty if it reports none. */
  private Set<Integer> confirmedMembers(ClusterMetadata metadata, int group, int node) {
    return liveness
        .nodeReport(node)
        .filter(nodeReport -> liveness.knowsPlacements(nodeReport, metadata))
        .flatMap(nodeReport -> nodeReport.replica(group))
        .filter(NodeReport.ReplicaStatus::complete)
        .map(NodeReport.ReplicaStatus::members)
        .orElse(Set.of());
  }

  private void repair(NextControllerState pendingState, int group, List<Integer> target) {
    ClusterMetadata metadata = pendingState.metadata();
    ReplicaPlacement placement = metadata.placements().placement(group);
    Optional<ReplicaPlacement> from =
        group == ClusterMetadata.CONTROLLER_GROUP || placement.isAtRest()
            ? Optional.of(placement)
            : endMove(metadata, group, target);
    from.ifPresent(it -> move(pendingState, group, it.towards(target)));
  }

  /**
   * Ends a shard's move of which one target node is lost, before the next begins. Otherwise the
   * shard would have five holders, and {@link ShardQuorumRecovery} could not help it. The other two
   * target nodes are a majority, so no change of members can be committed without one of them.
   *
   * @return the placement from which to go on, or empty to wait for the move
   */
  private Optional<ReplicaPlacement> endMove(
      ClusterMetadata metadata, int shard, List<Integer> nextTarget) {
    ReplicaPlacement placement = metadata.placements().placement(shard);
    List<Integer> staying = placement.target().stream().filter(nextTarget::contains).toList();
    if (staying.size() != ClusterMetadata.REPLICAS - 1
        || !staying.stream().allMatch(liveness::isUp)) {
      return Optional.of(placement);
    }
    Set<Integer> target = Set.copyOf(placement.target());
    if (staying.stream().allMatch(node -> confirmedMembers(metadata, shard, node).equals(target))) {
      return Optional.of(placement.arrived());
    }
    // A move can finish without a lost old member. A lost new replica must stay a holder, because
    // the leader may yet make it a member.
    boolean canFinish =
        placement.members().size() == ClusterMetadata.REPLICAS
            && !placement.members().containsAll(staying);
    return canFinish ? Optional.empty() : Optional.of(placement);
  }

  /**
   * A move that can still finish is allowed to, because it might otherwise finish after it was
   * cancelled.
   */
  private boolean mustGo(ClusterMetadata metadata, int group, int node) {
    ReplicaPlacement placement = metadata.placements().placement(group);
    return (liveness.isAwayFor(node, replaceAfterMillis)
            && !awaitsComparison(metadata, group, node))
        || (!metadata.membership().isWorker(node)
            && (placement.isAtRest() || liveness.isDown(node)));
  }

  /** Until an upgrade has compared it, a replica may have acknowledged links that no other has. */
  private static boolean awaitsComparison(ClusterMetadata metadata, int group, int node) {
    return group != ClusterMetadata.CONTROLLER_GROUP
        && metadata.inheritance().migration().trustsOldLinksOf(node)
        && metadata.migratedEnd(group) > 0;
  }

  /** {@link ShardQuorumRecovery} cannot help a shard that is moving to two new nodes at once. */
  private boolean isFillingAReplica(ReplicaPlacement placement, int shard) {
    return !placement.isAtRest()
        && placement.target().stream()
            .anyMatch(node -> liveness.isUp(node) && !liveness.hasCompleteReplica(node, shard));
  }

  /**
   * A node that has just left a group may be about to delete its log. If it joined again now, it
   * could do so after it had become a member and acknowledged entries.
   */
  private boolean hasReplicaToDelete(ReplicaPlacement placement, int group, int node) {
    return !placement.holders().contains(node) && liveness.replica(node, group).isPresent();
  }

  /**
   * A better target, if a member must go, or there are too few, or too many in one zone. It differs
   * by one node.
   */
  private Optional<List<Integer>> repaired(ClusterMetadata metadata, int group) {
    ReplicaPlacement placement = metadata.placements().placement(group);
    int wanted = metadata.membership().wantedReplicas(group);
    var target = new ArrayList<>(placement.target());
    int leaver =
        IntStream.range(0, target.size())
            .filter(i -> mustGo(metadata, group, target.get(i)))
            .findFirst()
            .orElse(-1);
    if (leaver < 0 && !placement.isAtRest()) {
      return Optional.empty();
    }
    if (leaver < 0 && target.size() >= wanted) {
      return spread(metadata, group).or(() -> betterReserved(metadata, group));
    }
    if (group != ClusterMetadata.CONTROLLER_GROUP && isFillingAReplica(placement, group)) {
      return Optional.empty();
    }
    List<Integer> staying = target.stream().filter(node -> target.indexOf(node) != leaver).toList();
    return metadata
        .membership()
        .zones()
        .place(
            staying,
            joiners(metadata, group, metadata.membership().workers().stream()),
            Comparator.<Integer, Boolean>comparing(metadata.membership()::isSlow)
                .thenComparing(joinerPreference(metadata, group, staying)))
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
                // If no node can replace it, a member that is gone only raises the quorum.
                leaver >= 0 && target.size() > ClusterMetadata.REPLICAS
                    ? Optional.of(
                        target.stream().filter(node -> !node.equals(target.get(leaver))).toList())
                    : Optional.empty());
  }

  private static Comparator<Integer> joinerPreference(
      ClusterMetadata metadata, int group, List<Integer> staying) {
    Comparator<Integer> byLoad =
        Comparator.<Integer>comparingLong(node -> arrivals(metadata, node))
            .thenComparingLong(node -> load(metadata, node))
            .thenComparing(metadata.placements().control().target()::contains);
    return group == ClusterMetadata.CONTROLLER_GROUP && metadata.isLarge()
        ? new ControllerPlacer(metadata)
            .apartFrom(staying)
            .thenComparing(metadata::isSpared)
            .thenComparing(byLoad)
        : byLoad;
  }

  /**
   * A target for the controller of a large cluster, of whose members fewer share a shard, or fewer
   * are weak. Homes must follow, so a weak one is replaced only while the cluster is quiet.
   */
  private Optional<List<Integer>> betterReserved(ClusterMetadata metadata, int group) {
    List<Integer> members = metadata.placements().placement(group).target();
    if (group != ClusterMetadata.CONTROLLER_GROUP
        || !metadata.isLarge()
        || !members.stream().allMatch(node -> liveness.hasCompleteReplica(node, group))) {
      return Optional.empty();
    }
    var loads = new CoreLoads(metadata, liveness);
    Supplier<Stream<Integer>> fit =
        () ->
            joiners(metadata, group, metadata.membership().workers().stream())
                .filter(node -> liveness.isReady(node) && !metadata.membership().isSlow(node))
                .filter(node -> !metadata.isSpared(node) && loads.isSteady(node));
    var placer = new ControllerPlacer(metadata);
    return placer
        .separatingMove(liveness.leaderOf(metadata, group).orElseThrow(), fit.get())
        .or(
            () ->
                members.stream()
                    .filter(member -> loads.hasLongBeenWeak(member) && loads.isQuiet())
                    .findFirst()
                    .flatMap(weak -> placer.replacingMove(weak, fit.get())))
        .map(move -> move.applyTo(members));
  }

  /** Those of the nodes that could take a replica of the group now. */
  private Stream<Integer> joiners(ClusterMetadata metadata, int group, Stream<Integer> nodes) {
    ReplicaPlacement placement = metadata.placements().placement(group);
    Supplier<DiskRoom> room = Suppliers.memoize(() -> new DiskRoom(liveness, metadata));
    return nodes
        .filter(node -> liveness.isUp(node) && !placement.target().contains(node))
        .filter(node -> !hasReplicaToDelete(placement, group, node))
        .filter(
            node ->
                group == ClusterMetadata.CONTROLLER_GROUP
                    || (new ReplicaRoom(metadata).takesAnother(node)
                        && room.get().fitsShard(node, group)));
  }

  /** A target that is better spread over the zones, for a group that has all its replicas. */
  private Optional<List<Integer>> spread(ClusterMetadata metadata, int group) {
    List<Integer> members = metadata.placements().placement(group).target();
    return metadata
        .membership()
        .zones()
        .spreadingMove(
            members,
            joiners(
                metadata,
                group,
                metadata.membership().spreadingTargets(members).filter(liveness::isReady)),
            Comparator.comparingLong(node -> load(metadata, node)))
        .filter(_ -> members.stream().allMatch(node -> liveness.hasCompleteReplica(node, group)))
        .map(move -> move.applyTo(members));
  }

  /**
   * Moves one replica from the fullest node to the emptiest that the zones allow, preferably one
   * that the fullest also leads. A node that aging would cut for gives up its largest instead.
   */
  private void balance(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    Zones zones = metadata.membership().zones();
    Supplier<DiskRoom> room = Suppliers.memoize(() -> new DiskRoom(liveness, metadata));
    for (Zones.Move move :
        zones.balancingMoves(metadata.membership().workers(), node -> load(metadata, node))) {
      Optional<Integer> chosen =
          IntStream.range(0, metadata.placements().shards().size())
              .boxed()
              .filter(shard -> zones.allows(metadata.placements().placement(shard).target(), move))
              .filter(shard -> joiners(metadata, shard, Stream.of(move.to())).findAny().isPresent())
              .filter(shard -> !room.get().setsOffAging(shard, move.from(), move.to()))
              .min(
                  Comparator.<Integer>comparingLong(
                          shard ->
                              room.get().isOverAgingThreshold(move.from())
                                  ? -room.get().shardBytes(shard)
                                  : 0)
                      .thenComparingInt(
                          shard ->
                              metadata
                                  .placements()
                                  .placement(shard)
                                  .target()
                                  .indexOf(move.from())));
      if (chosen.isPresent()) {
        ReplicaPlacement placement = metadata.placements().placement(chosen.get());
        move(pendingState, chosen.get(), placement.towards(move.applyTo(placement.target())));
        return;
      }
    }
  }

  private static void move(NextControllerState pendingState, int group, ReplicaPlacement next) {
    LOG.info(
        "{} moves from nodes {} to {}",
        group == ClusterMetadata.CONTROLLER_GROUP ? "The controller" : "Shard " + group,
        pendingState.metadata().placements().placement(group).target(),
        next.target());
    pendingState.revise(pendingState.metadata().withPlacement(group, next));
  }

  /** A node fills one replica at a time, so a repair is fastest if each goes to another node. */
  private static long arrivals(ClusterMetadata metadata, int node) {
    return metadata.placements().shards().stream()
        .filter(shard -> shard.target().contains(node) && !shard.members().contains(node))
        .count();
  }

  private static long load(ClusterMetadata metadata, int node) {
    return metadata.placements().shards().stream()
        .filter(placement -> placement.target().contains(node))
        .count();
  }
}
