package io.ringstream.harness.bench;

import static java.util.stream.Collectors.toMap;

import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Connection;
import io.ringstream.harness.http.Endpoint;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/** One counter of {@code /metrics} at one moment, in all its series on all nodes that answered. */
record Counter(Map<Series, Long> counts) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** {@code labels} are as Prometheus writes them. */
  record Series(int node, String labels) {}

  /** The text of each node's metrics, all asked for at once. */
  static List<String> scrapeAll(Client cluster) {
    return cluster.nodes().stream()
        .gather(Gatherers.mapConcurrent(cluster.nodes().size(), node -> scrape(node).body()))
        .toList();
  }

  static Counter of(String metric, List<String> scrapes) {
    var counts = new HashMap<Series, Long>();
    for (int node = 0; node < scrapes.size(); node++) {
      counts.putAll(parse(node, scrapes.get(node), metric));
    }
    return new Counter(counts);
  }

  /** What each series has gained. A node that has restarted counts from 0 again. */
  Counter since(Counter earlier) {
    var gains = new HashMap<>(counts);
    gains.replaceAll(
        (series, now) -> {
          long before = earlier.counts.getOrDefault(series, 0L);
          return now >= before ? now - before : now;
        });
    return new Counter(gains);
  }

  long sum() {
    return counts.values().stream().mapToLong(Long::longValue).sum();
  }

  private static Reply scrape(Endpoint node) {
    try (Connection connection = node.connect()) {
      return connection.exchange(Request.get("/metrics"), TIMEOUT);
    }
  }

  private static Map<Series, Long> parse(int node, String exposition, String metric) {
    return exposition
        .lines()
        .filter(line -> line.startsWith(metric + " ") || line.startsWith(metric + "{"))
        .collect(
            toMap(
                line -> new Series(node, line.substring(metric.length(), line.lastIndexOf(' '))),
                line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1))));
  }
}
