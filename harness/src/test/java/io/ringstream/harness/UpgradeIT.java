package io.ringstream.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.api.Answer;
import io.ringstream.api.Job;
import io.ringstream.api.Json;
import io.ringstream.api.Link;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.cluster.PortBlock;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the data folders and the backup that release 0.1 wrote, and expects the answers that it
 * gave. Replies may have gained fields since. {@code src/test/fixtures/record.py} made the fixture,
 * which must never be recorded again or edited to make this test pass.
 */
class UpgradeIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final Path FIXTURE = Path.of("src/test/fixtures/0.1");
  private static final int NODES = 3;

  /** The stored plan holds the members' addresses. */
  private static final int BASE_PORT = 11_000;

  @TempDir static Path files;
  private static JsonNode recorded;

  @BeforeAll
  static void unpack() throws IOException {
    Command.run(List.of("tar", "-xf", FIXTURE + "/files.tar.xz", "-C", files.toString()))
        .requireSuccess();
    recorded = Json.MAPPER.readTree(FIXTURE.resolve("answers.json").toFile());
  }

  @Test
  void theDataFoldersOpenWithTheSameAnswersAndGoOnWorking() throws Exception {
    for (int node = 0; node < NODES; node++) {
      Script.run("check", "--data", files.resolve("cluster/node-" + node + "/data"))
          .requireSuccess();
    }
    Instant upgrade = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    LocalCluster cluster =
        clusters.reopen(ClusterSpec.ofNodes(NODES), awaitPorts(), UpgradeIT::install);

    replay(cluster, "cluster", Set.of());
    replay(cluster, "graph", Set.of("watermark"));

    // A cut reads every old link, and the old tagging still spares two of them.
    cluster.client().save("{\"src\":\"host:c4\",\"dst\":\"host:c10\"}");
    cluster
        .client()
        .jobCut(
            "new",
            "src.startsWith('host:c') && !('incident-7' in tags) && sensor.startsWith('s-')");
    Job cut = cluster.client().awaitCut("new", Job::purged);
    assertThat(cut.dropped()).isEqualTo(20);

    Link old = oldLink(cluster, upgrade);

    cluster.killAll();
    cluster.startAll();
    assertThat(oldLink(cluster, upgrade)).isEqualTo(old);
    assertThat(cluster.client().connected("host:c2", "host:c10")).isTrue();
    assertThat(cluster.client().summary().links())
        .isEqualTo(recorded.at("/graph/0/reply/links").asLong() + 1 - 20);
  }

  @Test
  void theBackupRestoresWithTheSameAnswers() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    Instant restore = Instant.now().truncatedTo(ChronoUnit.SECONDS);

    Script.run("restore", "--dir", cluster.dir(), "--from", files.resolve("backup"))
        .requireSuccess();

    // Every cluster has its own key, from which the ids of groups are derived.
    replay(cluster, "graph", Set.of("watermark", "group"));
    oldLink(cluster, restore);
  }

  /** A link from before the upgrade has no kind or sender, and counts as received since then. */
  private static Link oldLink(LocalCluster cluster, Instant upgrade) {
    Link link =
        cluster
            .client()
            .send(Request.get("/v1/path?a=host:c2&b=host:c3"))
            .as(Answer.Chain.class)
            .links()
            .getFirst();
    assertThat(link.kind() + link.sender()).isEmpty();
    assertThat(link.received()).isBetween(upgrade, Instant.now());
    return link;
  }

  private static PortBlock awaitPorts() throws InterruptedException {
    for (int second = 0; second < 600; second++) {
      Optional<PortBlock> ports = PortBlock.claimAt(BASE_PORT);
      if (ports.isPresent()) {
        return ports.get();
      }
      Thread.sleep(1_000);
    }
    throw new IllegalStateException("The ports from " + BASE_PORT + " stay in use");
  }

  private static void install(Path dir) {
    try {
      String settings = Files.readString(files.resolve("cluster/node-0/node.conf"));
      var nodes = new ArrayList<Map<String, Object>>();
      for (int id = 0; id < NODES; id++) {
        Path node = dir.resolve("node-" + id);
        Command.run(List.of("cp", "-r", files + "/cluster/node-" + id, node.toString()))
            .requireSuccess();
        Files.writeString(node.resolve("node.conf"), settings.replace("\nid = 0", "\nid = " + id));
        String url = "http://127.0.0.1:" + (BASE_PORT + id);
        nodes.add(Map.of("id", id, "url", url, "pid", 0, "data", node + "/data"));
      }
      Json.MAPPER.writeValue(
          dir.resolve("cluster.json").toFile(),
          Map.of("token", Files.readString(files.resolve("token")), "nodes", nodes));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void replay(LocalCluster cluster, String section, Set<String> mayDiffer) {
    assertThat(recorded.get(section)).isNotEmpty();
    for (JsonNode exchange : recorded.get(section)) {
      var request =
          new Request(
              exchange.get("method").asText(),
              exchange.get("target").asText(),
              Map.of(),
              ByteBuffer.wrap(exchange.get("body").asText().getBytes(UTF_8)));
      for (var header : exchange.get("headers").properties()) {
        request = request.header(header.getKey(), header.getValue().asText());
      }
      Reply reply = cluster.client().send(request);
      assertThat(reply.status())
          .as("%s: %s", request, reply)
          .isEqualTo(exchange.get("status").asInt());
      if (reply.isSuccess()) {
        assertCovers(reply.json(), exchange.get("reply"), request.toString(), mayDiffer);
      }
    }
  }

  private static void assertCovers(JsonNode now, JsonNode then, String where, Set<String> skipped) {
    if (then.isObject()) {
      for (var field : then.properties()) {
        if (!skipped.contains(field.getKey())) {
          String name = field.getKey();
          assertCovers(now.path(name), field.getValue(), where + " ." + name, skipped);
        }
      }
    } else if (where.endsWith(".members")) {
      assertThat(now).as(where).containsExactlyInAnyOrderElementsOf(then);
    } else if (then.isArray()) {
      // The audit log may have grown.
      if (!where.matches("GET /v1/audit \\.\\w+")) {
        assertThat(now.size()).as("length of " + where).isEqualTo(then.size());
      }
      for (int index = 0; index < then.size(); index++) {
        assertCovers(now.path(index), then.get(index), where + "[" + index + "]", skipped);
      }
    } else if (where.equals("GET /v1/summary .watermark")) {
      assertThat(now.asLong()).as(where).isGreaterThanOrEqualTo(then.asLong());
    } else {
      assertThat(now).as(where).isEqualTo(then);
    }
  }
}
