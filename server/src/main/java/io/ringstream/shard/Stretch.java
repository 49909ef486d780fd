package io.ringstream.shard;

import io.ringstream.forest.Bundle;
import io.ringstream.plan.OrderCounts;
import io.ringstream.shard.ShardMessages.Fed;
import java.util.List;

/**
 * Consecutive stored links of one shard, as a generation is to see them.
 *
 * @param reached the position after them
 * @param links those that survive; the bundle may have fewer
 * @param counts what the generation's last order found in them
 */
record Stretch(long reached, long links, OrderCounts counts, Bundle bundle) {
  static int labels(List<Stretch> stretches) {
    return stretches.stream().mapToInt(stretch -> stretch.bundle().labels()).sum();
  }

  /** Those must follow on from each other. */
  static Fed fed(List<Stretch> stretches) {
    return new Fed(
        stretches.getLast().reached(),
        stretches.stream().mapToLong(Stretch::links).sum(),
        OrderCounts.sum(stretches.stream().map(Stretch::counts).toList()),
        stretches.stream().mapToInt(stretch -> stretch.bundle().links()).sum(),
        stretches.stream()
            .map(Stretch::bundle)
            .filter(bundle -> bundle.links() > 0)
            .map(Bundle::encode)
            .toList());
  }
}
