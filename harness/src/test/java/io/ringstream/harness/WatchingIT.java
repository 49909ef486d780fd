package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ringstream.api.Job;
import io.ringstream.api.View;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Endpoint;
import io.ringstream.harness.http.Request;
import io.ringstream.platform.metrics.Metric;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Metrics, probes, logs and alerts. It needs {@code promtool}, which comes with Prometheus. */
@Tag("long")
class WatchingIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void everyAlertFiresWhenItShouldAndNotBefore() {
    Path tests = Script.PATH.resolveSibling("../dist/monitoring/alerts.test.yml");
    Command.run(List.of("promtool", "test", "rules", tests.toString())).requireSuccess();
  }

  @Test
  void aNodeTellsOfItsWorkAndOfTroubleAndIsOtherwiseQuiet() throws IOException {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(3));
    Endpoint node = cluster.endpoint(0);
    Endpoint stranger = node.bearing(null);
    work(new Client(List.of(node)));

    String page = metrics(node);
    assertThat(page)
        .contains(Stream.of(Metric.values()).map(it -> "\n" + it.fullName()).toList())
        .contains(
            "\nringstream_links_acknowledged_total 101.0\n",
            "\nringstream_cluster_links_saved_total 101.0\n",
            "\nringstream_records_skipped_total{reason=\"unreadable\"} 1.0\n",
            "\nringstream_refusals_total{code=\"invalid_link\"} 1.0\n",
            "\nringstream_cuts{state=\"done\"} 1.0\n",
            "\nringstream_acknowledgement_seconds_count 2\n",
            "\nringstream_question_seconds_count{route=\"GET /v1/summary\"} 1\n",
            "\nringstream_ring_lag_seconds 0.0\n",
            "\njvm_memory_used_bytes{area=\"heap\"} ",
            "\njvm_gc_collection_seconds_sum{",
            "\nprocess_resident_memory_bytes ",
            "\nringstream_peer_sent_bytes_total{kind=\"raft_call\",peer=\"1\"} ");
    assertThat(sample(page, "ringstream_disk_fill_ratio"))
        .isCloseTo(fillByDf(cluster.dir()), within(0.05));
    Path file = Files.writeString(cluster.dir().resolve("metrics"), page);
    Script.shell("promtool check metrics <'" + file + "'").requireSuccess();
    assertThat(status(stranger, "/metrics")).isEqualTo(401);
    Await.until("readiness", () -> status(stranger, "/readyz"), status -> status == 200);
    var said = new ArrayList<String>();
    for (int id = 0; id < 3; id++) {
      said.addAll(quietLog(cluster, id));
    }
    assertThat(said).filteredOn(line -> line.contains("Founded")).hasSizeLessThan(2);
    assertThat(said)
        .anyMatch(line -> line.endsWith(" leads the controller"))
        .anyMatch(line -> line.endsWith("The cut one has started"))
        .anyMatch(line -> line.matches(".*The cut one took effect .* dropped 1 links"))
        .noneMatch(line -> line.contains("src =="));

    cluster.kill(2);
    awaitSample(node, "ringstream_cluster_replicas_missing 3.0");
    cluster.kill(1);
    awaitSample(node, "ringstream_controller_reachable 0.0");
    Await.until("unreadiness", () -> status(stranger, "/readyz"), status -> status == 503);
    assertThat(status(stranger, "/healthz")).isEqualTo(200);
  }

  private static double sample(String page, String name) {
    String line = page.lines().filter(it -> it.startsWith(name + " ")).findFirst().orElseThrow();
    return Double.parseDouble(line.substring(name.length()));
  }

  private static double fillByDf(Path folder) {
    String said = Script.shell("df --output=pcent '" + folder + "'").output();
    return Integer.parseInt(said.replaceAll("\\D", "")) / 100.0;
  }

  private static List<String> quietLog(LocalCluster cluster, int node) {
    List<String> lines = cluster.log(node).lines().toList();
    assertThat(lines).hasSizeLessThan(10).allMatch(line -> line.contains(" INFO "));
    return lines;
  }

  private static void work(Client client) {
    client.save(Handmade.lines(100, i -> Handmade.line("a", "b" + i)));
    client.send(Request.links("{}\n"));
    client.send(
        Request.links("{}\n" + Handmade.line("c", "d")).with("on_error", "skip").from("p", 0));
    client.jobCut("one", "src == 'c'");
    client.awaitCut("one", Job::purged);
    client.send(Request.put("/v1/views/all", Map.of("where", "src == 'a'")));
    Await.until(
        "the view",
        () -> client.send(Request.get("/v1/views/all")).as(View.class),
        view -> view.state() == View.State.READY);
    assertThat(client.send(Request.get("/v1/summary")).headers().values())
        .anyMatch(timing -> timing.matches("total;dur=\\d+, read;dur=\\d+, .*stages;dur=\\d+, .*"));
  }

  private static String metrics(Endpoint node) {
    return node.send(Request.get("/metrics")).body();
  }

  private static int status(Endpoint node, String path) {
    return node.send(Request.get(path)).status();
  }

  private static void awaitSample(Endpoint node, String sample) {
    Await.until(sample, () -> metrics(node), page -> page.contains("\n" + sample + "\n"));
  }
}
