package io.ringstream.metadata;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Reads vectors that have a position for each shard. Jobs, checkpoints and cursors outlast a
 * growth, so their vectors lack the newer shards, which had no links then.
 */
public final class ShardPositions {
  private ShardPositions() {}

  public static long of(long[] positions, int shard) {
    return shard < positions.length ? positions[shard] : 0;
  }

  /** A copy with at least that many shards. */
  public static long[] widened(long[] positions, int shards) {
    return Arrays.copyOf(positions, Math.max(positions.length, shards));
  }

  public static boolean hasReached(long[] positions, long[] ends) {
    return IntStream.range(0, ends.length).allMatch(shard -> of(positions, shard) >= ends[shard]);
  }
}
