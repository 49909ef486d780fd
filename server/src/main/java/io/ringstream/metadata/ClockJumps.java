package io.ringstream.metadata;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Works out ages without the jumps of the cluster's time. {@code all} has the oldest first. */
public record ClockJumps(List<ClockJump> all) {
  public static final ClockJumps NONE = new ClockJumps(List.of());

  /** Each one adds to the size of every cut that uses {@code now}. */
  public static final int MAX_JUMPS = 4;

  /** What the time would be now, for the links that were received before a jump. */
  public record EarlierNow(long receivedBeforeMillis, long nowMillis) {}

  public List<EarlierNow> withoutJumps(long nowMillis) {
    var times = new ArrayList<EarlierNow>();
    long earlierMillis = nowMillis;
    for (ClockJump jump : all.reversed()) {
      earlierMillis -= jump.aheadMillis();
      times.add(new EarlierNow(jump.afterMillis(), earlierMillis));
    }
    return times;
  }

  /** Moves the start of an interval that ends now back by the jumps within that interval. */
  public Instant reachingBackTo(Instant start) {
    Instant earlier = start;
    for (ClockJump jump : all.reversed()) {
      if (earlier.isBefore(Instant.ofEpochMilli(jump.toMillis()))) {
        earlier = earlier.minusMillis(jump.aheadMillis());
      }
    }
    return earlier;
  }

  public ClockJumps with(ClockJump newest) {
    var next = new ArrayList<>(all);
    next.add(newest);
    if (next.size() > MAX_JUMPS) {
      mergeSmallestIntoNext(next);
    }
    return new ClockJumps(List.copyOf(next));
  }

  /** Adds the jumps of the cluster whose links this one is given. */
  public ClockJumps withRestored(List<ClockJump> restored) {
    ClockJumps merged = NONE;
    for (ClockJump jump :
        Stream.concat(restored.stream(), all.stream())
            .distinct()
            .sorted(Comparator.comparingLong(ClockJump::afterMillis))
            .toList()) {
      merged = merged.with(jump);
    }
    return merged;
  }

  /** The time has been put back to {@code nowMillis}, which undoes the jumps beyond it. */
  public ClockJumps putBackTo(long nowMillis) {
    return new ClockJumps(
        all.stream()
            .map(
                jump ->
                    jump.toMillis() <= nowMillis
                        ? jump
                        : new ClockJump(
                            Math.min(jump.afterMillis(), nowMillis),
                            nowMillis,
                            jump.aheadMillis() - (jump.toMillis() - nowMillis)))
            .filter(jump -> jump.aheadMillis() > 0)
            .toList());
  }

  /** The links between the two then count as younger than they are, and none as older. */
  private static void mergeSmallestIntoNext(List<ClockJump> jumps) {
    int smallest =
        IntStream.range(0, jumps.size() - 1)
            .boxed()
            .min(Comparator.comparingLong(i -> jumps.get(i).aheadMillis()))
            .orElseThrow();
    long aheadMillis = jumps.remove(smallest).aheadMillis();
    ClockJump next = jumps.get(smallest);
    jumps.set(
        smallest,
        new ClockJump(next.afterMillis(), next.toMillis(), next.aheadMillis() + aheadMillis));
  }
}
