package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.workload.Workload.day;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.api.Policy;
import io.ringstream.api.Secrets;
import io.ringstream.api.Status;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("long")
class PoliciesIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final int BATCH_LINKS = 2_000;

  @Test
  void aScheduleCutsAgainAndAgainAndOutlastsARestart() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    Client client = cluster.client();
    assertThat(policies(client.send(Request.get("/v1/policies")))).isEmpty();
    client.save(line("hub", "quiet", day(0), "tap") + line("hub", "first", day(0), "noisy"));

    assertThat(client.send(Request.put("/v1/cuts/tidy~1", Map.of("drop", "false"))).status())
        .as("taking the id of a policy's cut")
        .isEqualTo(422);
    set(client, "tidy", new Policy.Schedule("sensor == 'noisy'", 2));
    awaitGone(client, "first");
    cluster.restart(0);
    client.save(line("hub", "second", day(0), "noisy"));
    awaitGone(client, "second");

    assertThat(client.connected("hub", "quiet")).isTrue();
    assertThat(client.awaitCut("tidy~1", Client::hasEnded).orderedBy()).isEqualTo("policy tidy");
    assertThat(client.cuts()).filteredOn(cut -> Long.valueOf(1).equals(cut.dropped())).hasSize(2);
    assertThat(policies(client.send(Request.delete("/v1/policies/tidy")))).isEmpty();
  }

  @Test
  void agingDropsTheOldestLinksOfAFillingDiskAndSparesTaggedOnes() {
    Client client = clusters.start(Ring.withTinyStages(3).withSetting("disk-limit=96m")).client();
    client.save(line("hub", "evidence", day(0), "tap", "incident-7"));
    set(client, "aging", new Policy.Aging(0.85, 0.4, List.of("incident-7"), 0L));
    int links = 0;
    while (Ring.retiredStages(client.status()) < 5 || diskFill(client.status()) < 0.55) {
      int first = links;
      client.save(Handmade.lines(BATCH_LINKS, i -> nth(first + i)));
      links += BATCH_LINKS;
      assertThat(client.summary().links()).isEqualTo(links + 1);
    }
    assertThat(client.cuts()).as("cuts while only the memory is outgrown").isEmpty();

    set(client, "aging", new Policy.Aging(0.4, 0.4, List.of("incident-7"), 0L));
    awaitGone(client, "host:0");

    Job cut = client.cuts().getFirst();
    long dropped = client.awaitCut(cut.id(), Client::hasEnded).dropped();
    assertThat((double) dropped / links).isBetween(0.5, 0.7);
    assertThat(client.connected("hub", "host:" + (dropped - 1))).isFalse();
    assertThat(client.connected("hub", "host:" + dropped)).isTrue();
    assertThat(client.connected("hub", "evidence")).isTrue();
  }

  /** Any disk is fuller than this policy's threshold. */
  @Test
  void agingSparesLinksUntilBothTheirTimeAndTheirArrivalAreOldAndTheStatusSaysSo() {
    Client client = clusters.start(ClusterSpec.ofNodes(1)).client();
    Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
    client.save(Handmade.lines(300, i -> line("hub", "old:" + i, Instant.ofEpochSecond(i), "tap")));
    client.save(Handmade.lines(700, i -> line("hub", "new:" + i, tomorrow.plusSeconds(i), "tap")));

    Map<String, Object> unstated = Map.of("kind", "aging", "threshold", 1e-12, "keep", 0.5);
    Reply refused = client.send(Request.put("/v1/policies/aging", unstated));
    assertThat(refused.status()).isEqualTo(422);
    assertThat(refused.json().get("detail").asText()).contains("min_age_seconds", "retention");

    set(client, "aging", new Policy.Aging(1e-12, 0.5, List.of(), 3600L));
    awaitWarning(client, "1,000 links, of which 0 are past the retention");
    assertThat(client.cuts()).isEmpty();

    set(client, "aging", new Policy.Aging(1e-12, 0.5, List.of(), 1L));
    awaitGone(client, "old:299");
    awaitWarning(client, "700 links, of which 0 are past the retention");
    assertThat(client.summary().links()).isEqualTo(700);

    client.send(Request.delete("/v1/policies/aging"));
    Await.until(
        "the warning to go",
        client::status,
        status -> status.warnings().stream().noneMatch(text -> text.contains("retention")));
  }

  @Test
  void aFloodThatIsBackdatedOverAnotherTokensHistoryDisplacesOnlyItsOwnLinks() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(3));
    Client client = cluster.client();
    String secret = Secrets.generate();
    client.send(
        Request.put(
            "/v1/tokens/stolen", Map.of("role", "sensor", "sha256", Secrets.sha256(secret))));
    client.save(
        Handmade.lines(5_000, i -> line("office", "o:" + i, day(1).plusSeconds(20L * i), "tap")));
    var thief = new Client(List.of(cluster.endpoint(0).bearing(secret)));
    for (int batch = 0; batch < 10; batch++) {
      int first = 10_000 * batch;
      thief.save(Handmade.lines(10_000, i -> nth(first + i)));
    }

    set(client, "aging", new Policy.Aging(1e-12, 0.5, List.of(), 0L));
    awaitGone(client, "host:0");

    assertThat(client.group("office").size()).isEqualTo(5_001);
    assertThat(client.summary().links()).isBetween(52_000L, 53_000L);
  }

  @Test
  void agingMakesRoomBelowItsThresholdForALargeBatchThatIsRefused() {
    Client client = clusters.start(ClusterSpec.ofNodes(1).withSetting("disk-limit=200m")).client();
    var random = new Random(1);
    for (int links = 0; diskFill(client.status()) < 0.6; links += BATCH_LINKS) {
      Instant first = day(1).plusSeconds(links);
      client.save(
          Handmade.lines(
              BATCH_LINKS, i -> line("x", "y", first.plusSeconds(i), "tap", bulkyTags(random))));
    }
    Request large = Request.links(Handmade.lines(170_000, i -> line("large", "batch")));
    assertThat(client.sendOnce(large).json().get("code").asText()).isEqualTo("disk_full");
    assertThat(diskFill(client.status())).isLessThan(0.85);

    set(client, "aging", new Policy.Aging(0.85, 0.3, List.of(), 0L));

    Await.until("room for the batch", () -> client.sendOnce(large), Reply::isSuccess);
    assertThat(client.cuts()).singleElement().matches(cut -> cut.id().startsWith("aging~"));
  }

  private static String[] bulkyTags(Random random) {
    byte[] bytes = new byte[64];
    return Stream.generate(
            () -> {
              random.nextBytes(bytes);
              return HexFormat.of().formatHex(bytes);
            })
        .limit(16)
        .toArray(String[]::new);
  }

  private static double diskFill(Status status) {
    return status.nodes().stream().mapToDouble(Status.Node::diskFill).max().orElseThrow();
  }

  private static void awaitWarning(Client client, String part) {
    Await.until(
        part,
        client::status,
        status -> status.warnings().stream().anyMatch(text -> text.contains(part)));
  }

  private static String nth(int link) {
    return line("hub", "host:" + link, day(1).plusSeconds(link), "tap");
  }

  private static void set(Client client, String id, Policy policy) {
    String path = "/v1/policies/" + id;
    String etag = client.send(Request.get(path)).headers().get("etag");
    assertThat(policies(client.send(Request.put(path, policy).header("If-Match", etag))))
        .containsExactly(id);
  }

  private static List<String> policies(Reply reply) {
    assertThat(reply.isSuccess()).as("%s", reply).isTrue();
    return reply.json().get("policies").propertyStream().map(entry -> entry.getKey()).toList();
  }

  private static void awaitGone(Client client, String entity) {
    Await.until(entity + " to be cut", () -> client.group(entity), group -> group.size() == 0);
  }
}
