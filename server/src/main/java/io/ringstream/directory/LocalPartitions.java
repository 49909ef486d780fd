package io.ringstream.directory;

import static java.util.Objects.requireNonNull;

import io.ringstream.forest.BloomFilterCache;
import io.ringstream.forest.DirectoryPartitioner;
import io.ringstream.forest.LabelLookupResults;
import io.ringstream.forest.StageLookupRange;
import io.ringstream.forest.file.CorruptPageException;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.platform.rpc.RpcException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * This node's partitions of one generation. They share one cache of filters, so one lock guards
 * them all. Each generation has a lock of its own, so a rebuild's lookups never hold up those of
 * the serving ring.
 */
final class LocalPartitions {
  /** A merge of this many stages needs too much of the disk to run in every partition at once. */
  static final int WIDE_MERGE_STAGES = 64;

  private static final int NONE = -1;

  private final long generation;
  private final DirectoryPartitioner partitioning;
  private final Path folder;
  private final BloomFilterCache filters;
  private final Map<Integer, PartitionStore> partitions = new TreeMap<>();
  private int partitionInWideMerge = NONE;

  LocalPartitions(
      long generation, DirectoryPartitioner partitioning, Path folder, long filterBytes) {
    this.generation = generation;
    this.partitioning = partitioning;
    this.folder = folder;
    this.filters = new BloomFilterCache(filterBytes);
  }

  DirectoryPartitioner partitioning() {
    return partitioning;
  }

  synchronized void open(int partition) {
    partitions.put(
        partition,
        new PartitionStore(
            generation,
            partition,
            partitioning.partitions(),
            folder.resolve(Integer.toString(partition)),
            filters));
  }

  /** Leaves the files on disk. */
  synchronized void close(int partition) {
    endMerge(partition);
    requireNonNull(partitions.remove(partition)).close();
  }

  /** Every partition must have been closed. */
  synchronized void close() {
    filters.close();
  }

  /** Runs {@code action} under the lock. It declines if the partition is not here. */
  synchronized <T> T get(int partition, Function<PartitionStore, T> action) {
    PartitionStore store = partitions.get(partition);
    if (store == null) {
      throw RpcException.declined("this node has no replica of partition " + partition);
    }
    try {
      return action.apply(store);
    } catch (CorruptPageException damage) {
      throw discard(damage);
    }
  }

  /**
   * The partition's next merge, unless it must wait. All partitions become ready for a wide merge
   * at the same stage, and each needs its size again until it ends, so they take turns.
   */
  synchronized Optional<PartitionStore.Merge> beginMerge(int partition) {
    Optional<PartitionStore.Merge> next = get(partition, PartitionStore::nextMerge);
    if (next.isEmpty()
        || next.get().output().to() - next.get().output().from() < WIDE_MERGE_STAGES) {
      return next;
    }
    if (partitionInWideMerge != NONE) {
      return Optional.empty();
    }
    partitionInWideMerge = partition;
    return next;
  }

  synchronized void endMerge(int partition) {
    if (partitionInWideMerge == partition) {
      partitionInWideMerge = NONE;
    }
  }

  synchronized void add(ForestFileId file) {
    requireNonNull(partitions.get(file.partition())).add(file);
  }

  /** Deletes the damaged file, and returns the failure for the request that found it. */
  synchronized RpcException discard(CorruptPageException damage) {
    PartitionStore store = partitions.get(damage.file().partition());
    if (store != null) {
      store.discard(damage);
    }
    return RpcException.declined(String.valueOf(damage.getMessage()));
  }

  LabelLookupResults lookUp(long[] labels, StageLookupRange range) {
    int[][] byPartition = partitioning.sortedPlaces(labels);
    var found = new LabelLookupResults(labels.length / 2);
    for (int partition = 0; partition < byPartition.length; partition++) {
      int[] places = byPartition[partition];
      if (places.length > 0) {
        get(
            partition,
            store -> {
              store.lookUp(labels, places, range, found);
              return found;
            });
      }
    }
    return found;
  }
}
