package io.ringstream.controller.state;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ReplicaPlacement;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** The part of a node's replicas that it would also hold if all were spread and balanced. */
public final class PlacedShare {
  private PlacedShare() {}

  /** Shards and partitions move back at their own paces. */
  public static double of(ClusterMetadata metadata, int node) {
    return Math.min(
        of(metadata, node, metadata.shards().stream().map(ReplicaPlacement::holders).toList()),
        of(metadata, node, metadata.serving().directory().partitions()));
  }

  private static double of(
      ClusterMetadata metadata, int node, List<? extends Collection<Integer>> groups) {
    List<Integer> nodes =
        Stream.concat(metadata.workers().stream(), Stream.of(node)).distinct().toList();
    int own = metadata.zones().balancedLoad(node, nodes, groups.size(), metadata.wantedReplicas(0));
    long held = groups.stream().filter(group -> group.contains(node)).count();
    return held <= own ? 1 : (double) own / held;
  }
}
