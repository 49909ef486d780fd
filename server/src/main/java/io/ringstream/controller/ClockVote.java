package io.ringstream.controller;

import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.protocol.ControllerMessages.ClockReading;
import io.ringstream.controller.protocol.ControllerMessages.ClusterTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** Takes the time of day from a majority of the clocks in the members' heartbeats. */
final class ClockVote {
  /** A new leader waits this long for a majority that agrees, unless it has heard every member. */
  static final long WAIT_MILLIS = 10_000;

  // After this node has stood still, it first reads heartbeats that are as old as its stall.
  private static final long STALL_MILLIS = 5_000;
  private static final long DRAIN_MILLIS = 1_000;

  private final LongSupplier monotonicMillis;
  private final LongSupplier ownMillis;

  /** Each node's last reading, less this node's monotonic clock. */
  private final Map<Integer, ClockReading> offsets = new HashMap<>();

  /** The time that an admin has last confirmed, less this node's monotonic clock. */
  private OptionalLong acceptedOffset = OptionalLong.empty();

  private long sinceMillis;
  private long ownOffsetMillis;
  private long lastHeardMillis;
  private long ignoreUntilMillis = Long.MIN_VALUE;

  /**
   * @param ownMillis this machine's time of day
   */
  ClockVote(LongSupplier monotonicMillis, LongSupplier ownMillis) {
    this.ownMillis = ownMillis;
    this.monotonicMillis = monotonicMillis;
    this.sinceMillis = monotonicMillis.getAsLong();
    this.lastHeardMillis = sinceMillis;
    this.ownOffsetMillis = ownMillis.getAsLong() - sinceMillis;
  }

  void heard(int node, ClockReading clock) {
    long now = monotonicMillis.getAsLong();
    startOverIfSuspended(now);
    if (now - lastHeardMillis > STALL_MILLIS) {
      ignoreUntilMillis = now + DRAIN_MILLIS;
    }
    lastHeardMillis = now;
    if (now >= ignoreUntilMillis) {
      offsets.put(
          node,
          new ClockReading(
              clock.millis() - now,
              clock.expectedMillis() - now,
              clock.isWitness(),
              clock.fitsLastRun()));
    }
  }

  /**
   * In doubt it takes the later time, by which no link is older than it should be: of those before
   * and after a jump, and of clocks that have no majority.
   */
  Optional<ClusterTime> time(List<Integer> members) {
    long now = monotonicMillis.getAsLong();
    startOverIfSuspended(now);
    List<ClockReading> heard = heardOf(members);
    if (heard.isEmpty()) {
      return Optional.empty();
    }
    long median = median(heard, ClockReading::millis);
    List<ClockReading> close = closeTo(median, heard);
    boolean isMajority = 2 * close.size() > members.size();
    boolean isWaiting = heard.size() < members.size() && now - sinceMillis < WAIT_MILLIS;
    boolean isAccepted =
        acceptedOffset.stream().anyMatch(offset -> ClusterClock.areClose(offset, median));
    boolean isUndisputed = !isWaiting && close.size() == heard.size();
    if ((isMajority || isUndisputed) && (isAccepted || isVouchedFor(close, members.size()))) {
      return Optional.of(new ClusterTime(now + median, true));
    }
    if (isMajority && !witnesses(close).isEmpty()) {
      long before = median(witnesses(close), ClockReading::expectedMillis);
      return Optional.of(new ClusterTime(now + Math.max(median, before), false, true));
    }
    if (isMajority) {
      // A member that is yet to be heard may have seen these clocks jump.
      return Optional.of(new ClusterTime(now + median, !isWaiting));
    }
    if (isWaiting) {
      return Optional.empty();
    }
    List<ClockReading> steady = heard.stream().filter(clock -> !hasJumped(clock)).toList();
    return (steady.isEmpty() ? heard : steady)
        .stream()
            .map(ClockReading::millis)
            .max(Long::compare)
            .map(latest -> new ClusterTime(now + latest, false));
  }

  /**
   * What most members' clocks say, or all that are heard, whether or not they have jumped. Throws
   * the refusal if they differ.
   */
  long majorityMillis(List<Integer> members) {
    if (time(members).isPresent()) {
      List<ClockReading> heard = heardOf(members);
      long median = median(heard, ClockReading::millis);
      int close = closeTo(median, heard).size();
      if (2 * close > members.size() || close == heard.size()) {
        return monotonicMillis.getAsLong() + median;
      }
    }
    throw Refusal.unavailable(
        "No majority of the members' clocks agrees on the time. Start the nodes that are down, and set the clocks right.");
  }

