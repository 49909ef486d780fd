package io.ringstream.controller.state;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.ReplicaPlacement;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** The part of a node's replicas that it would also hold if all were spread and balanced. */
public final class PlacedShare {
  /** Partitions that add less than this part to a node's bytes cannot be what fills its disk. */
  private static final double NEGLIGIBLE = 0.01;

  private PlacedShare() {}

  /** Shards and partitions move back at their own paces. */
  public static double of(NodeLiveness liveness, ClusterMetadata metadata, int node) {
    double forestPart = liveness.lastNodeReport(node).map(PlacedShare::forestPart).orElse(1.0);
    double added =
        forestPart * (1 - of(metadata, node, metadata.serving().directory().partitions()));
    return Math.min(
        of(metadata, node, metadata.shards().stream().map(ReplicaPlacement::holders).toList()),
        added < NEGLIGIBLE ? 1 : 1 - added);
  }

  /** The forest's part of the node's bytes. It is all of them until a shard has been measured. */
  private static double forestPart(NodeReport report) {
    long shards = report.disk().shards().stream().mapToLong(NodeReport.ShardSize::bytes).sum();
    double forest =
        DiskRoom.FOREST_WITH_RESERVE
            * report.partitions().stream()
                .filter(partition -> !ForestGeneration.isOfView(partition.generation()))
                .mapToLong(NodeReport.Partition::bytes)
                .sum();
    return shards == 0 ? 1 : forest / (forest + shards);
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
