package io.ringstream.forest;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The sum of the tallies of a forest's first stages.
 *
 * @param groups the number of groups in each bucket of a {@link Census}
 */
public record ForestTotals(
    int stages, long blocks, long entities, long joins, long largest, List<Long> groups) {
  public static final ForestTotals EMPTY = new ForestTotals(0, 0, 0, 0, 0, List.of());

  /** Adds the tallies of the next stages. */
  public ForestTotals plus(List<Tally> tallies) {
    ForestTotals sum = this;
    for (Tally tally : tallies) {
      sum = sum.plus(tally);
    }
    return sum;
  }

  private ForestTotals plus(Tally next) {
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

  static long countIn(List<Long> groups, int bucket) {
    return bucket < groups.size() ? groups.get(bucket) : 0;
  }
}
