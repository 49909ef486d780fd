package io.ringstream.job;

import io.ringstream.shard.protocol.ShardMessages.CountedMatches;
import io.ringstream.shard.protocol.ShardMessages.SampledLink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The shards' samples as one picture of the store, in which the links that match are those that
 * aging may drop. Amounts of links are counted in {@link #points}, each of which stands for as
 * many.
 */
final class AgingSample {
  static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  static final Comparator<SampledLink> BY_ARRIVAL =
      Comparator.comparingLong(SampledLink::receivedMillis)
          .thenComparingLong(SampledLink::position);

  private static final int POINTS = 2_000;

  private final List<CountedMatches> shards;
  private final long newestDroppableMillis;
  private final long droppableSpanMillis;
  private final double linksPerPoint;
  private final List<SampledLink> points = new ArrayList<>();

  /** For each time of arrival, the latest date that the links which came before it claim. */
  private final NavigableMap<Long, Long> reachedBefore;

  /** For each shard, in the order of their rates. */
  private final List<List<Step>> steps;

  private record Weighted(SampledLink link, double links) {}

  /** From one sampled link of a shard to the next, and the links between that cuts have dropped. */
  private record Step(long fromMillis, long toMillis, double droppedPerMilli) {}

  AgingSample(List<CountedMatches> shards) {
    this.shards = shards;
    long[] old =
        shards.stream()
            .flatMap(shard -> shard.sample().stream())
            .filter(SampledLink::matches)
            .mapToLong(AgingSample::claimedMillis)
            .sorted()
            .toArray();
    this.newestDroppableMillis = old.length == 0 ? Long.MAX_VALUE : old[old.length - 1];
    this.droppableSpanMillis =
        old.length == 0 ? 0 : 2 * (old[old.length - 1] - old[old.length / 2]);
    this.reachedBefore = reachedBefore(shards);
    var all = new ArrayList<Weighted>();
    shards.forEach(
        shard -> shard.sample().forEach(link -> all.add(new Weighted(link, weight(shard)))));
    all.sort(Comparator.comparingLong(it -> date(it.link())));
    this.linksPerPoint = all.stream().mapToDouble(Weighted::links).sum() / POINTS;
    double seen = 0;
    for (Weighted next : all) {
      seen += next.links();
      while ((points.size() + 0.5) * linksPerPoint < seen) {
        points.add(next.link());
      }
    }
    this.steps = shards.stream().map(this::steps).toList();
  }

  private static NavigableMap<Long, Long> reachedBefore(List<CountedMatches> shards) {
    var before = new TreeMap<Long, Long>();
    long reached = Long.MIN_VALUE;
    for (SampledLink link :
        shards.stream().flatMap(shard -> shard.sample().stream()).sorted(BY_ARRIVAL).toList()) {
      before.putIfAbsent(link.receivedMillis(), reached);
      reached = Math.max(reached, claimedMillis(link));
    }
    before.put(Long.MAX_VALUE, reached);
    return before;
  }

  /** Whether it was drawn from all links, and not from slices of a shard. */
  boolean isOfAllLinks() {
    return shards.stream().allMatch(CountedMatches::exact);
  }

  /** The links at even steps through all stored links, in the order of their dates. */
  List<SampledLink> points() {
    return points;
  }

  /**
   * When a link counts as having come. Aging drops links by their time. The others count from their
   * arrival, which no sender can forge, unless they are a backlog: dated after those and after all
   * that arrived earlier, and late by no more than those span.
   */
  long date(SampledLink link) {
    long claimed = claimedMillis(link);
    boolean isBacklog =
        claimed > newestDroppableMillis
            && claimed > reachedBefore.ceilingEntry(link.receivedMillis()).getValue()
            && link.receivedMillis() - claimed <= droppableSpanMillis;
    return link.matches() || isBacklog ? claimed : link.receivedMillis();
  }

  /** For each day, by that time of theirs, the last to arrive of the links that aging may drop. */
  List<SampledLink> lastOfEachDay(ToLongFunction<SampledLink> millis) {
    var last = new HashMap<Long, SampledLink>();
    for (CountedMatches shard : shards) {
      for (SampledLink link : shard.lastOfEachDay()) {
        long day = Math.floorDiv(millis.applyAsLong(link), DAY_MILLIS);
        last.merge(day, link, BinaryOperator.maxBy(BY_ARRIVAL));
      }
    }
    return last.values().stream().sorted(Comparator.comparingLong(millis)).toList();
  }

  /**
   * The rate of the links that have since been cut, for most of the time before that date. A link
   * keeps its position, so this tells a gap that a cut left from one in which nothing came.
   */
  double droppedPerMilliBefore(long dateMillis) {
    return steps.stream().mapToDouble(ofShard -> medianRate(ofShard, dateMillis)).sum()
        / linksPerPoint;
  }

  private static double medianRate(List<Step> steps, long beforeMillis) {
    double covered = 0;
    long reached = Long.MIN_VALUE;
    for (Step step : steps) {
      if (step.fromMillis() < beforeMillis) {
        covered += Math.abs(step.toMillis() - step.fromMillis());
        reached = Math.max(reached, step.toMillis());
      }
    }
    // Nothing is known to have been cut from the time after the last step.
    double left = (covered - Math.max(0, (double) beforeMillis - reached)) / 2;
    if (left < 0) {
      return 0;
    }
    for (Step step : steps) {
      if (step.fromMillis() < beforeMillis) {
        left -= Math.abs(step.toMillis() - step.fromMillis());
        if (left < 0) {
          return step.droppedPerMilli();
        }
      }
    }
    return 0;
  }

  private List<Step> steps(CountedMatches shard) {
    List<SampledLink> links =
        droppable(shard).sorted(Comparator.comparingLong(SampledLink::position)).toList();
    var found = new ArrayList<Step>();
    for (int i = 1; i < links.size(); i++) {
      SampledLink from = links.get(i - 1);
      SampledLink to = links.get(i);
      long millis = Math.abs(date(to) - date(from));
      if (millis > 0) {
        double dropped = Math.max(0, to.position() - from.position() - weight(shard));
        found.add(new Step(date(from), date(to), dropped / millis));
      }
    }
    found.sort(Comparator.comparingDouble(Step::droppedPerMilli));
    return found;
  }

  private static Stream<SampledLink> droppable(CountedMatches shard) {
    return Stream.concat(shard.sample().stream(), shard.lastOfEachDay().stream())
        .filter(SampledLink::matches);
  }

  /** How many links each of that shard's sample stands for. */
  private static double weight(CountedMatches shard) {
    return (shard.matching() + shard.others()) / (double) Math.max(1, shard.sample().size());
  }

  private static long claimedMillis(SampledLink link) {
    // An arrival is rounded down to the second.
    return Math.min(link.timeMillis(), link.receivedMillis() + 999);
  }
}