  /** An admin has confirmed that time, so clocks that have jumped there are right. */
  void accept(long nowMillis) {
    acceptedOffset = OptionalLong.of(nowMillis - monotonicMillis.getAsLong());
  }

  List<String> warnings(List<Integer> members, IntPredicate isUp) {
    ClusterTime time = time(members).orElse(null);
    if (time == null) {
      return List.of();
    }
    long median = median(heardOf(members), ClockReading::millis);
    var warnings = new ArrayList<String>();
    for (int node : members) {
      ClockReading clock = offsets.get(node);
      if (clock == null || !isUp.test(node)) {
        continue;
      }
      boolean isClose = ClusterClock.areClose(clock.millis(), median);
      if (time.jumped() && isClose && hasJumped(clock)) {
        warnings.add(warningOfJump(node, clock.millis() - clock.expectedMillis()));
      } else if (!time.jumped() && !isClose) {
        warnings.add(warning(node, clock.millis() - median, time.agreed()));
      }
    }
    if (warnings.isEmpty() && !time.agreed() && 2 * heardOf(members).size() <= members.size()) {
      warnings.add(
          "Too few members are up to agree on the time, so predicates that use now are refused, and no policy runs. Start the others, or, on a machine whose clock is right, run: ringstream clock confirm");
    }
    return warnings;
  }

  /**
   * If this machine's time of day has leapt ahead, its monotonic clock may have stood still. All
   * readings are then too early, so the vote begins again, as under a new leader.
   */
  private void startOverIfSuspended(long now) {
    long offset = ownMillis.getAsLong() - now;
    if (offset > ownOffsetMillis && !ClusterClock.areClose(offset, ownOffsetMillis)) {
      offsets.clear();
      sinceMillis = now;
    }
    ownOffsetMillis = offset;
  }

  private List<ClockReading> heardOf(List<Integer> members) {
    return members.stream().filter(offsets::containsKey).map(offsets::get).toList();
  }

  private static List<ClockReading> closeTo(long millis, List<ClockReading> clocks) {
    return clocks.stream().filter(clock -> ClusterClock.areClose(clock.millis(), millis)).toList();
  }

  private static long median(List<ClockReading> clocks, ToLongFunction<ClockReading> time) {
    return clocks.stream().mapToLong(time).sorted().toArray()[clocks.size() / 2];
  }

  /**
   * One witness that has not jumped vouches for the time. So do the clocks that go on from their
   * last runs, if they are those of most members, heard or not: they outweigh a node that has been
   * away for long. A node with an empty disk vouches for nothing.
   */
  private static boolean isVouchedFor(List<ClockReading> clocks, int members) {
    List<ClockReading> steady = clocks.stream().filter(clock -> !hasJumped(clock)).toList();
    return steady.stream().anyMatch(ClockReading::isWitness)
        || 2 * steady.stream().filter(ClockReading::fitsLastRun).count() > members;
  }

  private static List<ClockReading> witnesses(List<ClockReading> clocks) {
    return clocks.stream().filter(ClockReading::isWitness).toList();
  }

  private static boolean hasJumped(ClockReading clock) {
    return !ClusterClock.areClose(clock.millis(), clock.expectedMillis());
  }

  private static String warningOfJump(int node, long aheadMillis) {
    return "The clock of node %d has jumped %s %s, so predicates that use now are refused, and no policy runs. Set it right, or, if it is right, run: ringstream clock confirm"
        .formatted(node, spelled(aheadMillis), aheadMillis > 0 ? "ahead" : "back");
  }

  private static String spelled(long errorMillis) {
    Duration error = Duration.ofMillis(Math.abs(errorMillis) + 30_000);
    return "%d h %d min".formatted(error.toHours(), error.toMinutesPart());
  }

  private static String warning(int node, long aheadMillis, boolean isAgreed) {
    return "The clock of node %d is %s %s %s"
        .formatted(
            node,
            spelled(aheadMillis),
            aheadMillis > 0 ? "ahead of" : "behind",
            isAgreed
                ? "most others: set it right. The node goes by their time meanwhile."
                : "another, and no majority agrees on the time: set the clocks right. Nodes that have started since refuse predicates that use now, and run no policy.");
  }
}
