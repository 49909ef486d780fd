package io.ringstream.platform.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Collects the samples of one scrape, and writes them in Prometheus's text format. */
final class PrometheusText {
  private final List<MetricSnapshot> snapshots = new ArrayList<>();
  private final Map<Metric, Gauge> gauges = new EnumMap<>(Metric.class);

  void putAll(MetricSnapshots more) {
    more.forEach(snapshots::add);
  }

  void putTotal(Metric metric, long total) {
    Counter counter =
        Counter.builder().name(metric.fullName()).help(metric.help()).withoutExemplars().build();
    counter.inc(total);
    snapshots.add(counter.collect());
  }

  void put(Metric metric, long value, Object... labels) {
    putReal(metric, (double) value, labels);
  }

  void put(Metric metric, boolean value, Object... labels) {
    putReal(metric, value ? 1 : 0, labels);
  }

  void putReal(Metric metric, double value, Object... labels) {
    gauges
        .computeIfAbsent(metric, PrometheusText::gauge)
        .labelValues(Metric.spellAll(labels))
        .set(value);
  }

  String text() {
    var all = new ArrayList<>(snapshots);
    gauges.values().forEach(gauge -> all.add(gauge.collect()));
    var text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString(UTF_8);
  }

  private static Gauge gauge(Metric metric) {
    return Gauge.builder()
        .name(metric.fullName())
        .help(metric.help())
        .labelNames(metric.labelNames())
        .withoutExemplars()
        .build();
  }
}
