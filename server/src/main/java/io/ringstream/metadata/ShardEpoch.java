package io.ringstream.metadata;

import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.RecoveryEpoch;
import java.util.List;

/**
 * The {@link RecoveryEpoch} that the controller has given a shard's log.
 *
 * @param floor the shard's last entry that the controller had acted on when the epoch began
 * @param vouchedFor the incarnations of the nodes that were up then
 */
public record ShardEpoch(int number, LogEntryId floor, List<Long> vouchedFor) {
  public static final ShardEpoch FIRST = new ShardEpoch(0, LogEntryId.NONE, List.of());

  public RecoveryEpoch seenBy(long incarnation) {
    return new RecoveryEpoch(
        number, floor, vouchedFor.contains(incarnation), RecoveryEpoch.Kind.WITNESSED);
  }

  ShardEpoch withoutVouching() {
    return new ShardEpoch(number, floor, List.of());
  }
}
