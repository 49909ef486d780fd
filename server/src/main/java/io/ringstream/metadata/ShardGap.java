package io.ringstream.metadata;

import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.raft.LogEntryId;
import org.jspecify.annotations.Nullable;

/**
 * Acknowledged positions of a shard that no replica is known to have.
 *
 * @param epoch the shard's epoch that goes on without them, or 0 for a {@linkplain #hole hole}
 * @param from the best replica had applied the positions before this one. Its log may hold more,
 *     and those are kept unless {@code supersededBy} rules them out.
 * @param to how far the shard had acknowledged. New links get the positions from here on.
 * @param kept the last entry of the best replica, which may never have been committed
 * @param watermark the first at which the lost links do not count
 * @param supersededBy where a term after that of {@code kept} began, if one did. The batches that
 *     it rules out may have been saved again at other positions, so every replica skips them.
 */
public record ShardGap(
    int shard,
    int epoch,
    long from,
    long to,
    LogEntryId kept,
    long watermark,
    @Since(FeatureLevels.FOURTH) @Nullable TermStart supersededBy) {
  public ShardGap(int shard, int epoch, long from, long to, LogEntryId kept, long watermark) {
    this(shard, epoch, from, to, kept, watermark, null);
  }

  /**
   * Links that every replica lacks though its log has gone past them. The log needs no new epoch,
   * and exactly these positions become vacant.
   */
  public static ShardGap hole(int shard, long from, long to, long watermark) {
    return new ShardGap(shard, 0, from, to, LogEntryId.NONE, watermark);
  }

  public boolean beginsEpoch() {
    return epoch > 0;
  }

  /** What an admin states to accept this loss and no other. */
  public String name() {
    return epoch + "-" + from + "-" + to;
  }

  public boolean covers(int otherShard, long position) {
    return otherShard == shard && position >= from && position < to;
  }
}
