package io.ringstream.platform.raft;

import java.util.List;
import java.util.Map;

/**
 * Notices a leader whose own log does not sync while those of its followers do. Ratis commits
 * nothing that the leader has not synced, though the followers could go on without it. A stall that
 * they share shows nothing, and a false alarm costs one election.
 */
final class StalledLog {
  static final long STALLED_MILLIS = 2_500;

  /** A longer time between two looks may be a pause of the whole process. */
  private static final long LONGEST_STEP_MILLIS = 300;

  private long lastSynced = Long.MIN_VALUE;
  private long lastLookMillis;
  private long stalledMillis;

  /**
   * Returns the followers that should lead instead, or none. Call it several times a second.
   *
   * @param synced the last index that the leader has on disk
   * @param followers the same for each follower
   */
  List<Integer> look(long synced, Map<Integer, Long> followers, long nowMillis) {
    List<Integer> ahead =
        followers.entrySet().stream()
            .filter(follower -> follower.getValue() > synced)
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    boolean isStalled = synced == lastSynced && 2 * ahead.size() > followers.size() + 1;
    stalledMillis =
        isStalled ? stalledMillis + Math.min(nowMillis - lastLookMillis, LONGEST_STEP_MILLIS) : 0;
    lastSynced = synced;
    lastLookMillis = nowMillis;
    return stalledMillis >= STALLED_MILLIS ? ahead : List.of();
  }
}
