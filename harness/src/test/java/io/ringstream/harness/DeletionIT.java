package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.Handmade.lines;
import static io.ringstream.harness.workload.Workload.day;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Order;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.workload.Dice;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class DeletionIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  /** No predicate may name it, since predicates are kept for good. */
  private static final NameHunt DOOMED = new NameHunt("doomed-name");

  private static final NameHunt SPARED = new NameHunt("spared-name");

  @Test
  void oncePurgedNoFileOfAnyNodeHoldsADroppedName() {
    LocalCluster cluster = clusters.start(Ring.withTinyStages(3));
    Client client = cluster.client();
    for (int batch = 0; batch < 20; batch++) {
      client.save(doomed(batch, 4_000) + line("spared-name", "host:" + batch, day(30), "tap"));
    }
    client.save(doomed(20, 1));
    Await.until("a seal", client::status, status -> Ring.sealedStages(status) > 0);
    for (int node = 0; node < 3; node++) {
      assertThat(DOOMED.filesUnder(cluster.data(node))).as("before the cut").isNotEmpty();
    }
    long bytesBefore = cluster.diskBytes("");

    client.orderCut("old", "time < timestamp('" + day(7) + "')");
    Order cut = client.awaitCut("old", Order::purged);

    assertThat(DOOMED.filesUnder(cluster.dir())).as("once purged").isEmpty();
    assertThat(SPARED.filesUnder(cluster.dir())).isNotEmpty();
    assertThat(cut.dropped()).isEqualTo(80_001);
    assertThat(cluster.diskBytes("")).isLessThan(bytesBefore / 2);

    cluster.killAll();
    cluster.startAll();

    assertThat(client.summary().links()).isEqualTo(20);
    assertThat(client.group("spared-name").size()).isEqualTo(21);
    assertThat(DOOMED.filesUnder(cluster.dir())).as("after a restart").isEmpty();
  }

  @Test
  void segmentsThatACutCannotTouchAreNotRewritten() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    Client client = cluster.client();
    // Enough that it is no tiny segment, which might be merged with others for its own sake.
    client.save(lines(20_000, i -> line("spared-name", noise(i), day(30), "tap")));
    // A purge leaves all earlier links in closed segments.
    client.save(doomed(0, 1));
    purgeOldLinks(client, "first");
    List<String> before = segmentsHolding(SPARED, cluster);
    assertThat(before).isNotEmpty();

    client.save(doomed(1, 3_000));
    purgeOldLinks(client, "second");

    assertThat(DOOMED.filesUnder(cluster.dir())).isEmpty();
    assertThat(segmentsHolding(SPARED, cluster)).isEqualTo(before);
  }

  private static void purgeOldLinks(Client client, String id) {
    client.orderCut(id, "time < timestamp('" + day(7) + "')");
    client.awaitCut(id, Order::purged);
  }

  /** Each as its name, its place on the disk and the time it was written. */
  private static List<String> segmentsHolding(NameHunt name, LocalCluster cluster) {
    List<Path> holders = name.filesUnder(cluster.dir());
    return cluster.files(".segment").entrySet().stream()
        .filter(file -> holders.contains(file.getKey()))
        .map(f -> f.getKey() + " " + f.getValue().fileKey() + " " + f.getValue().lastModifiedTime())
        .toList();
  }

  private static String noise(int seed) {
    return lines(16, i -> Long.toHexString(Dice.mix(16L * seed + i)));
  }

  private static String doomed(int batch, int links) {
    return lines(
        links,
        i -> line("doomed-name", "doomed-name-" + Dice.mix(batch * 10_000L + i), day(1), "tap"));
  }
}
