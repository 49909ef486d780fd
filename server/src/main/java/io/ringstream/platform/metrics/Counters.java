package io.ringstream.platform.metrics;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;

/**
 * One node's counters, gauges and histograms. No label may come from a client, and that is what
 * bounds their number.
 */
public final class Counters {
  private static final double[] BUCKET_SECONDS = {
    0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 5, 10
  };

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final Map<Metric, Counter> counters = new ConcurrentHashMap<>();
  private final Map<Metric, Histogram> histograms = new ConcurrentHashMap<>();

  public void add(Metric metric, long amount, Object... labels) {
    counters
        .computeIfAbsent(metric, this::registerCounter)
        .labelValues(Metric.spellAll(labels))
        .inc(amount);
  }

  /** For a counter of seconds. */
  public void add(Metric metric, Duration time, Object... labels) {
    counters
        .computeIfAbsent(metric, this::registerCounter)
        .labelValues(Metric.spellAll(labels))
        .inc(time.toNanos() / 1e9);
  }

  public void observe(Metric metric, Duration time, Object... labels) {
    histograms
        .computeIfAbsent(metric, this::registerHistogram)
        .labelValues(Metric.spellAll(labels))
        .observe(time.toNanos() / 1e9);
  }

  /** Exports that histogram even while it is empty. */
  public void declareHistogram(Metric metric, Object... labels) {
    histograms
        .computeIfAbsent(metric, this::registerHistogram)
        .initLabelValues(Metric.spellAll(labels));
  }

  /** What takes that histogram's observations, in seconds. It saves looking up the labels. */
  public DoubleConsumer histogram(Metric metric, Object... labels) {
    return histograms
            .computeIfAbsent(metric, this::registerHistogram)
            .labelValues(Metric.spellAll(labels))
        ::observe;
  }

  /** Each scrape calls {@code value}, on any thread. */
  public void gauge(Metric metric, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(metric.fullName())
        .help(metric.help())
        .callback(gauge -> gauge.call(value.getAsDouble()))
        .register(registry);
  }

  MetricSnapshots snapshots() {
    return registry.scrape();
  }

  private Counter registerCounter(Metric metric) {
    return Counter.builder()
        .name(metric.fullName())
        .help(metric.help())
        .labelNames(metric.labelNames())
        .withoutExemplars()
        .register(registry);
  }

  private Histogram registerHistogram(Metric metric) {
    return Histogram.builder()
        .name(metric.fullName())
        .help(metric.help())
        .labelNames(metric.labelNames())
        .classicOnly()
        .classicUpperBounds(BUCKET_SECONDS)
        .withoutExemplars()
        .register(registry);
  }
}
