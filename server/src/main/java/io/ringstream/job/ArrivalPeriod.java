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
import java.util.stream.Stream;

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

  /** A sender has stopped if it has no part in this newest share of the store. */
  private static final double SILENCE = 0.02;

  /** Ordinary traffic may be this many times as fast in one hour as in another. */
  private static final int DAILY_SWING = 8;

  /** No ordinary traffic brings half of a stretch so soon. */
  private static final long SUDDEN_MILLIS = Duration.ofMinutes(5).toMillis();

  private final List<SenderLinks> senders;
  private final long sinceMillis;
  private final List<Stretch> byNumber;
  private final List<Stretch> bySize;
  private final List<String> retired;

  ArrivalPeriod(List<SenderLinks> senders, long sinceMillis) {
    this.senders = senders;
    this.sinceMillis = sinceMillis;
    this.byNumber = stretches(_ -> 1);
    this.bySize = stretches(Arrival::bytes);
    this.retired = retiredAmong(senders);
  }

  /**
   * How much each sender sent in some seconds that follow each other.
   *
   * @param halfMillis the shortest time in which half of it arrived
   */
  private record Stretch(Map<String, Long> sent, long halfMillis, long endMillis) {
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
      return new Stretch(sent, halfMillis, seconds.getLast().getKey());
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

    /** Whether those senders have only taken the share of the retired ones, at a likely pace. */
    boolean isHandedOver(List<String> retired, List<String> risen, Stretch first) {
      List<String> both = Stream.concat(retired.stream(), risen.stream()).distinct().toList();
      return first.shareOf(retired) > 0
          && retired.stream().noneMatch(risen::contains)
          && 1 - shareOf(both) >= (1 - first.shareOf(both)) / 2
          && halfMillis > Math.max(SUDDEN_MILLIS, first.halfMillis / DAILY_SWING);
    }
  }

  /** The senders that have flooded the cluster, with many links or with large ones. */
  SortedSet<String> floods() {
    var floods = new TreeSet<>(floodsIn(byNumber));
    floods.addAll(floodsIn(bySize));
    return floods;
  }

  /** The senders of a flood that the period began with, as its end shows. */
  List<String> openingFloods() {
    return Stream.of(byNumber, bySize)
        .filter(stretches -> !stretches.isEmpty())
        .flatMap(
            stretches -> floodIn(stretches.getFirst(), stretches.getLast(), stretches).stream())
        .toList();
  }

  /**
   * Whether every flood ended before that time, and ordinary traffic has filled the disks since.
   */
  boolean floodsEndedBefore(long millis) {
    return Stream.of(byNumber, bySize)
        .allMatch(
            stretches ->
                stretches.stream()
                    .filter(
                        it -> it.endMillis() >= Math.min(millis, stretches.getLast().endMillis()))
                    .allMatch(it -> floodIn(it, stretches.getFirst(), stretches).isEmpty()));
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
  private List<String> floodsIn(List<Stretch> stretches) {
    List<String> floods = List.of();
    double greatestRise = 0;
    for (Stretch stretch : stretches) {
      Stretch first = stretches.getFirst();
      List<String> crowding = floodIn(stretch, first, stretches);
      double rise = stretch.shareOf(crowding) - first.shareOf(crowding);
      if (rise > greatestRise) {
        floods = crowding;
        greatestRise = rise;
      }
    }
    return floods;
  }

  private List<String> floodIn(Stretch stretch, Stretch ordinary, List<Stretch> all) {
    List<String> crowding =
        stretch.crowdingOut(ordinary).stream()
            .filter(sender -> !hasHabitOfBursts(sender, all))
            .toList();
    return stretch.keepsThePaceOf(ordinary) || stretch.isHandedOver(retired, crowding, ordinary)
        ? List.of()
        : crowding;
  }

  /** The sensors that have stopped. An import stops too, but its pace is no measure of traffic. */
  private static List<String> retiredAmong(List<SenderLinks> senders) {
    long[] received =
        senders.stream()
            .flatMap(it -> it.arrivals().stream())
            .mapToLong(link -> link.age().receivedMillis())
            .sorted()
            .toArray();
    int newest = (int) ((1 - SILENCE) * received.length);
    return senders.stream()
        .filter(ArrivalPeriod::isLive)
        .filter(
            it ->
                it.arrivals().stream()
                    .allMatch(link -> link.age().receivedMillis() < received[newest]))
        .map(SenderLinks::sender)
        .toList();
  }

  private static boolean isLive(SenderLinks sender) {
    long prompt =
        sender.arrivals().stream()
            .filter(link -> link.age().receivedMillis() - link.age().timeMillis() < DAY_MILLIS)
            .count();
    return 2 * prompt > sender.arrivals().size();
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
