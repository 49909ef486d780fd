package io.ringstream.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Job;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens what release 0.2.0 left for {@code src/test/fixtures/record_differing.py}. Only node 2 has
 * the twelve links of {@code hub:disputed}, and every node has lost a tag of {@code hub:untagged}.
 */
@Tag("long")
class DifferingReplicasUpgradeIT {
  @RegisterExtension static final Clusters clusters = new Clusters();
  @TempDir Path files;

  @Test
  void theReplicasComeToAgreeAndTheGroupsChangeAtOneWatermark() throws Exception {
    RecordedRelease release = RecordedRelease.unpack("0.2.0-differing", 22_200, files);
    LocalCluster cluster = release.open(clusters);
    Client client = cluster.client();
    var answers = new ArrayList<Answer.Summary>();
    Await.until(
        "the disputed links",
        () -> {
          answers.add(client.summary());
          return answers.getLast();
        },
        summary -> summary.links() == 28 && !client.connected("hub:muted", "ab"));
    Job rebuild = RecordedRelease.awaitRebuild(client);

    assertThat(answers)
        .filteredOn(summary -> summary.watermark() >= rebuild.watermark())
        .allMatch(summary -> summary.links() == 28);
    assertThat(answers)
        .filteredOn(summary -> summary.watermark() < rebuild.watermark())
        .allMatch(summary -> summary.links() == answers.getFirst().links());
    assertThat(client.group("hub:disputed").size()).isEqualTo(13);
    release.replay(cluster, "cluster", Set.of("purged"));
    assertThat(client.cut("last").state())
        .as("the cut whose pattern has changed")
        .isEqualTo(Job.State.FAILED);
    assertThat(audit(client)).contains("Changed links: 18 on node 0, 18 on node 1, 18 on node 2.");
    assertThat(reports(cluster))
        .contains("\"change\":\"restored\",\"link\":{\"src\":\"host:disputed11\"");
    for (int node = 0; node < 3; node++) {
      cluster.kill(node);
      assertThat(links(client, "hub:disputed", "keep")).as("without node %d", node).isEqualTo(12);
      assertThat(links(client, "hub:untagged", "case")).isEqualTo(6);
      cluster.restart(node);
      client.awaitHealthy();
    }

    // The hold reads names, so it keeps every link until it is confirmed.
    String keep = client.send(Request.get("/v1/holds/court")).json().get("keep").asText();
    client.sendWithRevision(Request.put("/v1/holds/court", Map.of("keep", keep)));
    client.jobCut("all", "true");
    client.awaitCut("all", Job::purged);
    assertThat(client.summary().links()).isOne();
    assertThat(client.connected("ab", "hub:held")).as("what only the old hold kept").isTrue();
    assertThat(reports(cluster)).doesNotContain("host:");
  }

  @Test
  void linksAreSavedWhileALateNodeIsAwaitedAndThoseThatOnlyItHasAreKept() throws Exception {
    RecordedRelease release = RecordedRelease.unpack("0.2.0-differing", 22_200, files);

    LocalCluster cluster = release.open(clusters, Set.of(2), "replace-after = 5s\n");
    Client client = cluster.client();
    client.save(Handmade.line("host:new", "hub:plain"));
    assertThat(links(client, "hub:plain", "seen")).isEqualTo(6);
    assertThat(client.status().warnings())
        .anyMatch(warning -> warning.contains("The upgrade is comparing"));

    Await.sleep(Duration.ofSeconds(20));
    assertThat(audit(client)).doesNotContain("upgrade.compared");

    cluster.restart(2);
    RecordedRelease.awaitRebuild(client);
    for (int node = 0; node < 2; node++) {
      client.awaitHealthy();
      cluster.kill(node);
      cluster.wipe(node);
      cluster.restart(node);
    }
    client.awaitHealthy();

    assertThat(client.summary().links()).isEqualTo(29);
    assertThat(links(client, "hub:disputed", "keep")).isEqualTo(12);
    assertThat(links(client, "hub:untagged", "case")).isEqualTo(6);
  }

  @Test
  void theComparisonGoesOnWithoutANodeThatTheOperatorReplaces() throws Exception {
    LocalCluster cluster =
        RecordedRelease.unpack("0.2.0-differing", 22_200, files)
            .open(clusters, Set.of(2), "replace-after = 5s\n");
    Client client = cluster.client();
    cluster.add();

    Script.run("nodes", "drain", 2, "--dir", cluster.dir()).requireSuccess();

    Await.until("the comparison", () -> audit(client), log -> log.contains("upgrade.compared"));
    Await.until("the tags", () -> links(client, "hub:untagged", "case"), count -> count == 6);

    cluster.restart(2);
    RecordedRelease.awaitRebuild(client);
    assertThat(client.summary().links()).isEqualTo(16);
    assertThat(links(client, "hub:disputed", "keep")).isZero();
  }

  @Test
  void soDoFoldersThatVersion021HasOpenedSince() throws Exception {
    LocalCluster cluster =
        RecordedRelease.unpack("0.2.0-differing-then-0.2.1", 22_400, files).open(clusters);
    cluster.killAll();
    cluster.startAll();
    Client client = cluster.client();
    RecordedRelease.awaitRebuild(client);

    assertThat(client.summary().links()).isEqualTo(22);
    assertThat(links(client, "hub:disputed", "keep")).isEqualTo(12);
    assertThat(links(client, "hub:untagged", "case")).isEqualTo(6);
    assertThat(links(client, "hub:plain", "seen")).isZero();
  }

  private static int links(Client client, String entity, String tag) {
    String where = URLEncoder.encode("'" + tag + "' in tags", UTF_8);
    return client
        .send(Request.get("/v1/links?entity=" + entity + "&where=" + where))
        .json()
        .get("links")
        .size();
  }

  private static String audit(Client client) {
    return client.send(Request.get("/v1/audit")).json().toString();
  }

  private static String reports(LocalCluster cluster) throws IOException {
    var text = new StringBuilder();
    for (Path file : cluster.files(".jsonl").keySet()) {
      text.append(Files.readString(file));
    }
    return text.toString();
  }
}
