package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.api.Receipt;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What clients began before shards were added goes on afterwards. */
class ShardsIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final int BATCHES_A_STEP = 12;

  @Test
  void retriesCursorsAndBackupsOutlastSeveralGrowths(@TempDir Path dir) {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    Client client = cluster.client();
    List<Long> watermarks = sendFirst(client, BATCHES_A_STEP);
    JsonNode page = client.send(Request.get("/v1/links?entity=hub&limit=5")).as(JsonNode.class);

    for (int count = 2; count <= 4; count++) {
      Script.run("shards", "grow", count, "--dir", cluster.dir()).requireSuccess();
      client.awaitOpenShards(count);
      List<Long> again = sendFirst(client, count * BATCHES_A_STEP);
      assertThat(again.subList(0, watermarks.size())).isEqualTo(watermarks);
      watermarks = again;
    }

    int listed = page.get("links").size();
    while (page.hasNonNull("next")) {
      page =
          client
              .send(Request.get("/v1/links?entity=hub&limit=5&cursor=" + page.get("next").asText()))
              .as(JsonNode.class);
      listed += page.get("links").size();
    }
    assertThat(listed).isEqualTo(BATCHES_A_STEP);
    assertThat(Script.run("shards", "grow", 3, "--dir", cluster.dir()).output())
        .contains("cannot fall");
    assertThat(Script.run("shards", "grow", 5, "--dir", cluster.dir()).output())
        .contains("add nodes first");

    cluster.kill(0);
    cluster.restart(0);
    client.awaitHealthy();
    assertThat(sendFirst(client, watermarks.size())).isEqualTo(watermarks);
    assertThat(client.summary().links()).isEqualTo(watermarks.size());

    Script.run("backup", "--to", dir.resolve("backup"), "--dir", cluster.dir()).requireSuccess();
    cluster.stopAll();
    LocalCluster fresh = clusters.start(ClusterSpec.ofNodes(1));
    Script.run("restore", "--from", dir.resolve("backup"), "--dir", fresh.dir()).requireSuccess();
    fresh.client().growShards(3);
    fresh.client().awaitOpenShards(3);
    Script.run("restore", "--resume", "--from", dir.resolve("backup"), "--dir", fresh.dir())
        .requireSuccess();
    assertThat(fresh.client().summary().links()).isEqualTo(watermarks.size());
  }

  private static List<Long> sendFirst(Client client, int batches) {
    return IntStream.range(0, batches)
        .mapToObj(
            sequence ->
                Request.links(Handmade.line("hub", "leaf-" + sequence)).from("sensor", sequence))
        .map(batch -> client.send(batch).as(Receipt.class).watermark())
        .toList();
  }
}
