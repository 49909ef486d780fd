package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Request;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cut never drops what somebody believes is protected. */
class EvidenceIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void aMisspelledTagFailsTheCutOfARequestACommandOrAPolicyUntilItIsDeclared() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    Client client = cluster.client();
    client.save(line("x", "y", Instant.EPOCH, "tap", "case-9") + line("x", "z") + line("p", "q"));

    assertThat(cut(client, "typo", "!('case9' in tags)").reason()).contains("the tag \"case9\"");
    assertThat(cut(client, "pattern", "!tags.exists(t, t.startsWith('case_'))").reason())
        .contains("starts with \"case_\"");
    assertThat(cut(client, "computed", "!tags.exists(t, t == 'case-' + sensor)").reason())
        .contains("compared with \"case-\", which no stored link has");
    assertThat(cut(client, "range", "!tags.exists(t, t >= 'case_')").reason())
        .contains("cannot be checked");
    assertThat(run(cluster, "cut --entity=x --except-tag=case9 --yes").exitCode()).isOne();
    run(cluster, "policy schedule p --every=1s --entity=x --except-tag=case9").requireSuccess();
    Await.until(
        "the policy's cut to fail",
        client::cuts,
        cuts -> cuts.stream().anyMatch(it -> it.id().startsWith("p~") && it.reason() != null));
    run(cluster, "policy remove p").requireSuccess();
    assertThat(client.summary().links()).isEqualTo(3);

    assertThat(cut(client, "untagged", "src == 'p' && !('case9' in tags)").dropped()).isOne();
    assertThat(cut(client, "right", "!('case-9' in tags)").dropped()).isOne();
    run(cluster, "hold set early --tag=case-10").requireSuccess();
    assertThat(cut(client, "held", "true").reason()).contains("the tag \"case-10\"");
    run(cluster, "hold set early --tag=case-10 --new-tag=case-10").requireSuccess();
    assertThat(cut(client, "declared", "true").dropped()).isOne();

    assertThat(run(cluster, "tag known --remove=case-10").output().lines())
        .containsExactly("case-9");
  }

  @Test
  void aRetentionHoldKeepsANewLinkOfASensorWhoseClockIsSlow() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    run(cluster, "hold set retention --newer-than=30d").requireSuccess();
    cluster.client().save(line("x", "y", Instant.EPOCH, "tap"));

    assertThat(cut(cluster.client(), "old", "time < now - duration('720h')").held()).isOne();
  }

  @Test
  void taggingNothingAndRemovingAnUnknownPolicyFail() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    cluster.client().save(line("host:a", "host:b"));
    run(cluster, "policy schedule weekly --every=7d --older-than=30d").requireSuccess();

    assertThat(run(cluster, "tag case --entity=host:typo").exitCode()).isOne();
    assertThat(run(cluster, "tag case --entity=host:a").exitCode()).isZero();
    assertThat(cluster.client().sendAsItIs(Request.delete("/v1/policies/weakly")).status())
        .isEqualTo(404);
    assertThat(run(cluster, "policy remove weakly").exitCode()).isNotZero();
    assertThat(run(cluster, "policy").output()).contains("weekly");
  }

  private static Job cut(Client client, String id, String drop) {
    client.jobCut(id, drop);
    return client.awaitCut(id, Client::hasEnded);
  }

  private static Command run(LocalCluster cluster, String line) {
    return Script.run(
        Stream.concat(Stream.of(line.split(" ")), Stream.of("--dir", cluster.dir())).toArray());
  }
}
