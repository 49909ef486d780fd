package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.api.Alert;
import io.ringstream.api.Code;
import io.ringstream.api.Job;
import io.ringstream.api.Json;
import io.ringstream.api.Link;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.api.View;
import io.ringstream.api.Watch;
import io.ringstream.cli.local.Manifest;
import io.ringstream.client.Ringstream;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.Io;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Hunters who share a cluster: what each owns, what an alert shows, and the log of their questions.
 */
class HuntersIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static LocalCluster cluster;
  private static Manifest manifest;
  private static Ringstream admin;

  @BeforeAll
  static void start() throws IOException {
    cluster = clusters.start(ClusterSpec.ofNodes(1).withSetting("question-log=asked"));
    manifest = Manifest.read(cluster.dir());
    admin = manifest.client(manifest.urls()).timeout(Await.LIMIT).connect();
    cluster
        .client()
        .save(
            """
        {"src":"pc","dst":"jump","kind":"logon"}
        {"src":"jump","dst":"dc","kind":"logon"}
        {"src":"pc","dst":"dc","kind":"dns"}
        """);
  }

  @AfterAll
  static void hangUp() {
    admin.close();
  }

  @Test
  void noQuestionIsAnsweredWithoutItsLine() throws IOException {
    LocalCluster logging = clusters.start(ClusterSpec.ofNodes(1).withSetting("question-log=asked"));
    Path log = logging.data(0).resolveSibling("asked");
    logging.client().summary();
    Files.move(log, log.resolveSibling("away"));

    assertThat(logging.client().sendOnce(Request.get("/v1/summary")).body())
        .contains("cannot write its question log");

    assertThat(logging.client().sendOnce(Request.get("/readyz")).status()).isEqualTo(503);

    Files.move(log.resolveSibling("away"), log);
    Await.until(
        "readiness",
        () -> logging.client().sendOnce(Request.get("/readyz")).status(),
        status -> status == 200);
    assertThat(logging.client().summary().links()).isZero();
  }

  @Test
  void aHunterChangesOnlyItsOwnWatchesWithinItsQuota() throws IOException {
    try (Ringstream ann = as("ann", Token.Role.HUNTER);
        Ringstream bob = as("bob", Token.Role.HUNTER);
        Ringstream lead = as("lead", Token.Role.ANALYST)) {
      assertThat(ann.watches().set("feed", names(1)).watch().owner()).isEqualTo("ann");
      assertRefused(Code.FORBIDDEN, () -> bob.watches().set("feed", names(2)));
      assertRefused(Code.FORBIDDEN, () -> bob.watches().set("feed", names(1).ownedBy("bob")));
      assertRefused(Code.FORBIDDEN, () -> bob.watches().set("gift", names(1).ownedBy("ann")));
      assertRefused(Code.FORBIDDEN, () -> bob.watches().remove("feed"));
      assertRefused(Code.CONFLICT, () -> ann.watches().set("more", names(50_000)));

      assertThat(lead.watches().set("feed", names(50_002)).watch().owner()).isEqualTo("ann");
      assertThat(ann.watches().set("feed", names(50_001)).watch().names()).isEqualTo(50_001);

      run("watch", "add", "feed", "--name", "host:x", "--owner", "bob");
      assertRefused(Code.FORBIDDEN, () -> ann.watches().remove("feed"));
      bob.watches().remove("feed");
      assertThat(admin.watches().list()).extracting(Watch::id).doesNotContain("feed");
    }
  }

  @Test
  void aHunterDeletesOnlyItsOwnViewsAndHasTwo() throws IOException {
    var logons = new View.Definition("kind == 'logon'", null);
    try (Ringstream cy = as("cy", Token.Role.HUNTER)) {
      cy.views().create("one", logons);
      cy.views().create("two", logons);
      assertThat(cy.views().create("two", logons).owner()).isEqualTo("cy");
      assertRefused(Code.CONFLICT, () -> cy.views().create("three", logons));

      admin.views().create("two", logons.ownedBy("user:cy"));
      assertRefused(Code.FORBIDDEN, () -> cy.views().delete("two"));
      assertRefused(Code.FORBIDDEN, () -> cy.views().create("two", logons.ownedBy("cy")));
      assertThat(cy.views().delete("one"))
          .extracting(View::id)
          .contains("two")
          .doesNotContain("one");
      admin.views().delete("two");
    }
    assertThat(admin.audit(0))
        .extracting(entry -> entry.action() + " " + entry.detail())
        .contains("view.given user:cy");
  }

  @Test
  void aHunterTagsWithinItsPrefixAndNeitherCutsNorMutes() throws IOException {
    try (Ringstream di = as("di", Token.Role.HUNTER)) {
      assertThat(run("token", "limit", "di", "--tag-prefix", "hunt/")).contains("hunt/*");
      Await.until("the limit", di::whoami, me -> "hunt/".equals(me.tagPrefix()));

      assertRefused(Code.FORBIDDEN, () -> di.tag("t", "benign", "true"));
      assertRefused(Code.FORBIDDEN, () -> di.cut("c", "true"));
      assertRefused(Code.FORBIDDEN, () -> di.mute("m", "true"));
      di.tag("t", "hunt/7", "kind == 'dns'");
      assertThat(di.taggings().await("t", _ -> {}).state()).isEqualTo(Job.State.DONE);

      admin.tag("case", "case", "true");
      assertRefused(Code.FORBIDDEN, () -> di.taggings().withdraw("case"));
    }
  }

  @Test
  void aHuntersTagMayProtectLinksAndMayNotHaveThemDeleted() throws IOException {
    try (Ringstream gil = as("gil", Token.Role.HUNTER)) {
      gil.tag("early", "noise", "src == 'nobody'");
      admin.setPolicy("noise", new Policy.Schedule("'noise' in tags && !('kept' in tags)", 86_400));
      admin.setHold("open", "'open' in tags && !('closed' in tags)");

      assertRefused(Code.FORBIDDEN, () -> gil.tag("late", "noise", "true"));
      assertRefused(Code.FORBIDDEN, () -> gil.tag("closed", "closed", "true"));
      assertThat(gil.tag("early", "noise", "src == 'nobody'").id()).isEqualTo("early");
      for (String tag : List.of("kept", "open")) {
        gil.tag(tag, tag, "true");
        assertThat(gil.taggings().await(tag, _ -> {}).state()).isEqualTo(Job.State.DONE);
      }
      admin.removePolicy("noise");
      admin.liftHold("open");
    }
  }

  @Test
  void anAlertShowsThePathInItsWatchsGraph() throws IOException {
    var watch = Watch.Definition.of(List.of("pc"), List.of("dc"));
    try (Ringstream eve = as("eve", Token.Role.HUNTER)) {
      eve.views().create("lateral", new View.Definition("kind == 'logon'", null));
      eve.watches().set("any", watch);
      eve.watches().set("jewels", watch.inView("lateral"));

      assertThat(awaitPath(eve, "any").path()).extracting(Link::kind).containsExactly("dns");
      Alert alert = awaitPath(eve, "jewels");
      assertThat(alert.path()).extracting(Link::dst).containsExactly("jump", "dc");
      assertThat(alert.console()).endsWith("/#/look?a=pc&b=dc&view=lateral");
      Await.until("the path", () -> run("alerts", "--paths"), text -> text.contains("jump -> dc"));
    }
  }

  @Test
  void theLogSaysWhoAskedWhat() throws IOException {
    try (Ringstream fay = as("fay", Token.Role.HUNTER)) {
      fay.status();
      fay.connected("pc", "dc");
      fay.lookup(List.of("pc", "jump"));
      fay.dryRun("src == 'pc'");
    }
    cluster.client().send(Request.get("/v1/backup/watches/none"));

    // A line follows its reply, so that of another connection may overtake it.
    awaitLogged("/v1/dry-runs", 200);
    List<JsonNode> lines = awaitLogged("/v1/backup/watches/none", 404);
    assertThat(lines)
        .filteredOn(
            line -> line.path("by").asText().equals("fay") && line.path("status").asInt() == 200)
        .extracting(
            line ->
                line.path("path").asText()
                    + " "
                    + line.path("asked")
                        .valueStream()
                        .map(JsonNode::toString)
                        .filter(values -> values.contains("pc"))
                        .toList())
        .containsOnly(
            "/v1/connected [[\"pc\"]]",
            "/v1/lookup [[\"pc\",\"jump\"]]",
            "/v1/dry-runs [[\"src == 'pc'\"]]");
  }

  private static List<JsonNode> awaitLogged(String path, int status) {
    Predicate<JsonNode> isWanted =
        line -> line.path("path").asText().equals(path) && line.path("status").asInt() == status;
    return Await.until(path, HuntersIT::logged, all -> all.stream().anyMatch(isWanted));
  }

  private static List<JsonNode> logged() {
    try (var files = Io.get(() -> Files.list(cluster.data(0).resolveSibling("asked")))) {
      return files.sorted().flatMap(file -> linesOf(file).stream()).toList();
    }
  }

  private static List<JsonNode> linesOf(Path file) {
    String text = Io.get(() -> Files.readString(file));
    return text.substring(0, text.lastIndexOf('\n') + 1)
        .lines()
        .map(line -> Io.get(() -> Json.MAPPER.readTree(line)))
        .toList();
  }

  private static Alert awaitPath(Ringstream client, String watch) {
    return Await.until(
            "a path",
            () ->
                client.watches().withPaths().alerts(0).alerts().stream()
                    .filter(alert -> alert.watch().equals(watch) && alert.path() != null)
                    .toList(),
            found -> !found.isEmpty())
        .getFirst();
  }

  private static Ringstream as(String name, Token.Role role) throws IOException {
    return manifest
        .client(manifest.urls())
        .token(admin.tokens().create(name, role))
        .timeout(Await.LIMIT)
        .connect();
  }

  private static Watch.Definition names(int count) {
    return Watch.Definition.of(IntStream.range(0, count).mapToObj(i -> "host:" + i).toList(), null);
  }

  private static void assertRefused(Code code, Runnable request) {
    assertThatThrownBy(request::run)
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(code));
  }

  private static String run(Object... words) {
    Command command =
        Script.run(Stream.concat(Stream.of(words), Stream.of("--dir", cluster.dir())).toArray());
    command.requireSuccess();
    return command.output();
  }
}
