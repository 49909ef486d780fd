package io.ringstream.plan;

import io.ringstream.consensus.EntryId;
import io.ringstream.consensus.Epoch;
import java.util.List;

/**
 * The {@link Epoch} that control has given a shard's log.
 *
 * @param floor the shard's last entry that control had acted on when the epoch began
 * @param vouchedFor the incarnations of the nodes that were up then
 */
public record ShardEpoch(int number, EntryId floor, List<Long> vouchedFor) {
  public static final ShardEpoch FIRST = new ShardEpoch(0, EntryId.NONE, List.of());

  public Epoch seenBy(long incarnation) {
    return new Epoch(number, floor, vouchedFor.contains(incarnation));
  }

  ShardEpoch withoutVouching() {
    return new ShardEpoch(number, floor, List.of());
  }
}
