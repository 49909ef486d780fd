package io.ringstream.shard.dedup;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.platform.config.MemoryBudget;
import java.util.function.LongSupplier;

/**
 * What a node has for deduplicating retries.
 *
 * @param heapBytes for all its replicas together
 * @param maxNames how many new producers one shard accepts within nine days
 * @param clockMillis the monotonic clock by which its leaders age producers
 */
public record DedupSettings(long heapBytes, long maxNames, LongSupplier clockMillis) {
  /** No cut can free the files of producers, so this keeps them from filling a disk. */
  public static final long MAX_NAMES = 40_000_000;

  public static DedupSettings standard(LongSupplier clockMillis) {
    return new DedupSettings(MemoryBudget.producerBytes(), MAX_NAMES, clockMillis);
  }

  /** The heap for one replica's table of recent producers. */
  public long tableBytes(int shards, int nodes) {
    return bytesPerReplica(shards, nodes) * 3 / 4;
  }

  /** What a node's producers take at most, with their filters, if their tables take that much. */
  public long bytesWithFilters(long tablesBytes) {
    return tablesBytes + heapBytes / 4;
  }

  /** The heap for the Bloom filters of one replica's files. */
  long filterBytes(int shards, int nodes) {
    return bytesPerReplica(shards, nodes) / 4;
  }

  private long bytesPerReplica(int shards, int nodes) {
    int copies = Math.min(nodes, ClusterMetadata.REPLICAS);
    // A cluster that has shrunk keeps its shards, so each node has more of them.
    return heapBytes
        / Math.max(
            Math.min(shards, ClusterMetadata.REPLICAS), Math.ceilDiv(shards * copies, nodes));
  }
}
