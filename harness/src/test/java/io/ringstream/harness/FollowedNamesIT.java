package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What becomes of the names that a watch has gained, when it is set again. */
class FollowedNamesIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void anEntityAlertsOnceThoughItsPatternsGiveWayToWiderOnes() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    cluster.client().save(line("host:10.1.0.5", "domain:db.corp.example"));
    cluster.client().save(line("host:10.1.9.9", "domain:db.corp.example"));
    run(cluster, "watch add w --name 10.1.0.0/24 --to *.corp.example");
    Await.until("the first alert", () -> run(cluster, "alerts"), it -> it.contains("10.1.0.5"));

    run(cluster, "watch add w --name 10.1.0.0/16 --to *.example");

    assertThat(
            Await.until("the second", () -> run(cluster, "alerts"), it -> it.contains("10.1.9.9")))
        .containsOnlyOnce("10.1.0.5");
    run(cluster, "watch add w --name 10.1.9.0/24 --to *.example");
    assertThat(run(cluster, "watch show w")).contains("10.1.9.9").doesNotContain("10.1.0.5");
  }

  @Test
  void aRestoredWatchKeepsAFollowedNameWhenItIsSetAgain(@TempDir Path dir) {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    run(cluster, "token create zeek --role sensor --site oslo");
    run(cluster, "watch add w --name host:oslo/10.0.0.7");
    run(cluster, "token site zeek rome");
    run(cluster, "backup --to " + dir.resolve("backup"));
    LocalCluster restored = clusters.start(ClusterSpec.ofNodes(1));
    run(restored, "restore --from " + dir.resolve("backup"));
    assertThat(run(restored, "watch show w")).contains("host:rome/10.0.0.7");

    run(restored, "watch add w --name host:oslo/10.0.0.7");

    assertThat(run(restored, "watch show w")).contains("host:rome/10.0.0.7");
    run(restored, "watch add w --name host:oslo/10.0.0.8");
    assertThat(run(restored, "watch show w")).doesNotContain("10.0.0.7");
  }

  @Test
  void aWatchAlertsOnNamesThatOnlyARequestOrATitleGives() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    run(cluster, "watch add w --name host:10.0.0.7 --name PC1.Corp.Example --name CORP\\Ann");
    run(cluster, "realm set corp.one.example corp");
    run(cluster, "watch add w2 --name account:bob@corp");

    Request logons =
        Request.links("src_user,dst_host\nCORP\\Ann,PC1.Corp.Example\nCORP\\Bob,10.0.0.7\n")
            .with("format", "csv")
            .with("columns", "src=src_user,dst=dst_host")
            .with("site", "oslo")
            .with("realm", "corp.two.example");
    assertThat(cluster.client().send(logons).isSuccess()).isTrue();

    for (String name :
        List.of(
            "w: host:oslo/10.0.0.7",
            "w: host:pc1.corp.example",
            "w: account:ann@corp.two.example",
            "w2: account:bob@corp.two.example")) {
      Await.until("an alert on " + name, () -> run(cluster, "alerts"), it -> it.contains(name));
    }
  }

  @Test
  void longWatchesMatchTheirAddressesAtEverySite(@TempDir Path dir) throws IOException {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    Stream<String> addresses =
        IntStream.range(0, 1_500).mapToObj(it -> "host:10.0." + it / 256 + "." + it % 256);
    Path file = dir.resolve("names");
    Files.write(file, Stream.concat(addresses, Stream.of("account:root@10.0.0.9")).toList());
    cluster.client().save(line("host:oslo/10.0.0.7", "domain:bad.example"));
    run(cluster, "watch add seen --file " + file);
    run(cluster, "watch add joined --to domain:bad.example --file " + file);

    run(cluster, "token create zeek --role sensor --site oslo");
    cluster.client().save(line("account:root@oslo/10.0.0.9", "domain:bad.example"));

    for (String alert :
        List.of(
            "seen: host:10.0.0.7",
            "seen: account:root@10.0.0.9",
            "joined: host:oslo/10.0.0.7",
            "joined: account:root@oslo/10.0.0.9")) {
      Await.until("the alert " + alert, () -> run(cluster, "alerts"), it -> it.contains(alert));
    }
    assertThat(run(cluster, "watch show seen")).doesNotContain("oslo");
  }

  @Test
  void aHoldOnAReplacedNameIsRefusedUnlessItIsRestored(@TempDir Path dir) {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    run(cluster, "hold set early --where src=='host:10.0.0.7'");
    run(cluster, "token create zeek --role sensor --site oslo");
    assertThat(command(cluster, "hold set late --where dst=='host:10.0.0.7'").output())
        .contains("host:10.0.0.7 becomes host:oslo/10.0.0.7", "Write both names");
    run(cluster, "backup --to " + dir.resolve("backup"));

    LocalCluster restored = clusters.start(ClusterSpec.ofNodes(1));
    run(restored, "token create zeek --role sensor --site oslo");
    run(restored, "restore --from " + dir.resolve("backup"));
    assertThat(run(restored, "hold list")).contains("early").doesNotContain("late");
  }

  @Test
  void aCutSparesTheNewLinksUntilAHoldHasTheNameThatARequestGave() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    run(cluster, "hold set db --where dst=='host:10.0.0.7'");
    Request logons =
        Request.links("src_user,dst_host\nann,10.0.0.7\nbob,10.0.0.8\n")
            .with("format", "csv")
            .with("columns", "src=src_user,dst=dst_host")
            .with("site", "oslo");
    assertThat(cluster.client().send(logons).isSuccess()).isTrue();

    assertThat(run(cluster, "cut --where true --yes"))
        .contains("The hold db also keeps", "the site oslo");
    assertThat(run(cluster, "search account:")).contains("account:ann", "account:bob");
    assertThat(command(cluster, "hold set db --where dst=='host:10.0.0.7'").output())
        .contains("host:10.0.0.7 becomes host:oslo/10.0.0.7");
    run(cluster, "hold set db --where dst=='host:10.0.0.7'||dst=='host:oslo/10.0.0.7'");
    run(cluster, "cut --where true --yes");

    assertThat(run(cluster, "search account:")).contains("account:ann").doesNotContain("bob");
  }

  @Test
  void neitherARevocationNorARestoreLetsACutDropWhatAHoldMisses(@TempDir Path dir) {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    run(cluster, "hold set db --where dst=='host:10.0.0.7'");
    run(cluster, "token create zeek --role sensor --site oslo");
    cluster.client().save(line("account:ann", "host:oslo/10.0.0.7"));
    run(cluster, "backup --to " + dir.resolve("backup"));
    run(cluster, "token create later --role sensor --site rome");
    run(cluster, "token revoke zeek");
    LocalCluster restored = clusters.start(ClusterSpec.ofNodes(1));
    run(restored, "restore --from " + dir.resolve("backup"));

    for (LocalCluster each : List.of(cluster, restored)) {
      run(each, "cut --where true --yes");
      assertThat(run(each, "search account:")).contains("account:ann");
      assertThat(run(each, "hold list")).contains("The hold db also keeps");
    }
    assertThat(command(restored, "hold set db --where dst=='host:10.0.0.7'").output())
        .contains("host:10.0.0.7 becomes host:oslo/10.0.0.7");
    assertThat(run(restored, "hold set db --where dst=='host:10.0.0.7'||dst=='host:oslo/10.0.0.7'"))
        .doesNotContain("also keeps");
  }

  private static Command command(LocalCluster cluster, String words) {
    return Script.run((Object[]) (words + " --dir " + cluster.dir()).split(" "));
  }

  private static String run(LocalCluster cluster, String words) {
    Command command = command(cluster, words);
    command.requireSuccess();
    return command.output();
  }
}
