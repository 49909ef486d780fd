package io.ringstream.shard.read;

import io.ringstream.shard.protocol.ShardMessages.SampledLink;
import io.ringstream.shard.store.PositionRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Draws a random sample of a shard's stored links, and works out how many links had arrived around
 * each. A link keeps its position for good, so the positions between two stored links include those
 * that cuts have dropped.
 */
public final class ArrivalSampler {
  private static final int SIZE = 1_000;

  /** The distance to the next link of a random sample varies much, so this many are averaged. */
  private static final int NEIGHBOURS = 4;

  private final SplittableRandom random = new SplittableRandom(0);
  private final List<SampledLink> drawn = new ArrayList<>();
  private final LastOfEachDay byTime = new LastOfEachDay();
  private final LastOfEachDay byArrival = new LastOfEachDay();
  private long offered;

  public void offer(long position, long timeMillis, long receivedMillis, boolean matches) {
    if (matches) {
      noteDay(position, timeMillis, receivedMillis);
    }
    long slot = offered < SIZE ? offered : random.nextLong(offered + 1);
    offered++;
    if (slot < SIZE) {
      var link = new SampledLink(position, timeMillis, receivedMillis, matches, 1);
      if (slot == drawn.size()) {
        drawn.add(link);
      } else {
        drawn.set((int) slot, link);
      }
    }
  }

  /** Takes a matching link for {@link #lastOfEachDay} only. */
  void noteDay(long position, long timeMillis, long receivedMillis) {
    byTime.offer(Math.min(timeMillis, receivedMillis), position, timeMillis, receivedMillis);
    byArrival.offer(receivedMillis, position, timeMillis, receivedMillis);
  }

  /**
   * Of the matching links, the last to arrive for each day of their times and of their arrivals.
   */
  public List<SampledLink> lastOfEachDay() {
    return Stream.concat(byTime.links().stream(), byArrival.links().stream()).distinct().toList();
  }

  /** {@code read} are the ranges whose stored links were all offered. */
  public List<SampledLink> result(List<PositionRange> read) {
    drawn.sort(Comparator.comparingLong(SampledLink::position));
    long[] readBefore = positionsReadBeforeEach(read);
    double storedPerStep = offered / (double) drawn.size();
    var sample = new ArrayList<SampledLink>();
    for (int i = 0; i < drawn.size(); i++) {
      int first = Math.max(0, i - NEIGHBOURS);
      int last = Math.min(drawn.size() - 1, i + NEIGHBOURS);
      double arrived =
          first == last
              ? 1
              : (readBefore[last] - readBefore[first]) / (storedPerStep * (last - first));
      SampledLink link = drawn.get(i);
      sample.add(
          new SampledLink(
              link.position(), link.timeMillis(), link.receivedMillis(), link.matches(), arrived));
    }
    return sample;
  }

  private long[] positionsReadBeforeEach(List<PositionRange> read) {
    long[] before = new long[drawn.size()];
    long positions = 0;
    int next = 0;
    for (PositionRange range :
        read.stream().sorted(Comparator.comparingLong(PositionRange::from)).toList()) {
      for (; next < before.length && range.contains(drawn.get(next).position()); next++) {
        before[next] = positions + drawn.get(next).position() - range.from();
      }
      positions += range.length();
    }
    return before;
  }
}
