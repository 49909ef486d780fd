package io.ringstream.harness.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.ringstream.api.Json;
import io.ringstream.harness.cluster.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Keeps the benchmark runnable. It asks nothing of the figures but that they are there. */
@Tag("long")
class BenchIT {
  @Test
  void measuresARunThroughACutAndAKill(@TempDir Path dir) throws IOException {
    Path timeline = dir.resolve("timeline.csv");
    var words = new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
    words.add("-Dringstream.home=" + System.getProperty("ringstream.home"));
    words.addAll(List.of("-cp", "target/classes:target/lib/*", Bench.class.getName()));
    words.addAll(List.of("--dir", "target/clusters", "--timeline", timeline.toString()));
    words.addAll(List.of("--memory=1g", "--rate=20k", "--warm-up=3", "--duration=12"));
    words.addAll(List.of("--analysts=6", "--cut=weekly", "--kill=head", "--restart-after=2"));

    Command bench = Command.run(words);

    assertThat(bench.exitCode()).as(bench.output()).isZero();
    JsonNode figures = Json.MAPPER.readTree(bench.output().lines().toList().getLast());
    assertThat(List.of("send_to_answer_p99_ms", "cpu_ns_per_link", "cut_ms", "answers_checked"))
        .allSatisfy(figure -> assertThat(figures.path(figure).asLong()).as(figure).isPositive());
    assertThat(figures.at("/cuts/0/stored_links").asLong()).isPositive();
    assertThat(figures.at("/after_loss/its_blocks").asLong()).isPositive();
    assertThat(Files.readAllLines(timeline)).hasSize(1 + 3 + 12);
  }
}
