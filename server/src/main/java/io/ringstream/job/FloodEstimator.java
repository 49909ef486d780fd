package io.ringstream.job;

import static io.ringstream.job.AgingSample.BY_ARRIVAL;
import static io.ringstream.job.AgingSample.DAY_MILLIS;

import io.ringstream.shard.protocol.ShardMessages.CountedMatches;
import io.ringstream.shard.protocol.ShardMessages.SampledLink;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the largest flood among the stored links, however long ago it was. A flood is what one
 * period has beyond one and a half times what the history before it explains: its busiest period of
 * that length, or its average rate without its longest gap, up to that of its busiest day. The
 * excess must show both in the links that are stored and in those that arrived: a cut that thins
 * the older links makes no flood of the newer ones, and a flood that was cut takes no room.
 *
 * <p>Senders choose a link's time, so a flood can spread itself over the history. It then shows in
 * the order of arrival.
 */
final class FloodEstimator {
  private static final double TOLERANCE = 0.5;

  /** Traffic follows the week, so a shorter history says little, unless all is shorter. */
  private static final long WEEK_MILLIS = 7 * DAY_MILLIS;

  /** Such a history may be that many times quieter than usual, as a weekend is. */
  private static final int QUIET_FACTOR = 10;

  /** A history of under one link in this many is measured by its days. On one day, it is none. */
  private static final int MIN_HISTORY = 100;

  private static final int STARTS = 200;
  private static final int LENGTHS = 20;
  private static final Flood NONE = new Flood(0, Instant.EPOCH, false);

  private final AgingSample sample;
  private final List<SampledLink> points;
  private final long[] dates;
  private final List<SampledLink> lastOfEachDate;
  private final List<SampledLink> lastOfEachArrivalDay;

  /**
   * @param share that of all stored links, and 0 if there is no flood
   * @param start if it is backdated, that of its arrival
   */
  record Flood(double share, Instant start, boolean isBackdated) {}

  /** What the links before a period say about it. Rates are in points a millisecond. */
  private record History(
      long millis, double rate, double droppedRate, double arrivedPerStored, int factor) {}

  private FloodEstimator(AgingSample sample) {
    this.sample = sample;
    this.points = sample.points();
    this.dates = points.stream().mapToLong(sample::date).toArray();
    this.lastOfEachDate = sample.lastOfEachDay(sample::date);
    this.lastOfEachArrivalDay = sample.lastOfEachDay(SampledLink::receivedMillis);
  }

  /** In {@code shards}, the links that match are those that aging may drop. */
  static Flood largest(List<CountedMatches> shards) {
    return new FloodEstimator(new AgingSample(shards)).largest();
  }

  private Flood largest() {
    long[] arrivals = points.stream().mapToLong(SampledLink::receivedMillis).sorted().toArray();
    return Stream.concat(
            evenlyDrawn(dates).mapToObj(this::floodFrom),
            evenlyDrawn(arrivals).mapToObj(this::backdatedFrom))
        .reduce(NONE, (largest, next) -> next.share() > largest.share() ? next : largest);
  }

  private static LongStream evenlyDrawn(long[] sorted) {
    return IntStream.range(0, Math.min(STARTS, sorted.length))
        .mapToLong(i -> sorted[i * sorted.length / STARTS])
        .distinct();
  }

  /** The greatest excess of any period that begins then, and is no longer than the history. */
  private Flood floodFrom(long startMillis) {
    int start = firstAtOrAfter(startMillis);
    History history = historyBefore(start);
    if (history == null) {
      return NONE;
    }
    // A daily run that is quicker than the earlier ones is no flood.
    long shortest = Math.min(history.millis() / LENGTHS, DAY_MILLIS);
    double excess =
        IntStream.rangeClosed(0, LENGTHS)
            .mapToLong(
                part -> dates[start + (dates.length - 1 - start) * part / LENGTHS] - startMillis)
            .map(millis -> Math.clamp(millis, shortest, history.millis()))
            .distinct()
            .mapToDouble(millis -> excess(start, millis, history))
            .max()
            .orElse(0);
    return new Flood(excess / dates.length, Instant.ofEpochMilli(startMillis), false);
  }

  /**
   * The earlier links that aging may drop, and that also arrived before nearly all later ones. That
   * leaves out the links of a sensor whose clock is behind. If they are too few for the sample, one
   * link stands for each of their days.
   */
  private @Nullable History historyBefore(int start) {
    List<SampledLink> later = points.stream().skip(start).sorted(BY_ARRIVAL).toList();
    List<SampledLink> sampled =
        arrivedBefore(later.get(later.size() / 50), points.stream().limit(start));
    List<SampledLink> days =
        arrivedBefore(
            later.getFirst(),
            lastOfEachDate.stream().filter(link -> sample.date(link) < dates[start]));
    if (sampled.size() * MIN_HISTORY >= dates.length) {
      // It is measured from its median, which a few very old links do not change.
      long millis = 2 * (dates[start] - sample.date(sampled.get(sampled.size() / 2)));
      double rate =
          Math.min(
              sampled.size() / (double) activeMillis(sampled, days, start),
              busiestBefore(start, DAY_MILLIS - 1) / (double) DAY_MILLIS);
      return history(sampled, start, millis, rate);
    }
    return days.size() > 1 ? history(days, start, days.size() * DAY_MILLIS, 0) : null;
  }

