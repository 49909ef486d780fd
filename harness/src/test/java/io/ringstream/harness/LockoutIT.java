package io.ringstream.harness;

import static io.ringstream.harness.http.Client.STATUS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Secrets;
import io.ringstream.api.Status;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Endpoint;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import io.ringstream.platform.config.ConfigFile;
import io.ringstream.platform.config.ConfigKey;
import io.ringstream.platform.config.FoundingPermit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Tokens while nodes are away, and the way back in for an operator who has lost them all. */
@Tag("long")
class LockoutIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final Request TOKENS = Request.get("/v1/tokens");

  @Test
  void aNodeThatIsCutOffStopsTrustingItsTokensButStillTellsItsStatus() {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(3));
    cluster.pause(1);
    cluster.pause(2);
    Endpoint alone = cluster.endpoint(0);

    // It can refuse this by itself, but only for a caller whom it has let in.
    Request nonsense = Request.get("/v1/summary").with("nonsense", 1);
    Await.until("the lease to end", () -> alone.send(nonsense), reply -> reply.status() == 503);
    assertThat(alone.send(STATUS).as(Status.class).whole()).isFalse();
    assertThat(alone.bearing(Secrets.generate()).send(STATUS).status()).isEqualTo(503);

    cluster.resume(1);
    cluster.resume(2);
    Await.until("a new lease", () -> alone.send(nonsense), reply -> reply.status() == 422);
  }

  @Test
  void theFirstTokenIsNotCalledUnknownBeforeItsNodeHasOfferedIt() throws IOException {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    Path settings = cluster.dir().resolve("node-0/node.conf");
    cluster.wipe(0);
    Files.write(
        settings,
        Files.readAllLines(settings).stream().filter(it -> !it.contains("admin-token")).toList());
    new FoundingPermit(cluster.data(0)).grant(Instant.now());
    cluster.restart(0);

    Reply early =
        Await.until(
            "the controller's word",
            () -> cluster.endpoint(0).send(TOKENS),
            reply -> !reply.invitesRetry() || reply.toString().contains("no token yet"));

    assertThat(early.status()).isEqualTo(503);
  }

  @Test
  void aRemovedNodeCopiesNoLaterTokenButJudgesThemAll() throws IOException {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(3));
    int removed = cluster.add();
    String earlier = createToken(cluster, "earlier");
    for (String step : List.of("drain", "remove")) {
      Script.run("nodes", step, removed, "--dir", cluster.dir()).requireSuccess();
    }
    Await.until("its notice", () -> cluster.log(removed), log -> log.contains("has been removed"));
    Endpoint outside = cluster.endpoint(removed);

    String later = createToken(cluster, "later");
    Await.until(
        "the revocation",
        () -> cluster.endpoint(0).send(Request.delete("/v1/tokens/earlier")),
        Reply::isSuccess);

    for (boolean hasRestarted : List.of(false, true)) {
      if (hasRestarted) {
        cluster.restart(removed);
      }
      assertThat(sureStatusFor(outside.bearing(later))).isEqualTo(200);
      assertThat(sureStatusFor(outside.bearing(earlier))).isEqualTo(401);
      assertThat(metadataOf(cluster, 0)).contains(Secrets.sha256(later));
      assertThat(metadataOf(cluster, removed)).doesNotContain(Secrets.sha256(later));
    }
  }

  @Test
  void aNodeThatWasAwayAtItsRemovalLearnsOfThatAndOfNoSecret() throws IOException {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(4));
    int removed = 3;
    Path replica = cluster.data(removed).resolve("shard-3");
    Await.until("a replica", () -> Files.exists(replica), exists -> exists);
    cluster.kill(removed);
    for (String step : List.of("drain", "remove")) {
      Script.run("nodes", step, removed, "--dir", cluster.dir()).requireSuccess();
    }
    String later = createToken(cluster, "later");
    for (Request set :
        List.of(
            Request.put("/v1/holds/case", Map.of("keep", "src == 'suspect'")),
            Request.put("/v1/mutes/case", Map.of("where", "src == 'suspect'")))) {
      Await.until("a predicate", () -> cluster.endpoint(0).send(set), Reply::isSuccess);
    }

    cluster.restart(removed);

    Await.until("its notice", () -> cluster.log(removed), log -> log.contains("has been removed"));
    Await.until("its replica to go", () -> Files.exists(replica), exists -> !exists);
    assertThat(metadataOf(cluster, 0)).contains(Secrets.sha256(later), "suspect");
    assertThat(metadataOf(cluster, removed)).doesNotContain(Secrets.sha256(later), "suspect");
    assertThat(sureStatusFor(cluster.endpoint(removed))).isEqualTo(200);
    assertThat(cluster.crashed()).isEmpty();
  }

  private static String metadataOf(LocalCluster cluster, int node) throws IOException {
    return Files.readString(cluster.data(node).resolve("plan"), ISO_8859_1);
  }

  private static int sureStatusFor(Endpoint caller) {
    return Await.until("a sure reply", () -> caller.send(STATUS), reply -> !reply.invitesRetry())
        .status();
  }

  private static String createToken(LocalCluster cluster, String name) {
    String secret = Secrets.generate();
    Request create =
        Request.put(
            "/v1/tokens/" + name, Map.of("role", "viewer", "sha256", Secrets.sha256(secret)));
    Await.until("a token", () -> cluster.endpoint(0).send(create), Reply::isSuccess);
    return secret;
  }

  @Test
  void aNewHashInOneNodesSettingsReplacesTheAdminTokenForGood() throws IOException {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(3));
    String secret = Secrets.generate();
    ConfigFile.load(cluster.dir().resolve("node-2/node.conf"))
        .with(ConfigKey.ADMIN_TOKEN_SHA256, Secrets.sha256(secret))
        .write();
    cluster.restart(2);
    Await.until(
        "the new secret", () -> cluster.endpoint(0).bearing(secret).send(TOKENS), Reply::isSuccess);

    // This node's settings still name the old secret, and it forgets that it was ever replaced.
    cluster.wipe(1);
    cluster.restart(1);
    Reply old =
        Await.until(
            "a sure reply", () -> cluster.endpoint(1).send(TOKENS), reply -> !reply.invitesRetry());
    assertThat(old.status()).isEqualTo(401);
    assertThat(cluster.endpoint(1).bearing(secret).send(TOKENS).status()).isNotEqualTo(401);
  }
}
