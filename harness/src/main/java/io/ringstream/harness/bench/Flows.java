package io.ringstream.harness.bench;

import io.ringstream.harness.http.Client;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The bodies that nodes sent each other during some time, by their own count. */
record Flows(List<Flow> all) {
  private static final Pattern LABELS = Pattern.compile("kind=\"(\\w+)\",peer=\"(\\d+)\"");

  /** Requests of one kind, or the replies to them. */
  record Flow(int from, int to, String kind, long bytesPerSecond) {
    /** Feeding the head, and passing ring messages on. */
    boolean isTheRings() {
      return !kind.startsWith("raft") && !kind.startsWith("save");
    }
  }

  /** Where the counters stood. */
  record Mark(long nanos, Counter sent, Counter received, Counter entered) {
    static Mark read(Client cluster) {
      long nanos = System.nanoTime();
      List<String> scrapes = Counter.scrapeAll(cluster);
      return new Mark(
          nanos,
          Counter.of("ringstream_peer_sent_bytes_total", scrapes),
          Counter.of("ringstream_peer_received_bytes_total", scrapes),
          Counter.of("ringstream_links_entered_total", scrapes));
    }
  }

  static Flows between(Mark first, Mark last) {
    double seconds = (last.nanos() - first.nanos()) / 1e9;
    Stream<Flow> requests = flows(last.sent().since(first.sent()), seconds);
    Stream<Flow> replies =
        flows(last.received().since(first.received()), seconds)
            .map(it -> new Flow(it.to(), it.from(), it.kind() + " reply", it.bytesPerSecond()));
    return new Flows(Stream.concat(requests, replies).toList());
  }

  long bytesPerSecond() {
    return all.stream().mapToLong(Flow::bytesPerSecond).sum();
  }

  Optional<Flow> busiestOfTheRing() {
    return busiest(Flow::isTheRings);
  }

  void addFigures(long linksPerSecond, Map<String, Object> figures) {
    figures.put("peer_bytes_per_link", Figures.ratio(bytesPerSecond(), linksPerSecond));
    busiestOfTheRing().ifPresent(flow -> figures.put("busiest_in_ring", flow));
  }

  private Optional<Flow> busiest(Predicate<Flow> among) {
    return all.stream().filter(among).max(Comparator.comparingLong(Flow::bytesPerSecond));
  }

  private static Stream<Flow> flows(Counter bytes, double seconds) {
    return bytes.counts().entrySet().stream()
        .map(entry -> flow(entry.getKey(), Math.round(entry.getValue() / seconds)));
  }

  private static Flow flow(Counter.Series series, long bytesPerSecond) {
    Matcher labels = LABELS.matcher(series.labels());
    if (!labels.find()) {
      throw new IllegalStateException("No kind and peer in " + series);
    }
    int peer = Integer.parseInt(labels.group(2));
    return new Flow(series.node(), peer, labels.group(1), bytesPerSecond);
  }
}
