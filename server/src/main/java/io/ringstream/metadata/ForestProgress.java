package io.ringstream.metadata;

import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * How far a generation has got. This is all that jobs and credits know of a checkpoint, so they do
 * not depend on how a forest is built or stored.
 */
public interface ForestProgress {
  /** For each shard, how far its links have been fed. */
  long[] positions();

  /** Those of the links that survive the generation's cuts. */
  long links();

  /** What the generation's last job found in them. */
  JobMatchCounts counts();

  /** How many entries the forest has, for entities and sets. Its disk space is in proportion. */
  long blocks();

  default long fed() {
    return LongStream.of(positions()).sum();
  }

  default boolean hasReached(long[] others) {
    return IntStream.range(0, others.length)
        .allMatch(shard -> ShardPositions.of(positions(), shard) >= others[shard]);
  }
}
