package io.ringstream.metadata;

import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.RaftEpoch;
import java.util.List;

/**
 * The {@link RaftEpoch} that the controller has given a shard's log.
 *
 * @param floor the shard's last entry that the controller had acted on when the epoch began
 * @param vouchedFor the incarnations of the nodes that were up then
 */
public record ShardEpoch(int number, LogEntryId floor, List<Long> vouchedFor) {
  public static final ShardEpoch FIRST = new ShardEpoch(0, LogEntryId.NONE, List.of());

  public RaftEpoch seenBy(long incarnation) {
    return new RaftEpoch(number, floor, vouchedFor.contains(incarnation), RaftEpoch.Kind.WITNESSED);
  }

  ShardEpoch withoutVouching() {
    return new ShardEpoch(number, floor, List.of());
  }
}
