package io.ringstream.shard.write;

import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.ReplicatedLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds a leader's progress back from the controller until every replica has it on disk, so that an
 * acknowledged link survives the loss of any two disks. Raft alone commits on two of three.
 *
 * <p>A follower that takes too long is passed over, and is waited for again once it has all that
 * was released. The report that passes it over names it, so the controller knows before any batch
 * is acknowledged on two disks. Kafka's in-sync replicas work alike.
 *
 * <p>Only a follower for which the status is unhealthy already is passed over quickly. So one that
 * is marked as slow is first named for a late answer, and stays named for a while after its last.
 */
final class ReplicaWait {
  static final long PATIENCE_MILLIS = ReplicatedLog.FOLLOWER_PATIENCE_MILLIS;

  /** Enough for a named follower to show that it is well again. */
  static final long SHORT_PATIENCE_MILLIS = 10;

  /** A follower that is marked as slow is named once it has held up a report for this long. */
  static final long LATE_MILLIS = 50;

  /** So a node that is slow by fits holds up batches at most once in this time. */
  static final long NAMED_MILLIS = 5_000;

  /** No event tells of a change in a follower's health, or in the members. */
  private static final long LONGEST_LOOK_MILLIS = 50;

  private final IntFunction<FollowerHealth> health;
  private final Deque<Held> held = new ArrayDeque<>();

  /** The followers that the reports name, and when each was last late. */
  private final Map<Integer, Long> named = new TreeMap<>();

  private @Nullable Progress released;

  /** The followers that the oldest held progress waited for at the last look. */
  private List<Integer> awaited = List.of();

  /** What a replica holds once it has applied {@code entry}. */
  record Progress(
      LogEntryId entry,
      long end,
      long stampedThrough,
      long[] emptyBatches,
      DiskAllowance.Total stored) {}

  private record Held(Progress progress, long sinceMillis) {}

  ReplicaWait(IntFunction<FollowerHealth> health) {
    this.health = health;
  }

  /** Whether the newest progress that it was given has these figures. */
  boolean knows(long end, long stampedThrough, DiskAllowance.Total stored) {
    Progress newest = held.isEmpty() ? released : held.getLast().progress();
    return newest != null
        && newest.end() == end
        && newest.stampedThrough() == stampedThrough
        && newest.stored().equals(stored);
  }

  void hold(Progress progress, long nowMillis) {
    held.add(new Held(progress, nowMillis));
  }

  /**
   * Returns the newest progress that may be reported, or nothing if all that is new must wait.
   *
   * @param synced the last index that each follower has on disk
   */
  Optional<Progress> release(Map<Integer, Long> synced, long nowMillis) {
    boolean hasNews = held.isEmpty();
    while (!held.isEmpty()) {
      Held oldest = held.getFirst();
      long waitedMillis = nowMillis - oldest.sinceMillis();
      if (waitedMillis >= LATE_MILLIS) {
        awaited.stream()
            .filter(node -> isMarked(node) && holds(node, oldest.progress(), synced))
            .forEach(node -> named.put(node, nowMillis));
      }
      List<Integer> lacking = lacking(oldest.progress(), synced);
      awaited = lacking.stream().filter(node -> waitedMillis < patience(node, synced)).toList();
      if (!awaited.isEmpty()) {
        break;
      }
      released = held.remove().progress();
      lacking.forEach(node -> named.put(node, nowMillis));
      named.values().removeIf(lateMillis -> nowMillis - lateMillis >= NAMED_MILLIS);
      hasNews = true;
    }
    return hasNews ? Optional.ofNullable(released) : Optional.empty();
  }

  /**
   * When to call {@link #release} again after it has returned nothing, unless a follower syncs
   * before that.
   */
  long lookAgainMillis(Map<Integer, Long> synced, long nowMillis) {
    long patience = awaited.stream().mapToLong(node -> patience(node, synced)).max().orElse(0);
    return Math.clamp(held.getFirst().sinceMillis() + patience - nowMillis, 1, LONGEST_LOOK_MILLIS);
  }

  /**
   * The followers that lack something that was released, and the slow ones that the next batch
   * would hardly wait for.
   */
  List<Integer> behind(Map<Integer, Long> synced) {
    named
        .keySet()
        .removeIf(node -> !synced.containsKey(node) || (keepsUp(node, synced) && !isMarked(node)));
    return List.copyOf(named.keySet());
  }

  private long patience(int node, Map<Integer, Long> synced) {
    if (!keepsUp(node, synced)) {
      return 0;
    }
    return switch (health.apply(node)) {
      case WELL -> PATIENCE_MILLIS;
      case SLOW -> named.containsKey(node) ? SHORT_PATIENCE_MILLIS : PATIENCE_MILLIS;
      case AWAY -> SHORT_PATIENCE_MILLIS;
    };
  }

  private boolean isMarked(int node) {
    return health.apply(node) != FollowerHealth.WELL;
  }

  private boolean keepsUp(int node, Map<Integer, Long> synced) {
    return released == null || holds(node, released, synced);
  }

  private static boolean holds(int node, Progress progress, Map<Integer, Long> synced) {
    return synced.getOrDefault(node, -1L) >= progress.entry().index();
  }

  private static List<Integer> lacking(Progress progress, Map<Integer, Long> synced) {
    return synced.entrySet().stream()
        .filter(follower -> follower.getValue() < progress.entry().index())
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}
