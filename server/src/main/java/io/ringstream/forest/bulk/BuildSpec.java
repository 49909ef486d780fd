package io.ringstream.forest.bulk;

import io.ringstream.forest.DirectoryPartitioner;
import java.util.List;

/**
 * What all tasks of one build must agree on.
 *
 * @param positions for each shard, a position after all the links that the build is given
 * @param memoryBytes what one task may use outside the heap. On the heap it uses at most 40 MB, and
 *     less with a smaller budget.
 */
public record BuildSpec(List<Long> positions, int partitions, long memoryBytes) {
  private static final int MAX_CACHE_ENTRIES = 1 << 15;

  /** A round spreads its work over all partitions, but costs this many times more for a record. */
  private static final int COST_OF_A_ROUND = 4;

  public int shards() {
    return positions.size();
  }

  DirectoryPartitioner partitioner() {
    return new DirectoryPartitioner(partitions);
  }

  /** A batch takes half of a task's memory, and the replies to it at most a quarter. */
  int batchCapacity() {
    return Math.clamp(memoryBytes / 2 / VertexBatch.BYTES_PER_VERTEX, 2, VertexBatch.MAX_CAPACITY);
  }

  /** A power of two, for the caches on the heap. They should fit the processor's. */
  int cacheEntries() {
    return Integer.highestOneBit(Math.clamp(memoryBytes / 256, 1, MAX_CACHE_ENTRIES));
  }

  /** Whether one task can finish what is left, and would do so sooner than another round. */
  boolean fitsOneTask(TaskSummary left) {
    long capacity =
        Math.min(VertexBatch.MAX_CAPACITY, memoryBytes / 4 * 3 / CoreTask.BYTES_PER_VERTEX);
    return left.vertices() <= capacity
        && (partitions <= COST_OF_A_ROUND
            || left.edges() + left.weights() <= COST_OF_A_ROUND * capacity);
  }
}
