package io.ringstream.metadata;

import io.ringstream.forest.DirectoryPartitioner;
import io.ringstream.forest.file.ForestLayout;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a generation's forest is on disk, and how many stages it has there.
 *
 * @param partitions for each partition, the nodes that store it. The first three are to keep it, in
 *     the order in which lookups try them; any others keep it only until those three have it all.
 * @param sealed this many stages have ended, so the replicas copy their files. Those of a stage
 *     count only once it is retired, and a new ring epoch discards them until then.
 * @param retired the partitions have this many stages, so the ring no longer needs them
 * @param retiredEpoch the ring epoch in which the last stage was retired
 * @param base null if the generation's ring began with no links
 * @param hasEras true once it has partitions, except in a forest of 0.2, which the upgrade
 *     discards. Nodes of 0.3.1 need it to be set.
 */
public record DirectoryAssignment(
    List<List<Integer>> partitions,
    int sealed,
    int retired,
    long retiredEpoch,
    @Nullable ForestBase base,
    boolean hasEras) {
  public static final DirectoryAssignment NONE = new DirectoryAssignment(List.of(), 0, 0);

  /** What that ring epoch wrote for the stages before {@code stages} counts, for good. */
  public record Retired(long ringEpoch, int stages) {}

  /** A directory with neither a base nor eras. */
  public DirectoryAssignment(List<List<Integer>> partitions, int sealed, int retired) {
    this(partitions, sealed, retired, 0, null, false);
  }

  public DirectoryPartitioner partitioning() {
    return new DirectoryPartitioner(partitions.size());
  }

  public ForestLayout layout() {
    return new ForestLayout(partitions.size(), base != null, fold() != null);
  }

  /** Null unless it has a base with a table of pairs. */
  public @Nullable TableFold fold() {
    return base == null ? null : base.fold();
  }

  public Retired lastRetired() {
    return new Retired(retiredEpoch, retired);
  }

  /** Whether the live forest cannot start, because the base is being built or copied. */
  public boolean awaitsBase() {
    return base != null && retired == 0;
  }

  /** The point from which the generation's first ring starts. */
  public RingCheckpoint start(int shards) {
    return base == null ? RingCheckpoint.empty(shards) : base.checkpoint();
  }

  public List<Integer> replicas(int partition) {
    return partitions.get(partition);
  }

  /** The replicas that are to keep the partition. */
  public List<Integer> target(int partition) {
    return replicas(partition).stream().limit(ClusterMetadata.REPLICAS).toList();
  }

  public DirectoryAssignment withPartitions(List<List<Integer>> all) {
    return new DirectoryAssignment(all, sealed, retired, retiredEpoch, base, hasEras);
  }

  public DirectoryAssignment withReplicas(int partition, List<Integer> replicas) {
    var all = new ArrayList<>(partitions);
    all.set(partition, List.copyOf(replicas));
    return withPartitions(List.copyOf(all));
  }

  /**
   * A new generation gets {@link ForestBase#unbuilt} before it has partitions. The finished base
   * replaces that, and the replicas then copy its files.
   */
  public DirectoryAssignment withBase(ForestBase next) {
    return new DirectoryAssignment(partitions, next.isBuilt() ? 1 : 0, 0, 0, next, hasEras);
  }

  /** Only for a new generation, before it has partitions. */
  public DirectoryAssignment withEras() {
    return new DirectoryAssignment(partitions, sealed, retired, retiredEpoch, base, true);
  }

  public DirectoryAssignment withSealed(int stages) {
    return new DirectoryAssignment(partitions, stages, retired, retiredEpoch, base, hasEras);
  }

  /** {@code ringEpoch} is the generation's present one. */
  public DirectoryAssignment withRetired(int stages, long ringEpoch) {
    long epoch = stages > retired ? ringEpoch : retiredEpoch;
    return new DirectoryAssignment(partitions, sealed, stages, epoch, base, hasEras);
  }
}
