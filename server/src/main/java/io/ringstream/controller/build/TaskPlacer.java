package io.ringstream.controller.build;

import io.ringstream.controller.protocol.BuildMessages.TaskId;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Decides which node runs which of the tasks that are due. Two attempts at one task do no harm, so
 * a task that is stalled or slow is also given to another node that has nothing to do.
 */
final class TaskPlacer {
  static final long DUPLICATE_AFTER_MILLIS = 1_000;

  /**
   * Longer than it takes to find that a node is down, which stalls every task that reads from it.
   */
  static final long REPLACE_AFTER_MILLIS = 5_000;

  /** A node that may be given a task, and the one that it runs. */
  record Slot(int node, boolean isSlow, Optional<TaskId> task, long stalledMillis) {}

  private TaskPlacer() {}

  /**
   * The task for each node that is to run one.
   *
   * @param candidates the nodes that may run a task, best first
   */
  static Map<Integer, TaskId> place(
      List<TaskId> due, List<Slot> slots, Function<TaskId, List<Integer>> candidates) {
    Set<TaskId> dueSet = Set.copyOf(due);
    var waiting = new LinkedHashSet<>(due);
    var placed = new TreeMap<Integer, TaskId>();
    var free = new HashSet<Integer>();
    for (Slot slot : slots) {
      TaskId task = slot.task().filter(dueSet::contains).orElse(null);
      if (task != null) {
        placed.put(slot.node(), task);
        if (!slot.isSlow() && slot.stalledMillis() < DUPLICATE_AFTER_MILLIS) {
          waiting.remove(task);
        }
      }
      if (task == null || slot.stalledMillis() >= REPLACE_AFTER_MILLIS) {
        free.add(slot.node());
      }
    }
    // Each node first takes its own tasks, for which the earlier steps left most input on its disk.
    for (int choices : new int[] {1, Integer.MAX_VALUE}) {
      for (Iterator<TaskId> tasks = waiting.iterator(); tasks.hasNext() && !free.isEmpty(); ) {
        TaskId task = tasks.next();
        Optional<Integer> taker =
            candidates.apply(task).stream()
                .limit(choices)
                .filter(node -> free.contains(node) && !task.equals(placed.get(node)))
                .findFirst();
        if (taker.isPresent()) {
          free.remove(taker.get());
          placed.put(taker.get(), task);
          tasks.remove();
        }
      }
    }
    return placed;
  }
}