  private static List<SampledLink> arrivedBefore(SampledLink limit, Stream<SampledLink> links) {
    return links.filter(link -> link.matches() && BY_ARRIVAL.compare(link, limit) < 0).toList();
  }

  private History history(List<SampledLink> links, int start, long millis, double rate) {
    long laterMillis = dates[dates.length - 1] - dates[start];
    return new History(
        millis,
        rate,
        sample.droppedPerMilliBefore(dates[start]),
        usualArrivedPerStored(links),
        millis < Math.min(WEEK_MILLIS, laterMillis / 3) ? QUIET_FACTOR : 1);
  }

  /** A sample of slices has gaps that the store has not, and the days between fill those. */
  private long activeMillis(List<SampledLink> sampled, List<SampledLink> days, int start) {
    long millis = millisWithoutLongestGap(sampled, start);
    if (sample.isOfAllLinks()) {
      return millis;
    }
    List<SampledLink> both =
        Stream.concat(sampled.stream(), days.stream())
            .sorted(Comparator.comparingLong(sample::date))
            .toList();
    return Math.max(millis, millisWithoutLongestGap(both, start));
  }

  /**
   * The longest gap counts as long as the next, so one that recurs, as between weekly runs, stays.
   */
  private long millisWithoutLongestGap(List<SampledLink> links, int start) {
    long[] gaps = new long[links.size()];
    for (int i = 0; i < gaps.length; i++) {
      long next = i + 1 < gaps.length ? sample.date(links.get(i + 1)) : dates[start];
      gaps[i] = next - sample.date(links.get(i));
    }
    long[] sorted = LongStream.of(gaps).sorted().toArray();
    return LongStream.of(sorted).limit(sorted.length - 1L).sum() + sorted[sorted.length - 2];
  }

  private double excess(int start, long millis, History history) {
    List<SampledLink> period = points.subList(start, firstAtOrAfter(dates[start] + millis + 1));
    double arrived = period.stream().mapToDouble(SampledLink::arrivedPerStored).sum();
    double usual =
        Math.max(history.factor() * busiestBefore(start, millis), history.rate() * millis);
    double excess =
        Math.min(period.size() - usual, arrived - usual * history.arrivedPerStored())
            - TOLERANCE * usual;
    if (excess <= 0) {
      return 0;
    }
    // The first links after a gap that a cut left have its arrivals among theirs.
    double arrivedInside = period.size() * usualArrivedPerStored(period);
    return Math.min(excess, arrivedInside - (1 + TOLERANCE) * history.droppedRate() * millis);
  }

  private static double usualArrivedPerStored(List<SampledLink> links) {
    return links.stream()
        .mapToDouble(SampledLink::arrivedPerStored)
        .sorted()
        .toArray()[links.size() / 2];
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

  /**
   * The links that arrived from then on, but are dated into the time in which the earlier ones
   * arrived, as far as they outnumber all others. An import of older logs is dated before that
   * time, and a backlog after it. But an import is history too once it is a day old, so the days
   * that it is dated on count as well.
   */
  private Flood backdatedFrom(long startMillis) {
    List<SampledLink> days =
        lastOfEachArrivalDay.stream().filter(link -> link.receivedMillis() < startMillis).toList();
    List<SampledLink> sampled =
        points.stream()
            .filter(link -> link.matches() && link.receivedMillis() < startMillis)
            .toList();
    if (sampled.size() * MIN_HISTORY < dates.length && days.size() <= 1) {
      return NONE;
    }
    var arrivals =
        Stream.concat(days.stream(), sampled.stream())
            .mapToLong(SampledLink::receivedMillis)
            .summaryStatistics();
    Set<Long> datedDays = daysOfLinksThatCameBy(startMillis - DAY_MILLIS);
    long backdated =
        points.stream()
            .filter(link -> link.receivedMillis() >= startMillis)
            .mapToLong(SampledLink::timeMillis)
            .filter(
                time ->
                    (time >= arrivals.getMin() && time <= arrivals.getMax())
                        || datedDays.contains(Math.floorDiv(time, DAY_MILLIS)))
            .count();
    return new Flood(2.0 * backdated / dates.length - 1, Instant.ofEpochMilli(startMillis), true);
  }

  private Set<Long> daysOfLinksThatCameBy(long millis) {
    return points.stream()
        .filter(link -> link.matches() && link.receivedMillis() <= millis)
        .map(link -> Math.floorDiv(sample.date(link), DAY_MILLIS))
        .collect(Collectors.toSet());
  }

  private int firstAtOrAfter(long millis) {
    int first = 0;
    while (first < dates.length && dates[first] < millis) {
      first++;
    }
    return first;
  }
}
