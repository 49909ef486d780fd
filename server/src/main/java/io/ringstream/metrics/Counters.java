package io.ringstream.metrics;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** One node's counters. No label may come from a client, and that is what bounds their number. */
public final class Counters {
  private final Map<Series, AtomicLong> counts = new ConcurrentHashMap<>();

  private record Series(Metric metric, List<Object> labels) {}

  public void add(Metric metric, long amount, Object... labels) {
    counts
        .computeIfAbsent(new Series(metric, List.of(labels)), _ -> new AtomicLong())
        .addAndGet(amount);
  }

  void writeTo(Exposition page) {
    counts.forEach(
        (series, count) -> page.put(series.metric(), count.get(), series.labels().toArray()));
  }
}
