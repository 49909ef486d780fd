package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.api.Alert;
import io.ringstream.api.Job;
import io.ringstream.api.Json;
import io.ringstream.api.Watch;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Watches in views, patterns, neighbours, evidence, feeds and the forms of webhooks. */
class IndicatorsIT {
  @RegisterExtension static final Clusters clusters = new Clusters();
  @TempDir static Path dir;
  private static ChatAndSiemStandIn receiver;
  private static LocalCluster cluster;
  private static Client client;

  @BeforeAll
  static void start() throws Exception {
    receiver = new ChatAndSiemStandIn(dir);
    ClusterSpec spec = ClusterSpec.ofNodes(3);
    Path launcher =
        Files.writeString(
            dir.resolve("launcher"),
            "#!/bin/sh\nRINGSTREAM_JAVA_OPTS='%s' exec '%s' \"$@\"\n"
                .formatted(receiver.javaOptions(), spec.launcher()));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    cluster = clusters.start(spec.launchedBy(launcher));
    client = cluster.client();
  }

  @AfterAll
  static void stop() {
    receiver.close();
  }

  @Test
  void aWatchInAViewSeesOnlyItsLinksAndATaggingEndsTheMatch() {
    var watch = Watch.Definition.of(List.of("pc-1", "pc-2"), List.of("dc")).inView("lateral");
    assertThat(put("/v1/watches/jewels", watch).status()).isEqualTo(404);
    put("/v1/views/lateral", Map.of("where", "dst != 'resolver' && !('benign' in tags)"));
    run(
        "watch", "add", "jewels", "--name", "pc-1", "--name", "pc-2", "--to", "dc", "--view",
        "lateral");
    client.save(line("pc-1", "resolver") + line("dc", "resolver") + line("pc-2", "dc"));
    awaitAlerts("jewels", 1);
    assertThat(client.send(Request.delete("/v1/views/lateral")).status()).isEqualTo(409);

    assertThat(
            put("/v1/taggings/ok", Map.of("tag", "benign", "where", "src == 'pc-2'")).isSuccess())
        .isTrue();
    Await.until(
        "the tagging",
        () -> client.send(Request.get("/v1/taggings/ok")).json().path("state").asText(),
        "done"::equals);
    client.save(line("dc", "pc-2"));

    run("watch", "remove", "jewels");
    assertThat(alertsOf("jewels")).extracting(Alert::a).containsExactly("pc-2", "pc-2");
    assertThat(client.send(Request.delete("/v1/views/lateral")).isSuccess()).isTrue();
  }

  @Test
  void eachVictimOfAFeedAlertsOnceWithItsLinkUpToTheLimit() throws IOException {
    Path feed =
        Files.writeString(
            dir.resolve("feed.txt"), "203.0.113.0/24\n*.bad.example\n" + "a".repeat(64));
    client.save(line("v1", "host:203.0.113.9") + line("v0", "domain:notbad.example"));
    assertThat(
            run(
                "watch",
                "add",
                "--file",
                feed,
                "--format",
                "plain",
                "--each-neighbor",
                "--max-alerts",
                3))
        .contains("hash (1)")
        .doesNotContain("prefix");
    awaitAlerts("feed", 1);
    client.save(line("v1", "host:203.0.113.10") + line("v2", "domain:c2.bad.example"));
    assertThat(awaitAlerts("feed", 2))
        .extracting(Alert::a, Alert::b, alert -> alert.link().dst())
        .containsExactly(
            tuple("203.0.113.0/24", "v1", "host:203.0.113.9"),
            tuple("*.bad.example", "v2", "domain:c2.bad.example"));

    client.jobCut("some", "src == 'v2' || dst == 'host:203.0.113.9'");
    client.awaitCut("some", Job::purged);
    assertThat(alertsOf("feed")).extracting(Alert::link).containsOnlyNulls();
    cluster.restart(client.status().controlLeader());
    client.awaitHealthy();
    client.save(line("v1", "host:203.0.113.9") + line("v2", "domain:c3.bad.example"));
    awaitAlerts("feed", 3);
    client.save(line("host:203.0.113.9", "v3"));
    assertThat(run("watch", "list")).contains("limited");

    run("watch", "add", "--file", feed, "--format", "plain", "--each-neighbor");
    run("watch", "remove", "feed");
    assertThat(alertsOf("feed")).extracting(Alert::b).containsExactly("v1", "v2", "v2", "v3");
    assertThat(run("alerts")).contains("(host:203.0.113.9 -> v3 at ");
  }

