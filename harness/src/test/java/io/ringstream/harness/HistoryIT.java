package io.ringstream.harness;

import static io.ringstream.harness.Handmade.line;
import static io.ringstream.harness.workload.Workload.day;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Folders;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Jobs that have left the metadata, and are only in the nodes' histories. */
@Tag("long")
class HistoryIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final NameHunt DOOMED = new NameHunt("doomed-name");
  private static final String UNTAGGED = "!('keep' in tags)";

  @Test
  void anOldDiskAndAnEmptyOneLearnOfRetiredJobsFromTheirPeers() throws IOException {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(3));
    Client client = cluster.client();
    client.save(line("evidence", "a", day(1), "case") + line("doomed-name", "b", day(1), "tap"));
    // This cut closes the segments, so that the old disk's links need no log to come back.
    client.jobCut("nothing", "false");
    client.awaitCut("nothing", Job::purged);
    Path old = cluster.data(2).resolveSibling("old");
    cluster.kill(2);
    for (Path file : Folders.files(cluster.data(2)).keySet()) {
      Path copy = old.resolve(cluster.data(2).relativize(file));
      Files.createDirectories(copy.getParent());
      Files.copy(file, copy);
    }
    cluster.restart(2);

    client.send(
        Request.put("/v1/taggings/case", Map.of("tag", "keep", "where", "sensor == 'case'")));
    client.jobCut("week-1", UNTAGGED);
    Job cut = client.awaitCut("week-1", Job::purged);
    client.jobCut("week-2", "false");
    for (int node = 0; node < 3; node++) {
      Path plan = cluster.data(node).resolve("plan");
      Await.until("the cut to leave the plan", () -> text(plan), text -> !text.contains("week-1"));
    }
    cluster.kill(2);
    Folders.delete(cluster.data(2));
    Files.move(old, cluster.data(2));
    assertThat(DOOMED.filesUnder(cluster.data(2))).isNotEmpty();
    cluster.restart(2);
    client.awaitHealthy();
    cluster.kill(1);
    cluster.wipe(1);
    cluster.restart(1);
    client.awaitHealthy();

    assertThat(DOOMED.filesUnder(cluster.dir())).isEmpty();
    cluster.kill(0);
    for (int node = 1; node < 3; node++) {
      var one = new Client(List.of(cluster.endpoint(node)));
      assertThat(one.cut("week-1")).isEqualTo(cut);
      assertThat(one.jobCut("week-1", UNTAGGED)).isEqualTo(cut);
      assertThat(one.send(Request.put("/v1/cuts/week-1", Map.of("drop", "true"))).status())
          .isEqualTo(409);
      assertThat(one.cuts()).extracting(Job::id).containsExactly("nothing", "week-1", "week-2");
      assertThat(one.send(Request.get("/v1/audit")).body()).contains("\"number\":1,", UNTAGGED);
    }
    client.jobCut("week-3", UNTAGGED);
    assertThat(client.awaitCut("week-3", Client::hasEnded).dropped()).isZero();
    assertThat(client.summary().links()).isOne();
  }

  @Test
  void costlyTaggingsStopCountingOnceTheyAreWrittenIntoTheLinks() {
    Client client = clusters.start(ClusterSpec.ofNodes(1)).client();
    client.save(line("a", "b"));

    // Fewer than eleven of these may be applied at every read together.
    for (int number = 0; number < 12; number++) {
      Map<String, String> body = Map.of("tag", "t" + number, "where", "!src.matches('.{100}')");
      Request tagging = Request.put("/v1/taggings/t" + number, body);
      Await.until("room for the tagging", () -> client.send(tagging), Reply::isSuccess);
    }

    Request path = Request.get("/v1/path").with("a", "a").with("b", "b");
    Await.until(
        "all tags", () -> client.send(path).json().at("/links/0/tags"), tags -> tags.size() == 12);
  }

  @Test
  void aTreesCursorExpiresOnceTheTaggingsAfterItHaveLeftTheMetadata() {
    Client client = clusters.start(ClusterSpec.ofNodes(1)).client();
    client.save(line("a", "b") + line("b", "c") + line("c", "d"));
    Request tree = Request.get("/v1/tree").with("entity", "a").with("limit", 1);
    Request second = tree.with("cursor", client.send(tree).json().get("next").asText());

    for (int number = 0; number < 8; number++) {
      String names =
          IntStream.range(0, 1_000).mapToObj("'%024d'"::formatted).collect(Collectors.joining(","));
      Map<String, String> body = Map.of("tag", "t", "where", "src in [" + names + "]");
      Request tagging = Request.put("/v1/taggings/t" + number, body);
      Await.until("room for the tagging", () -> client.send(tagging), Reply::isSuccess);
    }

    Await.until("409", () -> client.send(second).toString(), text -> text.startsWith("409"));
  }

  private static String text(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
