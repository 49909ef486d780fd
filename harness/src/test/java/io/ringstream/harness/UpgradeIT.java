package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Answer;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Opens what release 0.1 wrote for {@code src/test/fixtures/record.py}. */
class UpgradeIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @TempDir static Path files;
  private static RecordedRelease release;

  @BeforeAll
  static void unpack() throws IOException {
    release = RecordedRelease.unpack("0.1", 11_000, files);
  }

  @Test
  void theDataFoldersOpenWithTheSameAnswersAndGoOnWorking() throws Exception {
    Instant upgrade = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    LocalCluster cluster = release.open(clusters);

    release.replay(cluster, "cluster", Set.of());
    release.replay(cluster, "graph", Set.of("watermark"));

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
        .isEqualTo(release.recorded().at("/graph/0/reply/links").asLong() + 1 - 20);
  }

  @Test
  void theBackupRestoresWithTheSameAnswers() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    Instant restore = Instant.now().truncatedTo(ChronoUnit.SECONDS);

    release.restoreInto(cluster);

    // Every cluster has its own key, from which the ids of groups are derived.
    release.replay(cluster, "graph", Set.of("watermark", "group"));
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
}
