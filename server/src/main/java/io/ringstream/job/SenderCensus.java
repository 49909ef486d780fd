package io.ringstream.job;

import io.ringstream.shard.protocol.Arrivals;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Adds up the shards' replies to aging's count. The replies must be added one at a time. */
final class SenderCensus {
  private final Map<String, NavigableMap<Long, Arrivals>> periods = new TreeMap<>();

  void add(Arrivals more) {
    periods
        .computeIfAbsent(more.sender(), _ -> new TreeMap<>())
        .merge(more.fromSecond(), more, Arrivals::plus);
  }

  void addAll(SenderCensus more) {
    more.periods.values().forEach(ofSender -> ofSender.values().forEach(this::add));
  }

  Set<String> senders() {
    return periods.keySet();
  }

  Collection<Arrivals> latestFirst(String sender) {
    return periods.getOrDefault(sender, new TreeMap<>()).descendingMap().values();
  }
}
