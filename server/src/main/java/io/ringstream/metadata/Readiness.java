package io.ringstream.metadata;

import java.util.Comparator;
import java.util.Map;
import java.util.Set;

/**
 * How far the members have caught up, as the controller last said. It names only those that are up,
 * and that hold nothing that a purged cut dropped.
 *
 * @param ready those whose replicas are all complete
 * @param catchingUp each of the others, with the groups in which its replica is complete. After a
 *     loss all members may be here, since each takes on a new replica.
 * @param unheard those of which a new controller knows nothing yet
 */
public record Readiness(
    Set<Integer> ready, Map<Integer, Set<Integer>> catchingUp, Set<Integer> unheard) {
  public static Readiness of(Set<Integer> ready) {
    return new Readiness(ready, Map.of(), Set.of());
  }

  public boolean isUp(int node) {
    return ready.contains(node) || catchingUp.containsKey(node);
  }

  public boolean mayBeUp(int node) {
    return isUp(node) || unheard.contains(node);
  }

  /** Whether that node, which must hold a replica of that group, has caught up in it. */
  public boolean isReadyIn(int group, int node) {
    return ready.contains(node) || catchingUp.getOrDefault(node, Set.of()).contains(group);
  }

  /** Puts the ready nodes first, and then those that are catching up. */
  public Comparator<Integer> bestFirst() {
    return Comparator.comparingInt(
        node -> ready.contains(node) ? 0 : catchingUp.containsKey(node) ? 1 : 2);
  }

  /** The same by their replicas of one group, whatever their others lack. */
  public Comparator<Integer> bestFirstIn(int group) {
    return Comparator.comparingInt(
        node -> isReadyIn(group, node) ? 0 : catchingUp.containsKey(node) ? 1 : 2);
  }
}
