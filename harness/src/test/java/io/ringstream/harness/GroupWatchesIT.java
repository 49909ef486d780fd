package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.api.Alert;
import io.ringstream.api.Watch;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Watches on an entity's group and on a size, on real processes. */
class GroupWatchesIT {
  @RegisterExtension static final Clusters clusters = new Clusters();
  @TempDir static Path dir;
  private static LocalCluster cluster;
  private static Client client;

  @BeforeAll
  static void start() {
    cluster = clusters.start(ClusterSpec.ofNodes(3));
    client = cluster.client();
  }

  @Test
  void aGroupAlertsAsItGrowsSplitsAndEndsThoughTheLeaderDies() {
    client.send(Request.put("/v1/watches/case", Watch.Definition.ofGroup("c:a", 0)));
    client.save(line("c:a", "c:b"));
    awaitAlerts("case", 1);
    Alert.Group first = new Alert.Group(client.group("c:a").group(), 2);

    int leader = client.send(Client.STATUS).json().path("control_leader").asInt();
    cluster.kill(leader);
    client.save(line("c:x", "c:y") + line("c:b", "c:x"));
    awaitAlerts("case", 2);
    cluster.restart(leader);
    cut("split", "dst == 'c:x'");
    awaitAlerts("case", 3);
    cut("end", "src == 'c:a'");

    List<Alert> alerts = awaitAlerts("case", 4);
    assertThat(alerts).extracting(Alert::size).containsExactly(2L, 4L, 2L, 0L);
    assertThat(alerts.get(1).was()).isEqualTo(first);
    assertThat(alerts.get(2).group()).isEqualTo(first.group());
    assertThat(jsonOf(alerts.getFirst()).get("was").isNull()).isTrue();
    assertThat(jsonOf(alerts.getLast()).get("group").isNull()).isTrue();
    assertThat(run(cluster, "alerts", "--watch", "case"))
        .contains("case: c:a is in a group of 4, after 2", "c:a is in no group, after 2");
    client.awaitHealthy();
  }

  @Test
  void aChangeThatComesTooSoonAlertsLaterWithoutAnotherLink() {
    run(cluster, "watch", "add", "slow", "--group-of", "s:a", "--every-seconds", 2);
    client.save(line("s:a", "s:b"));
    awaitAlerts("slow", 1);
    client.save(line("s:a", "s:c"));

    List<Alert> alerts = awaitAlerts("slow", 2);
    assertThat(alerts.getLast().size()).isEqualTo(3);
    assertThat(alerts.getLast().at()).isAfterOrEqualTo(alerts.getFirst().at().plusSeconds(2));
  }

  @Test
  void anAlertThatWaitsComesEarlyBeforeACutAndBeforeItsWatchIsRemoved() {
    for (String id : List.of("resting", "bystander")) {
      run(cluster, "watch", "add", id, "--group-of", "r:a", "--every-seconds", 3_600);
    }
    client.save(line("r:a", "r:b"));
    awaitAlerts("resting", 1);
    awaitAlerts("bystander", 1);

    client.save(line("r:a", "r:intruder"));
    cut("hides", "dst == 'r:intruder'");
    client.save(line("r:a", "r:c") + line("r:a", "r:d"));
    run(cluster, "watch", "remove", "resting");

    assertThat(alertsOf("resting")).extracting(Alert::size).containsExactly(2L, 3L, 4L);
    assertThat(alertsOf("bystander")).extracting(Alert::size).containsExactly(2L, 3L);
  }

