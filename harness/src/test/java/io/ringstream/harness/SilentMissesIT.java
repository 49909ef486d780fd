package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A command that protects, watches or finds nothing says so. */
class SilentMissesIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final String SHOWN = "domain:‹U+202E›gnp.example";

  @Test
  @ExpectedToFail(
      value = "Only the command warns of a mistyped name",
      withExceptions = KnownBug.class)
  void aCutDropsNothingWhileAHoldsNameMatchesNoLink() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    cluster.client().save(line("host:10.1.2.3", "domain:bad.example"));
    run(cluster, "hold", "set", "bare", "--where", "src == '10.1.2.3'").requireSuccess();

    run(cluster, "cut", "--where", "true", "--yes");

    long links = cluster.client().summary().links();
    KnownBug.showsIn(() -> assertThat(links).isOne());
  }

  @Test
  void aNameOrTagThatMatchesNothingIsNotTakenInSilence() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    cluster.client().save(line("host:10.1.2.3", "domain:\u202egnp.example"));

    Command hold = run(cluster, "hold", "set", "shown", "--where", "dst == '" + SHOWN + "'");
    assertThat(hold.exitCode()).isEqualTo(2);
    assertThat(hold.output()).contains("hidden character");
    assertThat(
            run(cluster, "hold", "set", "right", "--where", "dst == 'domain:\\u202Egnp.example'")
                .output())
        .doesNotContain("no stored link");
    assertThat(run(cluster, "hold", "set", "bare", "--where", "src == '10.1.2.3'").output())
        .contains("no stored link");
    assertThat(
            run(
                    cluster,
                    "policy",
                    "schedule",
                    "old",
                    "--every",
                    "7d",
                    "--older-than",
                    "30d",
                    "--except-tag",
                    "later")
                .output())
        .contains("no stored link");
    assertThat(run(cluster, "search", "10.1.2.*").output()).contains("wildcard");

    assertThat(
            run(
                    cluster,
                    "watch",
                    "add",
                    "w",
                    "--name",
                    SHOWN,
                    "--to",
                    "host:10.1.2.3",
                    "--to",
                    "domain:Bad.Example")
                .output())
        .contains("No log gives a name like domain:Bad.Example");
    Await.until(
        "the alert",
        () -> cluster.client().send(Request.get("/v1/alerts")).json().get("alerts").size(),
        alerts -> alerts == 1);
  }

  @Test
  void aQuestionRefusesANameAsItIsShownButNoNameThatLooksLikeANetwork() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    cluster.client().save(line("host:10.0.0.1/172.16.2.7", "domain:\u202egnp.example"));

    for (String beginning : List.of("10.0.0.1/172", "10.0.0.1/172.16.2.7")) {
      assertThat(run(cluster, "search", beginning).output()).contains("host:10.0.0.1/172.16.2.7");
    }
    assertThat(run(cluster, "search", "10.0.0.1/172.16.2.8").output()).contains("0 names");
    for (String network : List.of("10.0.0.1/173", "2001:db8/32")) {
      assertThat(run(cluster, "search", network).output()).contains("no network");
    }
    assertThat(run(cluster, "links", "--where", "dst == '" + SHOWN + "'").output())
        .contains("hidden character");
  }

  @Test
  void aTagThatMayBeASlipIsRefusedBeforeAnythingChanges() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    cluster
        .client()
        .save(
            """
            {"src":"x","dst":"y","tags":["a"]}
            {"src":"x","dst":"y","tags":["Doe, J"]}
            {"src":"x","dst":"y"}
            """);

    for (String slip :
        List.of(
            "cut --entity x --yes --except-tag a,b",
            "cut --entity x --yes --except-tag a --except-tag b|c",
            "hold set h --newer-than 30d --tag a,b",
            "policy schedule p --every 7d --older-than 30d --except-tag a,b",
            "policy aging p --max-links 1000 --min-age 30d --except-tag a;b",
            "mute --entity x --except-tag a,b",
            "tag a,b --entity x")) {
      Command refused = run(cluster, (Object[]) slip.split(" "));
      assertThat(refused.output()).as(slip).contains("No stored link has the tag");
      assertThat(refused.exitCode()).as(slip).isEqualTo(2);
    }
    assertThat(
            run(cluster, "cut", "--entity=x", "--yes", "--except-tag=a", "--except-tag=Doe, J")
                .output())
        .contains("1 link dropped");
    assertThat(run(cluster, "hold", "set", "h", "--newer-than=30d", "--tag=later").output())
        .contains("no stored link");
  }

  @Test
  void aScriptMaySpareATagBeforeItsFirstUse() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    cluster.client().save(line("x", "y"));

    Command cut = run(cluster, "cut", "--entity=x", "--except-tag=legal-hold", "--yes");

    assertThat(cut.output()).containsSubsequence("no stored link", "legal-hold", "1 link dropped");
    assertThat(cut.exitCode()).isZero();
  }

  @Test
  void aHoldWithAMisspelledTagIsRefusedOrSparesTheLinksThatWereMeant() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    cluster.client().save(line("x", "y", Instant.EPOCH, "tap", "incident-7"));

    if (run(cluster, "hold", "set", "case", "--tag=incident-8").exitCode() == 0) {
      run(cluster, "cut", "--entity=x", "--yes");
    }

    assertThat(cluster.client().summary().links()).isOne();
  }

  @Test
  void aFeedWithMorePrivateAddressesThanThereMayBeNetworksIsWatched(@TempDir Path folder)
      throws IOException {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    List<String> addresses =
        IntStream.rangeClosed(0, 50_000).mapToObj(n -> "10.0." + n / 256 + "." + n % 256).toList();
    Path feed = Files.write(folder.resolve("assets.txt"), addresses);

    Command added =
        run(cluster, "watch", "add", "--file", feed, "--format=plain", "--expire-days=1");

    assertThat(added.output()).contains("50,001").doesNotContain("only without a site");
    assertThat(run(cluster, "watch", "show", "assets").output()).contains("host:10.0.0.7/32");
    assertThat(added.exitCode()).isZero();
  }

  private static Command run(LocalCluster cluster, Object... arguments) {
    return Script.run(
        Stream.of(List.of(arguments), List.of("--dir", cluster.dir()))
            .flatMap(List::stream)
            .toArray());
  }
}
