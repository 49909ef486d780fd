package io.ringstream.metadata;

import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.RecoveryEpoch;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The {@link RecoveryEpoch} that the controller has given a shard's log.
 *
 * @param floor the shard's last entry that the controller had acted on when the epoch began
 * @param vouchedFor the incarnations of the nodes that were up then
 * @param gaps all that the shard has gone on without, oldest first
 */
public record ShardEpoch(
    int number,
    LogEntryId floor,
    List<Long> vouchedFor,
    @Since(FeatureLevels.THIRD) List<ShardGap> gaps) {
  public static final ShardEpoch FIRST = new ShardEpoch(0, LogEntryId.NONE, List.of(), List.of());

  public ShardEpoch {
    gaps = Objects.requireNonNullElse(gaps, List.of());
  }

  /**
   * The epoch that goes on without that gap. It has no floor of its own, since any snapshot of an
   * earlier epoch may hold lost links. It vouches for nobody, so the best log of all wins. A hole
   * is only listed.
   */
  public ShardEpoch after(ShardGap gap) {
    List<ShardGap> all = Stream.concat(gaps.stream(), Stream.of(gap)).toList();
    return gap.beginsEpoch()
        ? new ShardEpoch(gap.epoch(), LogEntryId.NONE, List.of(), all)
        : new ShardEpoch(number, floor, vouchedFor, all);
  }

  /** See {@link ShardGap#hole}. */
  public List<ShardGap> holes() {
    return gaps.isEmpty() ? gaps : gaps.stream().filter(gap -> !gap.beginsEpoch()).toList();
  }

  /** See {@link ShardGap#supersededBy}. */
  public List<TermStart> supersedingTerms() {
    return gaps.stream().map(ShardGap::supersededBy).filter(Objects::nonNull).toList();
  }

  /** The gap with which this epoch began, if it began with one. */
  public Optional<ShardGap> firstGap() {
    return gaps.stream().filter(gap -> gap.beginsEpoch() && gap.epoch() == number).findFirst();
  }

  /** The same, as long as the entry that was last acknowledged is one from before it. */
  public Optional<ShardGap> openGap(LogEntryId acknowledged) {
    return firstGap().filter(_ -> acknowledged.epoch() < number);
  }

  /** The entry that a leader's log must reach, if that one was the last to be acknowledged. */
  public LogEntryId floorAt(LogEntryId acknowledged) {
    return openGap(acknowledged).map(ShardGap::kept).orElse(acknowledged);
  }

  public RecoveryEpoch seenBy(long incarnation) {
    return new RecoveryEpoch(
        number, floor, vouchedFor.contains(incarnation), RecoveryEpoch.Kind.WITNESSED);
  }

  ShardEpoch withoutVouching() {
    return new ShardEpoch(number, floor, List.of(), gaps);
  }
}