  @Test
  void eachLargeGroupOfAViewAlertsOnceUpToTheLimit() {
    client.send(Request.put("/v1/views/large", Map.of("where", "src.startsWith('l:')")));
    run(cluster, "watch", "add", "large", "--min-size", 3, "--view", "large");
    assertThat(client.send(Request.delete("/v1/views/large")).status()).isEqualTo(409);
    client.save(eachOf(1_010, i -> line("l:" + i, "l:x" + i) + line("l:" + i, "l:y" + i)));
    client.save(line("l:small", "l:pair") + line("outside", "l:pair"));

    awaitAlerts("large", 1_000);
    Await.until("the limit", () -> watch("large").path("limited").asBoolean(), it -> it);
    assertThat(client.status().warnings()).anyMatch(it -> it.contains("large misses some groups"));
    List<Alert> first = alertsOf("large");
    assertThat(first).hasSize(1_000).allMatch(it -> it.size() == 3);
    assertThat(first).extracting(Alert::group).doesNotHaveDuplicates();

    // Merging groups that have alerted raises nothing for them, and makes room for the others.
    client.save(eachOf(20, i -> line(first.get(i).a(), first.get(i + 1).a())));
    Await.until("room", () -> watch("large").path("limited").asBoolean(), it -> !it);
    run(cluster, "watch", "remove", "large");
    assertThat(alertsOf("large")).hasSize(1_010).allMatch(it -> it.size() == 3);
    assertThat(alertsOf("large")).extracting(Alert::group).doesNotHaveDuplicates();
  }

  @Test
  void aBackupKeepsBothKinds() {
    LocalCluster old = clusters.start(ClusterSpec.ofNodes(1));
    run(old, "watch", "add", "case", "--group-of", "b:a", "--every-seconds", 7);
    run(old, "watch", "add", "large", "--min-size", 2);
    old.client().save(line("b:a", "b:b"));
    run(old, "backup", "--to", dir.resolve("backup"));
    LocalCluster restored = clusters.start(ClusterSpec.ofNodes(1));
    run(restored, "restore", "--from", dir.resolve("backup"));

    assertThat(run(restored, "watch", "list"))
        .contains("the group of b:a, at most every 7 s", "groups of 2 or more");
    Await.until(
        "both alerts",
        () -> run(restored, "alerts"),
        text -> text.contains("case: b:a is in a group of 2") && text.contains("large: b:"));
  }

  @Test
  void fieldsThatDoNotFitTogetherAreRefused() {
    Stream.of(
            Map.of("group_of", "a", "min_size", 2),
            Map.of("group_of", "a", "a", List.of("b")),
            Map.of("group_of", "10.0.0.0/8"),
            Map.of("group_of", ""),
            Map.of("group_of", "a", "every_seconds", -1),
            Map.of("min_size", 0),
            Map.of("min_size", 2, "b", List.of("b")),
            Map.of("min_size", 2, "every_seconds", 5))
        .forEach(
            body ->
                assertThat(client.send(Request.put("/v1/watches/bad", body)).status())
                    .as("%s", body)
                    .isEqualTo(422));
    var inNoView = Watch.Definition.ofGroupsFrom(2).inView("none");
    assertThat(client.send(Request.put("/v1/watches/bad", inNoView)).status()).isEqualTo(404);
  }

  private static String eachOf(int count, IntFunction<String> lines) {
    return IntStream.range(0, count).mapToObj(lines).collect(Collectors.joining());
  }

  private static void cut(String id, String drop) {
    client.jobCut(id, drop);
    client.awaitCut(id, Client::hasEnded);
  }

  private static JsonNode watch(String id) {
    return client
        .send(Request.get("/v1/watches"))
        .json()
        .path("watches")
        .valueStream()
        .filter(it -> it.path("id").asText().equals(id))
        .findAny()
        .orElseThrow();
  }

  private static JsonNode jsonOf(Alert alert) {
    return pageAfter(alert.number() - 1).json().path("alerts").get(0);
  }

  private static Reply pageAfter(long number) {
    return client.send(Request.get("/v1/alerts?limit=1000&after=" + number));
  }

  private static List<Alert> awaitAlerts(String watch, int count) {
    return Await.until(count + " alerts", () -> alertsOf(watch), all -> all.size() >= count);
  }

  private static List<Alert> alertsOf(String watch) {
    return Stream.of(0, 1_000)
        .flatMap(after -> pageAfter(after).as(Alert.Page.class).alerts().stream())
        .filter(alert -> alert.watch().equals(watch))
        .toList();
  }

  private static String run(LocalCluster on, Object... words) {
    Command command =
        Script.run(Stream.concat(Stream.of(words), Stream.of("--dir", on.dir())).toArray());
    command.requireSuccess();
    return command.output();
  }
}
