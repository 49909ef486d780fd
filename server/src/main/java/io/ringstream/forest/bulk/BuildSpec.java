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
  static final int CORE_BYTES_PER_VERTEX = 96;

  /** A round spreads its work over all partitions, but costs this many times more for a record. */
  private static final int COST_OF_A_ROUND = 4;

  public int shards() {
    return positions.size();
  }

  DirectoryPartitioner partitioner() {
    return new DirectoryPartitioner(partitions);
  }

  /** Whether one task can finish what is left, and would do so sooner than another round. */
  boolean fitsOneTask(TaskSummary left) {
    long capacity = memoryBytes / CORE_BYTES_PER_VERTEX;
    return left.vertices() <= capacity
        && (partitions <= COST_OF_A_ROUND
            || left.edges() + left.weights() <= COST_OF_A_ROUND * capacity);
  }
}
