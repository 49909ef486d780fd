package io.ringstream.job;

import io.ringstream.shard.protocol.ShardMessages.CountedMatches;
import io.ringstream.shard.protocol.ShardMessages.SampledLink;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the largest flood among the stored links, however long ago it was. A flood is what one
 * period has beyond one and a half times the busiest earlier period of the same length. The excess
 * must show both in the links that are stored and in those that arrived: a cut that thins the older
 * links makes no flood of the newer ones, and a flood that was cut takes no room.
 */
final class FloodEstimator {
  private static final double TOLERANCE = 0.5;

  /** The earlier links must be one in this many, or a few stray ones would pass for a history. */
  private static final int MIN_HISTORY = 100;

  /** Traffic follows the week, so a shorter history says little, unless all is shorter. */
  private static final long WEEK_MILLIS = Duration.ofDays(7).toMillis();

  /** Such a history may be that many times quieter than usual, as a weekend is. */
  private static final int QUIET_FACTOR = 10;

  private static final int MAX_POINTS = 2_000;
  private static final int STARTS = 200;
  private static final int LENGTHS = 20;

  /** The links at even steps through all stored links, oldest first. */
  private final List<SampledLink> points;

  private final long[] dates;

  /** {@code share} is that of all stored links, and 0 if there is no flood. */
  record Flood(double share, Instant start) {}

  private record Weighted(SampledLink link, double links) {}

  private FloodEstimator(List<SampledLink> points) {
    this.points = points;
    this.dates = points.stream().mapToLong(FloodEstimator::date).toArray();
  }

  /** In {@code shards}, the links that match are those that aging may drop. */
  static Flood largest(List<CountedMatches> shards) {
    return new FloodEstimator(evenlySpaced(shards)).largest();
  }

  /** Aging drops links by their time. The others count from their arrival, which none can forge. */
  private static long date(SampledLink link) {
    // An arrival is rounded down to the second.
    return link.matches()
        ? Math.min(link.timeMillis(), link.receivedMillis() + 999)
        : link.receivedMillis();
  }

  private static List<SampledLink> evenlySpaced(List<CountedMatches> shards) {
    var all = new ArrayList<Weighted>();
    for (CountedMatches shard : shards) {
      double each = (shard.matching() + shard.others()) / (double) shard.sample().size();
      shard.sample().forEach(link -> all.add(new Weighted(link, each)));
    }
    all.sort(Comparator.comparingLong(it -> date(it.link())));
    double step = all.stream().mapToDouble(Weighted::links).sum() / MAX_POINTS;
    var points = new ArrayList<SampledLink>();
    double seen = 0;
    for (Weighted next : all) {
      seen += next.links();
      while ((points.size() + 0.5) * step < seen) {
        points.add(next.link());
      }
    }
    return points;
  }

  private Flood largest() {
    var largest = new Flood(0, Instant.EPOCH);
    int previous = 0;
    for (int step = 0; step < dates.length; step += MAX_POINTS / STARTS) {
      int start = firstAtOrAfter(dates[step]);
      double share = start == previous ? 0 : excessFrom(start) / dates.length;
      if (share > largest.share()) {
        largest = new Flood(share, Instant.ofEpochMilli(dates[start]));
      }
      previous = start;
    }
    return largest;
  }

  /**
   * The greatest excess of any period that begins there, and lasts from a twentieth of the history
   * up to all of it.
   */
  private double excessFrom(int start) {
    List<SampledLink> history = historyBefore(start);
    if (history.size() * MIN_HISTORY < dates.length) {
      return 0;
    }
    // It is measured from its median, which a few very old links do not change.
    long historyMillis = 2 * (dates[start] - date(history.get(history.size() / 2)));
    int factor =
        historyMillis < Math.min(WEEK_MILLIS, (dates[dates.length - 1] - dates[start]) / 3)
            ? QUIET_FACTOR
            : 1;
    double usualArrivals =
        history.stream()
            .mapToDouble(SampledLink::arrivedPerStored)
            .sorted()
            .toArray()[history.size() / 2];
    return IntStream.rangeClosed(1, LENGTHS)
        .mapToLong(
            part -> dates[start + (dates.length - 1 - start) * part / LENGTHS] - dates[start])
        .map(millis -> Math.clamp(millis, historyMillis / LENGTHS, historyMillis))
        .distinct()
        .mapToDouble(millis -> excess(start, millis, usualArrivals, factor))
        .max()
        .orElse(0);
  }

  /**
   * The earlier links that aging may drop, and that also arrived before nearly all later ones. That
   * leaves out the links of a sensor whose clock is behind.
   */
  private List<SampledLink> historyBefore(int start) {
    Comparator<SampledLink> byArrival =
        Comparator.comparingLong(SampledLink::receivedMillis)
            .thenComparingLong(SampledLink::position);
    List<SampledLink> later = points.stream().skip(start).sorted(byArrival).toList();
    SampledLink early = later.get(later.size() / 50);
    return points.stream()
        .limit(start)
        .filter(link -> link.matches() && byArrival.compare(link, early) < 0)
        .toList();
  }

  private double excess(int start, long millis, double usualArrivals, int factor) {
    List<SampledLink> period = points.subList(start, firstAtOrAfter(dates[start] + millis + 1));
    double arrived = period.stream().mapToDouble(SampledLink::arrivedPerStored).sum();
    int busiest = factor * busiestBefore(start, millis);
    return Math.min(period.size() - busiest, arrived - busiest * usualArrivals)
        - TOLERANCE * busiest;
  }

  private int busiestBefore(int end, long millis) {
    int most = 0;
    for (int first = 0, last = 0; last < end; last++) {
      while (dates[last] - dates[first] > millis) {
        first++;
      }
      most = Math.max(most, last - first + 1);
    }
    return most;
  }

  private int firstAtOrAfter(long millis) {
    return (int) LongStream.of(dates).takeWhile(date -> date < millis).count();
  }
}
