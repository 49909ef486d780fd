package io.ringstream.job;

import io.ringstream.shard.protocol.SenderLinks;
import io.ringstream.shard.protocol.SenderLinks.Arrival;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/**
 * What the senders have sent over a period of which aging has deleted nothing. Aging uses it only
 * to spare links, so real traffic that is taken for a flood costs no link.
 */
final class ArrivalPeriod {
  /** The period is split into stretches that each brought this share of what is stored. */
  private static final double STRETCH = 0.1;

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** This many bursts of a like size, with ordinary traffic in between, are a sender's habit. */
  private static final int HABIT = 3;

  private final List<SenderLinks> senders;
  private final long sinceMillis;
  private final List<Stretch> byNumber;

  ArrivalPeriod(List<SenderLinks> senders, long sinceMillis) {
    this.senders = senders;
    this.sinceMillis = sinceMillis;
    this.byNumber = stretches(_ -> 1);
  }

  /**
   * How much each sender sent in some seconds that follow each other.
   *
   * @param halfMillis the shortest time in which half of it arrived
   */
  private record Stretch(Map<String, Long> sent, long halfMillis) {
    static Stretch of(List<Map.Entry<Long, Map<String, Long>>> seconds) {
      var sent = new HashMap<String, Long>();
      seconds.forEach(
          it -> it.getValue().forEach((name, size) -> sent.merge(name, size, Long::sum)));
      long all = total(sent);
      long halfMillis = Long.MAX_VALUE;
      long within = 0;
      int first = 0;
      for (var last : seconds) {
        within += total(last.getValue());
        while (2 * within >= all) {
          halfMillis = Math.min(halfMillis, last.getKey() - seconds.get(first).getKey());
          within -= total(seconds.get(first++).getValue());
        }
      }
      return new Stretch(sent, halfMillis);
    }

    double shareOf(List<String> some) {
      return (double) some.stream().mapToLong(sender -> sent.getOrDefault(sender, 0L)).sum()
          / total(sent);
    }

    /** The senders that have come to the fore, if they left the rest half its share at most. */
    List<String> crowdingOut(Stretch first) {
      List<String> risen =
          sent.keySet().stream()
              .filter(it -> shareOf(List.of(it)) > Math.max(STRETCH, first.shareOf(List.of(it))))
              .toList();
      return 1 - shareOf(risen) <= (1 - first.shareOf(risen)) / 2 ? risen : List.of();
    }

    /** A sender that takes another's place, as a new token does, leaves the pace as it was. */
    boolean keepsThePaceOf(Stretch first) {
      return halfMillis > Math.max(DAY_MILLIS, first.halfMillis) / 2;
    }
  }

  /** The senders that have flooded the cluster, with many links or with large ones. */
  SortedSet<String> floods() {
    var floods = new TreeSet<>(floodsIn(byNumber));
    floods.addAll(floodsIn(stretches(Arrival::bytes)));
    return floods;
  }

  /**
   * The most links that a sender may lose. A period that was brief throughout may lie within a
   * flood, so each sender then makes room only for its own links.
   */
  long mostToTakeFrom(SenderLinks sender) {
    long recent = sender.arrivals().stream().filter(this::isInPeriod).count();
    return sender.arrivals().isEmpty() || byNumber.stream().anyMatch(it -> it.keepsThePaceOf(it))
        ? sender.links()
        : Math.round((double) sender.links() * recent / sender.arrivals().size());
  }

  private boolean isInPeriod(Arrival link) {
    return link.age().receivedMillis() >= sinceMillis;
  }

  /** Only the greatest rise counts: a large sender also rises whenever a small one is quiet. */
  private static List<String> floodsIn(List<Stretch> stretches) {
    List<String> floods = List.of();
    double greatestRise = 0;
    for (Stretch stretch : stretches) {
      Stretch first = stretches.getFirst();
      List<String> crowding =
          stretch.crowdingOut(first).stream()
              .filter(sender -> !hasHabitOfBursts(sender, stretches))
              .toList();
      double rise = stretch.shareOf(crowding) - first.shareOf(crowding);
      if (rise > greatestRise && !stretch.keepsThePaceOf(first)) {
        floods = crowding;
        greatestRise = rise;
      }
    }
    return floods;
  }

  private static boolean hasHabitOfBursts(String sender, List<Stretch> stretches) {
    double usual =
        stretches.stream().mapToDouble(it -> it.shareOf(List.of(sender))).min().orElseThrow();
    var bursts = new ArrayList<Double>();
    boolean wasBursting = false;
    for (Stretch stretch : stretches) {
      double rise = stretch.shareOf(List.of(sender)) - usual;
      if (rise > STRETCH) {
        bursts.add((wasBursting ? bursts.removeLast() : 0) + rise * total(stretch.sent()));
      }
      wasBursting = rise > STRETCH;
    }
    bursts.sort(Comparator.reverseOrder());
    return bursts.size() >= HABIT && bursts.getFirst() <= 2 * bursts.get(HABIT - 1);
  }

  /** No second is split, because the order within it is unknown. */
  private List<Stretch> stretches(ToLongFunction<Arrival> size) {
    double wanted =
        STRETCH * senders.stream().flatMap(it -> it.arrivals().stream()).mapToLong(size).sum();
    var stretches = new ArrayList<Stretch>();
    var seconds = new ArrayList<Map.Entry<Long, Map<String, Long>>>();
    long gathered = 0;
    for (var second : bySecond(size).entrySet()) {
      seconds.add(second);
      gathered += total(second.getValue());
      if (gathered >= wanted) {
        stretches.add(Stretch.of(seconds));
        seconds.clear();
        gathered = 0;
      }
    }
    if (gathered > wanted / 2) {
      stretches.add(Stretch.of(seconds));
    }
    return stretches;
  }

  private static long total(Map<String, Long> sent) {
    return sent.values().stream().mapToLong(Long::longValue).sum();
  }

  private SortedMap<Long, Map<String, Long>> bySecond(ToLongFunction<Arrival> size) {
    var seconds = new TreeMap<Long, Map<String, Long>>();
    for (SenderLinks sender : senders) {
      for (Arrival link : sender.arrivals()) {
        if (isInPeriod(link)) {
          seconds
              .computeIfAbsent(link.age().receivedMillis(), _ -> new HashMap<>())
              .merge(sender.sender(), size.applyAsLong(link), Long::sum);
        }
      }
    }
    return seconds;
  }
}
