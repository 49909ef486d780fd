package io.ringstream.metadata;

import io.ringstream.forest.DirectoryPartitioner;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a generation's forest is on disk, and how many stages it has there.
 *
 * @param partitions for each partition, the nodes that store it. The first three are to keep it, in
 *     the order in which lookups try them; any others keep it only until those three have it all.
 * @param sealed a committed checkpoint has this many stages as sealed, so their files are final
 * @param retired the partitions have this many stages, so the ring no longer needs them
 */
public record DirectoryAssignment(List<List<Integer>> partitions, int sealed, int retired) {
  public static final DirectoryAssignment NONE = new DirectoryAssignment(List.of(), 0, 0);

  public DirectoryPartitioner partitioning() {
    return new DirectoryPartitioner(partitions.size());
  }

  public List<Integer> replicas(int partition) {
    return partitions.get(partition);
  }

  /** The replicas that are to keep the partition. */
  public List<Integer> target(int partition) {
    return replicas(partition).stream().limit(ClusterMetadata.REPLICAS).toList();
  }

  public DirectoryAssignment withReplicas(int partition, List<Integer> replicas) {
    var all = new ArrayList<>(partitions);
    all.set(partition, List.copyOf(replicas));
    return new DirectoryAssignment(List.copyOf(all), sealed, retired);
  }

  public DirectoryAssignment withSealed(int stages) {
    return new DirectoryAssignment(partitions, stages, retired);
  }

  public DirectoryAssignment withRetired(int stages) {
    return new DirectoryAssignment(partitions, sealed, stages);
  }
}
