package io.ringstream.forest.bulk;

import io.ringstream.forest.ForestTotals;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one task, or all tasks of a step, counted. A step leaves 0 in whatever it does not count.
 *
 * @param vertices those that are left after a round
 * @param weights the records that a round sent about those vertices
 * @param edges those that are left after a round
 * @param groups by the buckets of a {@link io.ringstream.forest.GroupSizeHistogram}
 */
public record TaskSummary(
    long entities, long vertices, long weights, long edges, long largest, List<Long> groups) {
  static final TaskSummary NONE = ofRound(0, 0, 0, 0);

  static TaskSummary ofRound(long entities, long vertices, long weights, long edges) {
    return new TaskSummary(entities, vertices, weights, edges, 0, List.of());
  }

  /** The totals of a base, from the summaries of its last step. */
  public static ForestTotals totals(List<TaskSummary> ofLastStep) {
    TaskSummary all = sum(ofLastStep);
    long joins = all.entities - all.groups.stream().mapToLong(count -> count).sum();
    return new ForestTotals(1, all.entities, all.entities, joins, all.largest, all.groups);
  }

  static TaskSummary sum(List<TaskSummary> summaries) {
    return summaries.stream().reduce(NONE, TaskSummary::plus);
  }

  private TaskSummary plus(TaskSummary other) {
    return new TaskSummary(
        entities + other.entities,
        vertices + other.vertices,
        weights + other.weights,
        edges + other.edges,
        Math.max(largest, other.largest),
        IntStream.range(0, Math.max(groups.size(), other.groups.size()))
            .mapToObj(bucket -> countIn(bucket) + other.countIn(bucket))
            .toList());
  }

  private long countIn(int bucket) {
    return bucket < groups.size() ? groups.get(bucket) : 0;
  }
}
