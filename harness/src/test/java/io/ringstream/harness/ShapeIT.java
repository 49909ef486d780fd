package io.ringstream.harness;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Answer;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.client.ExportFormat;
import io.ringstream.client.Producer;
import io.ringstream.client.Ringstream;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Endpoint;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The graph begins as pairs, which fill the first stages. A hub then joins most of them, in later
 * stages, and a second hub a few.
 */
@Tag("long")
class ShapeIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final int PAIRS = 45_000;
  private static final int IN_GIANT = 42_000;
  private static final int IN_SECOND = 500;
  private static final int LEFT = PAIRS - IN_GIANT - IN_SECOND;
  private static final int SMALL = 2 * IN_SECOND;

  @Test
  void theShapeIsExactAcrossStagesAfterANodeIsLostAndThroughAMuteAndACut() {
    LocalCluster cluster = clusters.start(Ring.withTinyStages(5));
    try (Ringstream client = connect(cluster)) {
      send(client, IntStream.range(0, PAIRS).mapToObj(i -> link("a" + i, "b" + i)));
      send(client, spokes("giant", 0, IN_GIANT));
      send(client, spokes("second", IN_GIANT, IN_GIANT + IN_SECOND));
      assertShapeAsSent(client);
      Await.until("a retired stage", client::status, status -> Ring.retiredStages(status) > 0);

      long ringEpoch = Ring.serving(client.status()).layout();
      Answer.Groups beforeLoss = client.smallGroups(SMALL, 10);
      cluster.kill(Ring.builder(client.status()).host());
      assertShapeAsSent(client);
      assertExactOrExpired(client, beforeLoss, ringEpoch);

      Answer.Groups first = client.smallGroups(SMALL, 1_000);
      send(client, spokes("late", PAIRS - LEFT, PAIRS));
      assertThat(client.largestGroups(5).groups()).hasSize(3);
      assertThat(withLaterPages(client, first)).hasSize(LEFT).doesNotHaveDuplicates();

      client.mute("giant", "src == 'giant'");
      client.mutes().await("giant", _ -> {});
      assertThat(hubs(client)).containsExactly("late", "second");
      assertThat(histogram(client)).containsEntry(2L, (long) IN_GIANT).hasSize(3);

      client.cut("late", "src == 'late'");
      client.cuts().await("late", _ -> {});
      assertThat(hubs(client)).startsWith("second").doesNotContain("late", "giant");
      assertThat(histogram(client)).isEqualTo(Map.of(2L, (long) IN_GIANT + LEFT, 512L, 1L));
    }
  }

  private static void assertShapeAsSent(Ringstream client) {
    assertThat(histogram(client)).isEqualTo(Map.of(2L, (long) LEFT, 512L, 1L, 65_536L, 1L));
    List<Answer.Listed> largest = client.largestGroups(3).groups();
    assertThat(largest)
        .extracting(Answer.Listed::size)
        .containsExactly(2L * IN_GIANT + 1, 2L * IN_SECOND + 1, 2L);
    largest.forEach(
        group -> assertThat(client.group(group.member()).group()).isEqualTo(group.group()));
    assertThat(withLaterPages(client, client.smallGroups(SMALL, 1_000)))
        .hasSize(LEFT)
        .doesNotHaveDuplicates()
        .allMatch(group -> Integer.parseInt(group.member().substring(1)) >= PAIRS - LEFT);
    assertThat(hubs(client)).containsExactly("giant", "second");

    var lines = new ArrayList<String>();
    client.exportTree("giant", ExportFormat.CSV, lines::add);
    assertThat(lines).hasSize(1 + 2 * IN_GIANT).doesNotHaveDuplicates();
  }

  /** A cursor outlives a stage's takeover, but not a replay. */
  private static void assertExactOrExpired(Ringstream client, Answer.Groups page, long ringEpoch) {
    if (Ring.serving(client.status()).layout() == ringEpoch) {
      assertThat(withLaterPages(client, page))
          .containsExactlyInAnyOrderElementsOf(
              withLaterPages(client, client.smallGroups(SMALL, 1_000)));
    } else {
      assertThatThrownBy(() -> client.smallGroupsAfter(page, SMALL, 10))
          .isInstanceOfSatisfying(
              Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(Code.CURSOR_EXPIRED));
    }
  }

  private static List<Answer.Listed> withLaterPages(Ringstream client, Answer.Groups first) {
    var groups = new ArrayList<>(first.groups());
    for (Answer.Groups page = first; page.next() != null; groups.addAll(page.groups())) {
      page = client.smallGroupsAfter(page, SMALL, 1_000);
      assertThat(page.watermark()).isEqualTo(first.watermark());
    }
    return groups;
  }

  private static Map<Long, Long> histogram(Ringstream client) {
    return client.histogram().buckets().stream()
        .filter(bucket -> bucket.groups() != 0)
        .collect(toMap(Answer.Bucket::minSize, Answer.Bucket::groups));
  }

  /** A sample may miss a hub, so this waits for a count of every link. */
  private static List<String> hubs(Ringstream client) {
    long all = client.summary().links() - (client.summary().mutes().isEmpty() ? 0 : IN_GIANT);
    return Await.until(
            "all links counted", () -> client.hubs(2), hubs -> hubs.sampledLinks() == all)
        .hubs()
        .stream()
        .map(Answer.Hub::entity)
        .toList();
  }

  private static Stream<Link> spokes(String hub, int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> link(hub, "a" + i));
  }

  private static Link link(String src, String dst) {
    return new Link(src, dst, Instant.EPOCH, "", List.of());
  }

  private static void send(Ringstream client, Stream<Link> links) {
    try (Producer producer = client.producer()) {
      links.forEach(producer::send);
    }
  }

  private static Ringstream connect(LocalCluster cluster) {
    return Ringstream.at(cluster.client().nodes().stream().map(Endpoint::url).toList())
        .token(cluster.endpoint(0).token())
        .timeout(Await.LIMIT)
        .connect();
  }
}
