package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ringstream.api.Json;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.Io;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Endpoint;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A sender whose records are not saved must show it: in its exit code, or in the metrics. */
@Tag("long")
class SendOutcomesIT {
  @RegisterExtension static final Clusters clusters = new Clusters();
  private static LocalCluster cluster;

  @TempDir Path dir;

  @BeforeAll
  static void startCluster() {
    cluster = clusters.start(ClusterSpec.ofNodes(1));
  }

  @BeforeEach
  void writeLogs() throws IOException {
    write(
        "windows/events.json",
        """
        {"@timestamp":"2026-03-01T10:00:00Z","EventID":4624,"TargetUserName":"ann"}
        """);
    write(
        "conn.log",
        "#path\tconn\n#fields\tts\tid.orig_h\tid.resp_h\n1767225600\t10.0.0.1\t10.0.0.2\n");
    write("quiet/stats.log", "#path\tstats\n#fields\tts\tpeer\n1767225600\tworker-1\n");
    write("quiet/loaded_scripts.log", "#path\tloaded_scripts\n#fields\tname\nlocal.zeek\n");
    write("quiet/capture_loss.log", "{\"ts\":1767225600,\"gaps\":0}\n");
    write("quiet/notes/README", "Logs, of a sort\n");
  }

  @Test
  void anInputWithoutALinkFailsUnlessThatIsAllowed() {
    for (String input : List.of("windows/events.json", "windows", "quiet/stats.log")) {
      assertThat(endingWith(2, "send " + input))
          .contains("No link has come from " + input, "other kind: 1", "--allow-no-links");
    }
    endingWith(0, "send --allow-no-links <windows/events.json");
  }

  @Test
  void aGoodFileHidesNoOtherAndIsStillSaved() {
    assertThat(endingWith(2, "send windows/events.json conn.log"))
        .contains(
            "Saved 1 link", "No link has come from windows/events.json", "do not send those again");
    assertThat(endingWith(2, "send --format zeek --allow-no-links windows conn.log"))
        .contains("Saved 1 link", "unreadable: 1");
  }

  @Test
  void zeeksLogsOfOtherKindsAreNoFailure() {
    assertThat(endingWith(0, "send quiet")).contains("Saved 0 links", "Skipped 3 records");
    assertThat(endingWith(0, "send quiet/*.log conn.log")).contains("Saved 1 link");
  }

  @Test
  void aFolderFailsIfAllOfItIsLeftOut() {
    assertThat(endingWith(2, "send quiet/notes")).contains("Nothing was sent");
  }

  @Test
  void aFollowerWarnsWhileItRuns() throws IOException, InterruptedException {
    Path output = dir.resolve("output");
    Process follower =
        Script.start(
            output,
            "send",
            "--dir=" + cluster.dir(),
            "--state=" + dir.resolve("state"),
            "--follow",
            dir.resolve("windows/events.json"));
    try {
      Await.until(
          "a warning",
          () -> Io.get(() -> Files.readString(output)),
          said -> said.contains("WARNING: No link has come"));
    } finally {
      follower.destroy();
    }
    assertThat(follower.waitFor()).isNotZero();
  }

  @Test
  void batchesAreCountedByTokenAndOutcome() {
    Endpoint node = cluster.endpoint(0);
    Request good = Request.links("{\"src\":\"m1\",\"dst\":\"m2\"}\n");
    Endpoint sensor =
        node.bearing(endingWith(0, "token create ids --role sensor 2>/dev/null").strip());
    sensor.send(good);
    sensor.send(Request.links("{}\n"));
    node.bearing(endingWith(0, "token create desk --role viewer 2>/dev/null").strip()).send(good);
    node.bearing("${RINGSTREAM_TOKEN}").send(good);
    node.bearing(null).send(Request.get("/v1/summary"));

    assertThat(node.send(Request.get("/metrics")).body().lines())
        .filteredOn(line -> line.startsWith("ringstream_batches_total") && !line.contains("admin"))
        .containsExactlyInAnyOrder(
            "ringstream_batches_total{outcome=\"saved\",token=\"ids\"} 1.0",
            "ringstream_batches_total{outcome=\"invalid_link\",token=\"ids\"} 1.0",
            "ringstream_batches_total{outcome=\"forbidden\",token=\"desk\"} 1.0",
            "ringstream_batches_total{outcome=\"unauthenticated\",token=\"(unknown)\"} 1.0");
  }

  @Test
  void anExportedTreeLoadsAgainAsTheSameLinks() throws IOException {
    var lines = new ArrayList<String>();
    for (String name :
        List.of(
            "=1+1",
            "'a",
            "-",
            "NULL",
            "#N/A",
            "Total",
            "a,\"b\";=c",
            " padded ",
            "x\u202Ey",
            "‹U+202E›",
            "src",
            "\\N")) {
      lines.add(
          Json.MAPPER.writeValueAsString(
              Map.of(
                  "src",
                  name,
                  "dst",
                  "root",
                  "time",
                  1767225600123L,
                  "kind",
                  "tcp/22",
                  "sensor",
                  "@tap",
                  "tags",
                  List.of("a;b", "+c"))));
    }
    write("original", String.join("\n", lines));
    endingWith(0, "send original");
    List<JsonNode> once = linksOfRoot();
    assertThat(once).hasSameSizeAs(lines);

    var expected = new ArrayList<>(once);
    for (String format : List.of("csv", "ndjson")) {
      endingWith(0, "export root --tree --format " + format + " >tree");
      endingWith(0, "send tree");
      expected.addAll(once);
      assertThat(linksOfRoot()).as(format).containsExactlyInAnyOrderElementsOf(expected);
    }
    endingWith(0, "export root --tree --format graphml >tree");
    assertThat(endingWith(2, "send tree")).contains("Saved 0 links");
  }

  private static List<JsonNode> linksOfRoot() throws IOException {
    String page = cluster.endpoint(0).send(Request.get("/v1/links").with("entity", "root")).body();
    var links = new ArrayList<JsonNode>();
    for (JsonNode link : Json.MAPPER.readTree(page).get("links")) {
      links.add(((ObjectNode) link).retain("src", "dst", "time", "kind", "sensor", "tags"));
    }
    return links;
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(dir.resolve(name).getParent());
    Files.writeString(dir.resolve(name), text);
  }

  private String endingWith(int exitCode, String words) {
    Command command =
        Script.shell("cd '%s' && ringstream %s --dir '%s'".formatted(dir, words, cluster.dir()));
    assertThat(command.exitCode()).as(command.output()).isEqualTo(exitCode);
    return command.output();
  }
}
