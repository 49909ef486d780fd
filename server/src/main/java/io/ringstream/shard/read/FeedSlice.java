package io.ringstream.shard.read;

import io.ringstream.forest.Bundle;
import io.ringstream.metadata.JobMatchCounts;

/**
 * Consecutive stored links of one shard, as a generation is to see them.
 *
 * @param reached the position after them
 * @param links those that survive; the bundle may have fewer
 * @param counts what the generation's last job found in them
 */
record FeedSlice(long reached, long links, JobMatchCounts counts, Bundle bundle) {}
