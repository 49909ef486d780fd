package io.ringstream.plan;

import java.util.List;
import java.util.stream.Stream;

/**
 * Which nodes keep a group's log. The two lists differ while a copy moves.
 *
 * @param members those that must keep their copy for now
 * @param target those that are to have one in the end; the first should lead
 */
public record Placement(List<Integer> members, List<Integer> target) {

  public static Placement at(List<Integer> members) {
    return new Placement(members, members);
  }

  public boolean isAtRest() {
    return members.equals(target);
  }

  public List<Integer> holders() {
    return isAtRest()
        ? members
        : Stream.concat(target.stream(), members.stream()).distinct().toList();
  }

  public Placement towards(List<Integer> nextTarget) {
    return new Placement(holders(), nextTarget);
  }
}