  @Test
  void anExpiredNameAlertsOnlyOnceItIsRenewed() {
    var watch = Watch.Definition.of(List.of("live", "stale"), null);
    var expiring = watch.expiring(Map.of("stale", Instant.EPOCH));
    put("/v1/watches/dated", expiring).as(Watch.Saved.class);
    client.save(line("stale", "live"));
    assertThat(awaitAlerts("dated", 1)).extracting(Alert::a).containsExactly("live");
    assertThat(client.send(Request.get("/v1/backup/watches/dated")).as(Watch.Definition.class))
        .isEqualTo(expiring.ownedBy("admin"));

    put("/v1/watches/dated", watch).as(Watch.Saved.class);

    assertThat(awaitAlerts("dated", 2)).extracting(Alert::a).containsExactly("live", "stale");
  }

  @Test
  void aPatternThatCannotMatchIsWatchedOnlyVerbatim() {
    var watch = Watch.Definition.of(List.of("203.0/16"), null);
    assertThat(put("/v1/watches/literal", watch).status()).isEqualTo(422);

    run("watch", "add", "literal", "--name", "203.0/16", "--verbatim");
    client.save(line("203.0/16", "router"));

    assertThat(awaitAlerts("literal", 1)).extracting(Alert::a).containsExactly("203.0/16");
  }

  @Test
  void optionsThatDoNotGoTogetherAreRefused() {
    var plain = Watch.Definition.of(List.of("x"), null);
    for (Object watch :
        List.of(
            plain.inView("v"),
            plain.forEachNeighbor(0),
            plain.postedAs(Watch.Format.SLACK),
            plain.expiring(Map.of("y", Instant.EPOCH)),
            Watch.Definition.of(plain.a(), plain.a()).forEachNeighbor(1),
            Map.of("a", plain.a(), "expires", Map.of("x", "soon")))) {
      assertThat(put("/v1/watches/odd", watch).status()).as("%s", watch).isEqualTo(422);
    }
  }

  @Test
  void slackAndSplunkAcceptTheirPostsOverHttps() {
    List<String> names = List.of("domain:posted.example");
    put("/v1/webhook-prefixes", Map.of("prefixes", List.of(receiver.url("/"))));
    run(
        "watch",
        "add",
        "chat",
        "--name",
        names.getFirst(),
        "--webhook",
        receiver.url(ChatAndSiemStandIn.SLACK),
        "--webhook-format",
        "slack");
    put(
            "/v1/watches/siem",
            new Watch.Definition(
                    names,
                    null,
                    receiver.url(ChatAndSiemStandIn.SPLUNK),
                    ChatAndSiemStandIn.SPLUNK_AUTHORIZATION,
                    null)
                .postedAs(Watch.Format.SPLUNK))
        .as(Watch.Saved.class);

    client.save(line("<!channel>", names.getFirst()));

    JsonNode message =
        Await.until("a message", () -> receiver.messages, all -> !all.isEmpty()).getFirst();
    assertThat(message.path("text").asText())
        .contains("Link from &lt;!channel&gt; to domain:posted[.]example");
    JsonNode event =
        Await.until("an event", () -> receiver.events, all -> !all.isEmpty()).getFirst();
    Alert alert = alertsOf("siem").getFirst();
    assertThat(Json.MAPPER.convertValue(event.path("event"), Alert.class)).isEqualTo(alert);
    assertThat(event.path("time").longValue()).isEqualTo(alert.at().getEpochSecond());
    Stream.of("chat", "siem").forEach(id -> client.send(Request.delete("/v1/watches/" + id)));
  }

  private static Reply put(String path, Object body) {
    return client.send(Request.put(path, body));
  }

  private static String run(Object... words) {
    Command command =
        Script.run(Stream.concat(Stream.of(words), Stream.of("--dir", cluster.dir())).toArray());
    command.requireSuccess();
    return command.output();
  }

  private static List<Alert> awaitAlerts(String watch, int count) {
    return Await.until(count + " alerts", () -> alertsOf(watch), all -> all.size() >= count);
  }

  private static List<Alert> alertsOf(String watch) {
    return client.send(Request.get("/v1/alerts")).as(Alert.Page.class).alerts().stream()
        .filter(alert -> alert.watch().equals(watch))
        .toList();
  }
}
