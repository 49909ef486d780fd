package io.ringstream.plan;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Which nodes keep a group's log. The two lists differ while a copy moves.
 *
 * @param members those that must keep their copy for now
 * @param target those that are to have one in the end; the first should lead
 * @param epoch always the first for control, which has no witness
 */
public record Placement(List<Integer> members, List<Integer> target, ShardEpoch epoch) {
  public Placement {
    // A plan may be older than epochs.
    epoch = Objects.requireNonNullElse(epoch, ShardEpoch.FIRST);
  }

  public static Placement at(List<Integer> members) {
    return new Placement(members, members, ShardEpoch.FIRST);
  }

  public boolean isAtRest() {
    return members.equals(target);
  }

  public List<Integer> holders() {
    return isAtRest()
        ? members
        : Stream.concat(target.stream(), members.stream()).distinct().toList();
  }

  /** A node that is moved off and back has deleted its votes, so it is vouched for no longer. */
  public Placement towards(List<Integer> nextTarget) {
    return new Placement(holders(), nextTarget, epoch.withoutVouching());
  }

  public Placement arrived() {
    return new Placement(target, target, epoch.withoutVouching());
  }

  public Placement in(ShardEpoch next) {
    return new Placement(members, target, next);
  }
}
