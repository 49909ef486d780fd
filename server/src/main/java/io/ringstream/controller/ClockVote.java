package io.ringstream.controller;

import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.protocol.ControllerMessages.ClusterTime;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/** Takes the time of day from a majority of the clocks in the members' heartbeats. */
final class ClockVote {
  /** A new leader waits this long for a majority, and then goes by those that it has heard. */
  static final long WAIT_MILLIS = 3_000;

  // After this node has stood still, it first reads heartbeats that are as old as its stall.
  private static final long STALL_MILLIS = 5_000;
  private static final long DRAIN_MILLIS = 1_000;

  private final LongSupplier monotonicMillis;
  private final long sinceMillis;

  /** Each node's time of day, less this node's monotonic clock. */
  private final Map<Integer, Long> offsets = new HashMap<>();

  private long lastHeardMillis;
  private long ignoreUntilMillis = Long.MIN_VALUE;

  ClockVote(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
    this.sinceMillis = monotonicMillis.getAsLong();
    this.lastHeardMillis = sinceMillis;
  }

  void heard(int node, long clockMillis) {
    long now = monotonicMillis.getAsLong();
    if (now - lastHeardMillis > STALL_MILLIS) {
      ignoreUntilMillis = now + DRAIN_MILLIS;
    }
    lastHeardMillis = now;
    if (now >= ignoreUntilMillis) {
      offsets.put(node, clockMillis - now);
    }
  }

  /** Of two middle clocks it takes the later, by which no link is older than it should be. */
  Optional<ClusterTime> time(List<Integer> members) {
    long now = monotonicMillis.getAsLong();
    List<Long> heard =
        members.stream().filter(offsets::containsKey).map(offsets::get).sorted().toList();
    if (heard.isEmpty()
        || (2 * heard.size() <= members.size() && now - sinceMillis < WAIT_MILLIS)) {
      return Optional.empty();
    }
    long median = heard.get(heard.size() / 2);
    long close = heard.stream().filter(offset -> ClusterClock.areClose(offset, median)).count();
    return Optional.of(new ClusterTime(now + median, 2 * close > members.size()));
  }

  List<String> warnings(List<Integer> members, IntPredicate isUp) {
    ClusterTime time = time(members).orElse(null);
    if (time == null) {
      return List.of();
    }
    long median = time.millis() - monotonicMillis.getAsLong();
    return members.stream()
        .filter(
            node ->
                isUp.test(node)
                    && !ClusterClock.areClose(offsets.getOrDefault(node, median), median))
        .map(node -> warning(node, offsets.getOrDefault(node, median) - median, time.agreed()))
        .toList();
  }

  private static String warning(int node, long aheadMillis, boolean isAgreed) {
    Duration error = Duration.ofMillis(Math.abs(aheadMillis) + 30_000);
    return "The clock of node %d is %d h %d min %s %s"
        .formatted(
            node,
            error.toHours(),
            error.toMinutesPart(),
            aheadMillis > 0 ? "ahead of" : "behind",
            isAgreed
                ? "most others: set it right. The node goes by their time meanwhile."
                : "another, and no majority agrees on the time: set the clocks right. Nodes that have started since refuse predicates that use now, and run no policy.");
  }
}
