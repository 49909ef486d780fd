package io.ringstream.metadata;

import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * How a base that has a table of pairs is built. The build takes over an earlier table, except for
 * the entries within the reach of its jobs. It reads only the links within that reach, and those
 * that are newer than that table.
 *
 * @param earlier null if it starts with no table, and reads all links
 */
public record TableFold(@Nullable Earlier earlier) {
  /** The base of the generation that served when the build began. */
  public record Earlier(
      long generation, long[] positions, long links, @Since(FeatureLevels.THIRD) long entities) {}

  /** The position in that shard from which the build reads every link. */
  public long firstNew(int shard) {
    return earlier == null ? 0 : ShardPositions.of(earlier.positions, shard);
  }

  public long earlierEntities() {
    return earlier == null ? 0 : earlier.entities;
  }

  public long earlierLinks() {
    return earlier == null ? 0 : earlier.links;
  }
}
