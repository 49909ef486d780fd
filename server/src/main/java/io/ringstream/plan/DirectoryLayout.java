package io.ringstream.plan;

import io.ringstream.forest.Partitioning;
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
public record DirectoryLayout(List<List<Integer>> partitions, int sealed, int retired) {
  public static final DirectoryLayout NONE = new DirectoryLayout(List.of(), 0, 0);

  public Partitioning partitioning() {
    return new Partitioning(partitions.size());
  }

  public List<Integer> replicas(int partition) {
    return partitions.get(partition);
  }

  /** The replicas that are to keep the partition. */
  public List<Integer> target(int partition) {
    return replicas(partition).stream().limit(Plan.COPIES).toList();
  }

  public DirectoryLayout withReplicas(int partition, List<Integer> replicas) {
    var all = new ArrayList<>(partitions);
    all.set(partition, List.copyOf(replicas));
    return new DirectoryLayout(List.copyOf(all), sealed, retired);
  }

  public DirectoryLayout withSealed(int stages) {
    return new DirectoryLayout(partitions, stages, retired);
  }

  public DirectoryLayout withRetired(int stages) {
    return new DirectoryLayout(partitions, sealed, stages);
  }
}
