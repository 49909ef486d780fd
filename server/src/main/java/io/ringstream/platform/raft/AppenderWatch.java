package io.ringstream.platform.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Notices that a leader cannot send its entries to a follower. If Ratis fails to read one, it
 * starts that follower's appender again at once, for ever, and tells nobody.
 */
final class AppenderWatch {
  private static final int MAX_STARTS = 10;
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Map<Integer, Integer> starts = new HashMap<>();
  private long term;
  private long sinceNanos;

  /** Notes a start, and says whether that appender keeps failing, at most once in ten seconds. */
  synchronized boolean isFailing(int follower, long leaderTerm, long nowNanos) {
    if (leaderTerm != term || nowNanos - sinceNanos > WINDOW_NANOS) {
      starts.clear();
      term = leaderTerm;
      sinceNanos = nowNanos;
    }
    return starts.merge(follower, 1, Integer::sum) == MAX_STARTS;
  }
}
