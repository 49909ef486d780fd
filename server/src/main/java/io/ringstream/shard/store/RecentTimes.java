package io.ringstream.shard.store;

import io.ringstream.model.SplitChunk;
import java.util.Arrays;

/**
 * The times of the last few chunks. They show when a whole chunk is late, as when a sensor that was
 * cut off sends its backlog.
 */
final class RecentTimes {
  private static final int CHUNKS = 31;

  private final long[] earliestMillis = new long[CHUNKS];
  private long count;

  /** Notes the next chunk, and says whether it is late beside most of the recent ones. */
  boolean addAndCheckLate(StoredChunk chunk) {
    long millis = chunk.chunk().earliestMillis();
    earliestMillis[(int) (count++ % CHUNKS)] = millis;
    int known = (int) Math.min(count, CHUNKS);
    long farLater =
        Arrays.stream(earliestMillis, 0, known)
            .filter(other -> millis < other - SplitChunk.LATE_MILLIS)
            .count();
    return 2 * farLater > known;
  }
}
