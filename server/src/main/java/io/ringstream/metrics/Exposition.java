package io.ringstream.metrics;

import static java.util.stream.Collectors.joining;

import java.util.EnumMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Samples in Prometheus's text format. Labels are the node's own words, and need no escapes. */
final class Exposition {
  private final Map<Metric, SortedSet<String>> lines = new EnumMap<>(Metric.class);

  void put(Metric metric, long value, Object... labels) {
    put(metric, Long.toString(value), labels);
  }

  void putReal(Metric metric, double value, Object... labels) {
    put(metric, Double.isInfinite(value) ? "+Inf" : Double.toString(value), labels);
  }

  void put(Metric metric, boolean value, Object... labels) {
    put(metric, value ? "1" : "0", labels);
  }

  String text() {
    var text = new StringBuilder();
    lines.forEach((metric, samples) -> samples.forEach(text.append(metric.heading())::append));
    return text.toString();
  }

  private void put(Metric metric, String value, Object[] labels) {
    String pairs =
        IntStream.range(0, metric.labels().size())
            .mapToObj(i -> metric.labels().get(i) + "=\"" + Metric.spell(labels[i]) + "\"")
            .collect(joining(","));
    String series = metric.fullName() + (pairs.isEmpty() ? "" : "{" + pairs + "}");
    lines.computeIfAbsent(metric, _ -> new TreeSet<>()).add(series + " " + value + "\n");
  }
}
