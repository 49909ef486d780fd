package io.ringstream.controller.reconcile;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Roll;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.ReplicaRoom;
import io.ringstream.platform.config.NodeAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds, drains and removes members. It changes only the membership: the other reconcilers then move
 * replicas and stages off draining nodes and onto new ones.
 */
public final class MembershipReconciler {
  public static final String ONE_DOES_NOT_GROW =
      "A cluster of one node does not grow, because an old image of that node would lead alone. Back it up, and restore that into a new cluster of five nodes with other addresses.";

  private static final Logger LOG = LoggerFactory.getLogger(MembershipReconciler.class);

  private final NodeLiveness liveness;

  public MembershipReconciler(NodeLiveness liveness) {
    this.liveness = liveness;
  }

  /**
   * Makes the node a worker, at the address in its heartbeats, so that no address is typed twice. A
   * silent member may be about to start at another address, so it is refused, unless that would let
   * a drain go on moving its replicas.
   *
   * @param heard the address in a heartbeat that came after the request
   */
  public void admit(NextControllerState pendingState, int id, Optional<NodeAddress> heard) {
    ClusterMetadata metadata = pendingState.metadata();
    if (metadata.membership().removed().contains(id)) {
      throw conflict(
          "Node {} was removed, and an id is never used twice: give it a new id and an empty folder.",
          id);
    }
    if (metadata.membership().members().size() == 1 && metadata.membership().member(id).isEmpty()) {
      throw new Refusal(Code.CONFLICT, ONE_DOES_NOT_GROW);
    }
    boolean isBeingEmptied =
        metadata.membership().draining().contains(id) && holds(metadata, id) > 0;
    NodeAddress member =
        heard
            .or(() -> metadata.membership().member(id).filter(_ -> isBeingEmptied))
            .orElseThrow(
                () ->
                    Refusal.unavailable(
                        "Node %d has not contacted the controller: start it, with some members in its settings."
                            .formatted(id)));
    if (metadata.membership().members().contains(member)
        && !metadata.membership().draining().contains(id)) {
      return;
    }
    LOG.info("Node {} is a member, at {}", id, member.address());
    List<NodeAddress> members =
        Stream.concat(without(metadata, id).stream(), Stream.of(member))
            .sorted(Comparator.comparingInt(NodeAddress::id))
            .toList();
    pendingState.revise(metadata.withMembers(members, drainingWithout(metadata, id)));
  }

  public void drain(NextControllerState pendingState, int id) {
    ClusterMetadata metadata = pendingState.metadata();
    requireMember(metadata, id);
    if (!metadata.membership().draining().contains(id)) {
      ClusterMetadata next =
          metadata.withMembers(
              metadata.membership().members(),
              Stream.concat(metadata.membership().draining().stream(), Stream.of(id)).toList());
      requireCapacity(next, id);
      requireNewcomersUp(next);
      // Cuts are not purged until a lost member is removed. Its replicas go only where they fit.
      if (!liveness.isDown(id)) {
        requireNoFullDisk(next, id);
        requireMemoryForShards(next, id);
      }
      if (!liveness.isDown(id)
          && next.membership().workers().stream().filter(node -> !liveness.isDown(node)).count()
              < ClusterMetadata.REPLICAS) {
        throw Refusal.unavailable(
            "Too few of the other nodes are running to take node %d's replicas: start those that are down, or add one."
                .formatted(id));
      }
      LOG.info("Node {} is draining", id);
      pendingState.revise(next);
    }
  }

  public void remove(NextControllerState pendingState, int id) {
    ClusterMetadata metadata = pendingState.metadata();
    if (metadata.membership().removed().contains(id)) {
      return;
    }
    requireMember(metadata, id);
    if (holds(metadata, id) > 0) {
      throw conflict(
          "Node {} still holds replicas: drain it first, and wait until it is empty.", id);
    }
    ClusterMetadata next =
        metadata.withMembers(without(metadata, id), drainingWithout(metadata, id));
    if (!metadata.membership().draining().contains(id)) {
      requireCapacity(next, id);
    }
    LOG.info("Node {} is removed", id);
    pendingState.revise(next);
  }

