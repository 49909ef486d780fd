package io.ringstream.controller.build;

import io.ringstream.controller.protocol.BuildMessages.TaskId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Times the tasks of each step, to find those that are worth repeating on an idle node, as Spark's
 * speculative execution does.
 */
final class TaskTimes {
  private static final double TIMES_THE_MEDIAN = 1.5;

  /** A shorter task would end before its repetition had fetched its input. */
  static final long MIN_MILLIS = 2_000;

  /** By step, in ascending order. */
  private final Map<Integer, List<Long>> finished = new HashMap<>();

  void finished(TaskId task, long millis) {
    List<Long> times = finished.computeIfAbsent(task.step(), _ -> new ArrayList<>());
    times.add(millis);
    Collections.sort(times);
  }

  boolean isOverdue(TaskId task, long runningMillis) {
    List<Long> times = finished.getOrDefault(task.step(), List.of());
    return !times.isEmpty()
        && runningMillis >= Math.max(MIN_MILLIS, TIMES_THE_MEDIAN * times.get(times.size() / 2));
  }
}
