package io.ringstream.forest.bulk;

import io.ringstream.forest.DirectoryPartitioner;
import io.ringstream.forest.pairs.AnchorNumbers;
import io.ringstream.forest.pairs.TableSource;
import io.ringstream.platform.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What all tasks of one build must agree on.
 *
 * @param positions for each shard, a position after all the links that the build is given
 * @param memoryBytes what one task may use outside the heap. On the heap it uses at most 40 MB, and
 *     less with a smaller budget.
 * @param table null unless the build keeps a table of pairs
 * @param exports it ends in the rows of an export, and not in a base
 */
public record BuildSpec(
    List<Long> positions,
    int partitions,
    long memoryBytes,
    @Since(3) @Nullable TableSource table,
    @Since(3) boolean exports) {
  private static final int MAX_CACHE_ENTRIES = 1 << 15;

  /** One task takes about as long over that many as the barriers of another round would. */
  private static final long MAX_RECORDS_OF_CORE = 4_000_000;

  /** With fewer, a round costs each of them more than it spares the one task. */
  private static final int MIN_PARTITIONS_FOR_A_ROUND_TO_PAY = 3;

  /** A build that keeps no table. */
  public BuildSpec(List<Long> positions, int partitions, long memoryBytes) {
    this(positions, partitions, memoryBytes, null);
  }

  public BuildSpec(
      List<Long> positions, int partitions, long memoryBytes, @Nullable TableSource table) {
    this(positions, partitions, memoryBytes, table, false);
  }

  public int shards() {
    return positions.size();
  }

  DirectoryPartitioner partitioner() {
    return new DirectoryPartitioner(partitions);
  }

  long eighthsOfMemory(double eighths) {
    return (long) (eighths * Math.floorDiv(memoryBytes, 8));
  }

  int weightsPerBatch() {
    return verticesIn(2, VertexBatch.BYTES_PER_VERTEX);
  }

  int offersPerBatch() {
    return verticesIn(8, VertexBatch.BYTES_PER_VERTEX + Integer.BYTES);
  }

  /** How many anchors a pass over the table can number. Each has a set or a tally beside that. */
  int numberedAnchors() {
    long bytesEach = AnchorNumbers.BYTES_PER_ANCHOR + Integer.BYTES;
    // No link brings two, and fresh memory costs page faults.
    long fitting = Math.min(eighthsOfMemory(5) / bytesEach, links());
    return Math.clamp(fitting, 1, AnchorNumbers.MAX_CAPACITY);
  }

  /** How many sets of such anchors can count their satellites at a time. */
  int tallies() {
    return verticesIn(1, TableLabels.BYTES_PER_TALLY);
  }

  /** All that have ever been stored. */
  long links() {
    return positions.stream().mapToLong(position -> position).sum();
  }

  /** A power of two, for a cache on the heap. It should fit the processor's. */
  int cacheEntries() {
    return Integer.highestOneBit(Math.clamp(memoryBytes / 256, 1, MAX_CACHE_ENTRIES));
  }

  /** Whether one task can finish what is left, and would do so sooner than another round. */
  boolean fitsOneTask(TaskSummary left) {
    return left.vertices() <= verticesIn(6, CoreTask.BYTES_PER_VERTEX)
        && (partitions < MIN_PARTITIONS_FOR_A_ROUND_TO_PAY
            || left.edges() + left.weights() <= MAX_RECORDS_OF_CORE);
  }

  private int verticesIn(int eighths, int bytesEach) {
    return Math.clamp(eighthsOfMemory(eighths) / bytesEach, 2, VertexBatch.MAX_CAPACITY);
  }
}
