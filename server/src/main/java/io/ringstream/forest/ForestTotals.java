package io.ringstream.forest;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The sum of the statistics of a forest's first stages.
 *
 * @param groups the number of groups in each bucket of a {@link GroupSizeHistogram}
 */
public record ForestTotals(
    int stages, long blocks, long entities, long joins, long largest, List<Long> groups) {
  public static final ForestTotals EMPTY = new ForestTotals(0, 0, 0, 0, 0, List.of());

  /** Adds the statistics of the next stages. */
  public ForestTotals plus(List<StageStats> stageStats) {
    ForestTotals sum = this;
    for (StageStats stats : stageStats) {
      sum = sum.plus(stats);
    }
    return sum;
  }

  private ForestTotals plus(StageStats next) {
    return new ForestTotals(
        stages + 1,
        blocks + next.blocks(),
        entities + next.entities(),
        joins + next.joins(),
        Math.max(largest, next.largest()),
        IntStream.range(0, Math.max(groups.size(), next.groups().size()))
            .mapToObj(bucket -> countIn(groups, bucket) + countIn(next.groups(), bucket))
            .toList());
  }

  /** Whether some graph has these counts. That must hold after every whole round. */
  public boolean arePossible() {
    long count = 0;
    long fewestEntities = 0;
    long mostEntities = 0;
    for (int bucket = 0; bucket < groups.size(); bucket++) {
      long inBucket = groups.get(bucket);
      if (inBucket < 0) {
        return false;
      }
      count += inBucket;
      fewestEntities += inBucket * GroupSizeHistogram.minSize(bucket);
      mostEntities += inBucket * GroupSizeHistogram.maxSize(bucket);
    }
    return count == entities - joins && fewestEntities <= entities && entities <= mostEntities;
  }

  static long countIn(List<Long> groups, int bucket) {
    return bucket < groups.size() ? groups.get(bucket) : 0;
  }
}
