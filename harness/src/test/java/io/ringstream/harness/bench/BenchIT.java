package io.ringstream.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.api.Json;
import io.ringstream.harness.Clusters;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.cluster.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Keeps the benchmark runnable. It asks nothing of the figures but that they are there. */
@Tag("long")
class BenchIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  @Test
  void measuresARunThroughACutAndAKill(@TempDir Path dir) throws IOException {
    Path timeline = dir.resolve("timeline.csv");

    JsonNode figures =
        figures(
            bench(
                "--dir=target/clusters --memory=1g --rate=20k --warm-up=3 --duration=12"
                    + " --analysts=6 --cut=weekly --kill=builder --restart-after=2",
                "--timeline=" + timeline));

    assertThat(List.of("send_to_answer_p99_ms", "cpu_ns_per_link", "cut_ms", "answers_checked"))
        .allSatisfy(figure -> assertThat(figures.path(figure).asLong()).as(figure).isPositive());
    assertThat(figures.at("/cuts/0/stored_links").asLong()).isPositive();
    assertThat(figures.at("/after_loss/its_blocks").asLong()).isPositive();
    assertThat(Files.readAllLines(timeline)).hasSize(1 + 3 + 12);
  }

  @Test
  void twoGeneratorsMakeOneHistory() throws IOException {
    LocalCluster cluster = clusters.start(ClusterSpec.ofNodes(1));
    try (PortBlock ports = PortBlock.claim()) {
      String load =
          "--workload=swarm --connections=200 --zstd --history=22k --rate=11k --warm-up=1"
              + " --duration=3 --analysts=4 --urls=%s --token=%s --chief=127.0.0.1:%d"
                  .formatted(cluster.endpoint(0).url(), cluster.token(), ports.first());
      var worker = CompletableFuture.supplyAsync(() -> bench(load, "--share=1/2"));

      JsonNode figures = figures(bench(load, "--share=0/2"));

      worker.join().requireSuccess();
      assertThat(figures.path("links").asLong()).isEqualTo(44_000);
      assertThat(cluster.client().summary().links()).isEqualTo(66_000);
    }
  }

  private static Command bench(String options, String oneMore) {
    var words = new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
    words.add("-Dringstream.home=" + System.getProperty("ringstream.home"));
    words.addAll(List.of("-cp", "target/classes:target/lib/*", Bench.class.getName(), oneMore));
    words.addAll(List.of(options.split(" ")));
    return Command.run(words);
  }

  private static JsonNode figures(Command bench) throws IOException {
    assertThat(bench.exitCode()).as(bench.output()).isZero();
    return Json.MAPPER.readTree(bench.output().lines().toList().getLast());
  }
}