  public Roll roll(ClusterMetadata metadata) {
    Stream<Roll.Node> members =
        metadata.membership().members().stream()
            .map(
                member ->
                    new Roll.Node(
                        member.id(),
                        member.address(),
                        metadata.membership().draining().contains(member.id())
                            ? Roll.State.DRAINING
                            : Roll.State.WORKING,
                        // A node that has only just been added has yet to be heard as a member.
                        liveness.isUp(member.id()) || liveness.announced(member.id()).isPresent(),
                        holds(metadata, member.id())));
    Stream<Roll.Node> waiting =
        liveness.announced().stream()
            .filter(
                node ->
                    metadata.membership().member(node.id()).isEmpty()
                        && !metadata.membership().removed().contains(node.id()))
            .map(node -> new Roll.Node(node.id(), node.address(), Roll.State.WAITING, true, 0));
    return new Roll(Stream.concat(members, waiting).toList());
  }

  private void requireCapacity(ClusterMetadata without, int id) {
    if (without.membership().workers().size() < ClusterMetadata.REPLICAS) {
      throw conflict(
          "Without node {} there would be too few nodes for three replicas: add one first.", id);
    }
    for (ForestGeneration generation : without.forests().generations()) {
      if (generation.ring().stages().size() > generation.maxStages(without)) {
        throw Refusal.unavailable(
            "The ring is too long just now to do without node " + id + ": ask again in a moment.");
      }
    }
  }

  /** A node that was just added has no zone and gets no replica, until it is heard as a member. */
  private void requireNewcomersUp(ClusterMetadata without) {
    for (int node : without.membership().workers()) {
      if (liveness.lastNodeReport(node).isEmpty()
          && liveness
              .announced(node)
              .filter(without.membership().members()::contains)
              .isPresent()) {
        throw Refusal.unavailable(
            "Node %d has only just been added: ask again in a moment.".formatted(node));
      }
    }
  }

  private static void requireMemoryForShards(ClusterMetadata without, int id) {
    if (without.placements().shards().size() > new ReplicaRoom(without).maxShards()) {
      throw conflict(
          "Without node {} the others would each hold over %d replicas of the %d shards: add a node first, or restore a backup into a smaller cluster."
              .formatted(ReplicaRoom.PLANNED_PER_NODE, without.placements().shards().size()),
          id);
    }
  }

  private void requireNoFullDisk(ClusterMetadata without, int id) {
    if (without.membership().workers().stream()
        .anyMatch(node -> liveness.nodeReport(node).filter(its -> its.disk().full()).isPresent())) {
      throw conflict(
          "A full disk could not take replicas from node {}: free some space or order a cut first.",
          id);
    }
  }

  private int holds(ClusterMetadata metadata, int id) {
    Stream<List<Integer>> logs =
        metadata.placements().groups().stream()
            .map(group -> metadata.placements().placement(group).holders());
    Stream<List<Integer>> forest =
        metadata.forests().generations().stream()
            .flatMap(
                generation ->
                    Stream.concat(
                        generation.ring().assignments().stream().map(it -> List.of(it.host())),
                        generation.directory().partitions().stream()));
    int replicas =
        (int) Stream.concat(logs, forest).filter(holders -> holders.contains(id)).count();
    return replicas == 0 && isNeededForItsArchive(metadata, id) ? 1 : replicas;
  }

  private boolean isNeededForItsArchive(ClusterMetadata metadata, int id) {
    List<Integer> others =
        metadata.membership().workers().stream()
            .filter(node -> node != id && !liveness.isDown(node))
            .toList();
    return !liveness.isDown(id)
        && liveness.archives().countCovering(id, others)
            < Math.min(ClusterMetadata.REPLICAS, others.size());
  }

  private static void requireMember(ClusterMetadata metadata, int id) {
    if (metadata.membership().member(id).isEmpty()) {
      throw new Refusal(Code.NOT_FOUND, "Node " + id + " is not a member.");
    }
  }

  private static List<NodeAddress> without(ClusterMetadata metadata, int id) {
    return metadata.membership().members().stream().filter(member -> member.id() != id).toList();
  }

  private static List<Integer> drainingWithout(ClusterMetadata metadata, int id) {
    return metadata.membership().draining().stream().filter(node -> node != id).toList();
  }

  private static Refusal conflict(String sentence, int id) {
    return new Refusal(Code.CONFLICT, sentence.replace("{}", Integer.toString(id)));
  }
}
