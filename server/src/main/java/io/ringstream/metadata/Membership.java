package io.ringstream.metadata;

import io.ringstream.platform.config.NodeAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of the cluster, and how fit each is for work.
 *
 * @param draining members that are to hold nothing, so that they can be removed
 * @param removed former members, whose ids are never given again, for they might come back
 * @param slow members that lag behind their peers, from which work is kept away
 * @param busy members whose cores are too full; always empty unless the cluster is large
 * @param stopping members that have been told to stop, and have not started again since
 * @param zones as the members last stated them
 * @param certificates null until one is known, and so always without TLS
 */
public record Membership(
    List<NodeAddress> members,
    List<Integer> draining,
    List<Integer> removed,
    List<SlowNode> slow,
    List<BusyNode> busy,
    List<Integer> stopping,
    Zones zones,
    @Nullable NodeCertificates certificates) {
  /**
   * The controller is founded with three members, and grows to this many if there are enough nodes.
   * Any four of five can start again after a power cut, even if one of their disks is an old copy.
   */
  private static final int CONTROLLER_REPLICAS = 5;

  public Optional<NodeAddress> member(int id) {
    return members.stream().filter(member -> member.id() == id).findFirst();
  }

  /** What to tell an operator of a node that is no member. */
  public String whyOutside(int id) {
    return removed.contains(id)
        ? "Node %d has been removed from the cluster, and serves nothing: stop it for good."
            .formatted(id)
        : "Node %d is not a member yet, and serves nothing: run \"ringstream nodes add %d\"."
            .formatted(id, id);
  }

  public List<Integer> memberIds() {
    return members.stream().map(NodeAddress::id).toList();
  }

  /**
   * How many members a group grows to. Four would stop in an even split, so the controller skips
   * it.
   */
  public int wantedReplicas(int group) {
    int workers = workers().size();
    return group == ClusterMetadata.CONTROLLER_GROUP && workers >= CONTROLLER_REPLICAS
        ? CONTROLLER_REPLICAS
        : Math.min(ClusterMetadata.REPLICAS, workers);
  }

  /** The members that may be given replicas and stages. */
  public List<Integer> workers() {
    return memberIds().stream().filter(id -> !draining.contains(id)).toList();
  }

  public boolean isWorker(int node) {
    for (NodeAddress member : members) {
      if (member.id() == node) {
        return !draining.contains(node);
      }
    }
    return false;
  }

  /** Whether work is kept away from that node, because it lags or is about to stop. */
  public boolean isSlow(int node) {
    return stopping.contains(node) || slow.stream().anyMatch(lagging -> lagging.node() == node);
  }

  public Optional<BusyNode> busyMark(int node) {
    return busy.isEmpty()
        ? Optional.empty()
        : busy.stream().filter(marked -> marked.node() == node).findFirst();
  }

  /**
   * The nodes to which a replica of that group may move only to spread it. There are none while a
   * worker lacks a zone, or replicas would move to and fro while an operator names the zones one by
   * one.
   */
  public Stream<Integer> spreadingTargets(List<Integer> group) {
    int most = zones.mostInOneZone(group);
    return most > 1 && zones.lacking(workers()).isEmpty()
        ? workers().stream()
            .filter(node -> zones.neighbours(node, group) + 1 < most && !isSlow(node))
        : Stream.empty();
  }

  /** The same nodes in the same order, except that the slow ones come last. */
  public List<Integer> slowLast(List<Integer> nodes) {
    return slow.isEmpty() && stopping.isEmpty()
        ? nodes
        : nodes.stream().sorted(Comparator.comparing(this::isSlow)).toList();
  }

  /** Whether that node is a member, at another address. */
  public boolean hasMoved(NodeAddress node) {
    return member(node.id()).filter(known -> !known.equals(node)).isPresent();
  }
}
