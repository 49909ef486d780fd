package io.ringstream.shard.read;

import io.ringstream.forest.Bundle;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.shard.protocol.ShardMessages.FeedResponse;
import java.util.List;

/**
 * Consecutive stored links of one shard, as a generation is to see them.
 *
 * @param reached the position after them
 * @param links those that survive; the bundle may have fewer
 * @param counts what the generation's last job found in them
 */
record FeedSlice(long reached, long links, JobMatchCounts counts, Bundle bundle) {
  static int labels(List<FeedSlice> feedSlices) {
    return feedSlices.stream().mapToInt(feedSlice -> feedSlice.bundle().labels()).sum();
  }

  /** Combines slices, which must be consecutive, into one reply. */
  static FeedResponse fed(List<FeedSlice> feedSlices) {
    return new FeedResponse(
        feedSlices.getLast().reached(),
        feedSlices.stream().mapToLong(FeedSlice::links).sum(),
        JobMatchCounts.sum(feedSlices.stream().map(FeedSlice::counts).toList()),
        feedSlices.stream().mapToInt(feedSlice -> feedSlice.bundle().links()).sum(),
        feedSlices.stream()
            .map(FeedSlice::bundle)
            .filter(bundle -> bundle.links() > 0)
            .map(Bundle::encode)
            .toList());
  }
}
