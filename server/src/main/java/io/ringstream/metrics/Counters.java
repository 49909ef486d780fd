package io.ringstream.metrics;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** One node's counters. No label may come from a client, and that is what bounds their number. */
public final class Counters {
  private final Map<Series, AtomicLong> counts = new ConcurrentHashMap<>();

  private final Map<Metric, LongSupplier> gauges = new ConcurrentHashMap<>();

  private record Series(Metric metric, List<Object> labels) {}

  public void add(Metric metric, long amount, Object... labels) {
    counts
        .computeIfAbsent(new Series(metric, List.of(labels)), _ -> new AtomicLong())
        .addAndGet(amount);
  }

  /** {@code value} is asked at each scrape, on any thread. */
  public void gauge(Metric metric, LongSupplier value) {
    gauges.put(metric, value);
  }

  void writeTo(Exposition page) {
    gauges.forEach((metric, value) -> page.put(metric, value.getAsLong()));
    counts.forEach(
        (series, count) -> page.put(series.metric(), count.get(), series.labels().toArray()));
  }
}
