package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.cli.local.Manifest;
import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.Io;
import io.ringstream.harness.cluster.PortBlock;
import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @TempDir Path home;

  @Test
  void followsAnIntrusionFromItsAlertsSplitsAGroupAndLeavesNothingBehind() throws Exception {
    Path dir = home.resolve("demo");
    Path output = home.resolve("output");
    try (var ports = PortBlock.claim()) {
      Process demo = Script.start(output, "demo", "--dir", dir, "--base-port", ports.first());
      List<Manifest.Node> nodes;
      try {
        Await.until(
            "the tour", () -> read(output), text -> text.contains("Ctrl-C") || !demo.isAlive());
        assertThat(demo.isAlive()).as(read(output)).isTrue();
        nodes = Manifest.read(dir).nodes();
      } finally {
        demo.destroy();
        demo.waitFor();
      }
      assertThat(nodes).noneMatch(node -> Script.runs(node.pid()));
    }
    assertThat(dir).doesNotExist();
    assertThat(read(output))
        .containsSubsequence(
            "threat-feed: domain:update-check.example was seen",
            "Not connected.",
            "crown-jewels: domain:update-check.example is connected to host:10.1.0.9",
            "host:10.2.0.4",
            "account:svc-backup@depot",
            "host:10.5.0.5",
            "tcp/3389",
            "$ ringstream changes --view lateral --min-size 3",
            "account:svc-backup@depot -> host:10.2.0.4",
            "members. In the view lateral",
            "38 links matched",
            "links dropped",
            "7 of them by a hold")
        .containsPattern("console is at http://127.0.0.1:\\d+/#ticket=\\w")
        .doesNotContain("Exception");
    var step = Pattern.compile("\\|\\s+(?:->|<-)\\s+(\\S+Z)\\s").matcher(read(output));
    assertThat(step.results().map(match -> match.group(1)).skip(1))
        .as("the times of the path's steps after the beacon")
        .hasSize(3)
        .isSorted();
    List<String> groups = groupsNamedIn(read(output));
    assertThat(groups).hasSize(4);
    assertThat(groups.get(0)).isEqualTo(groups.get(1));
    assertThat(groups.get(2)).isNotEqualTo(groups.get(3));
  }

  @Test
  void neverTakesOverAFolderThatIsInUse() throws IOException {
    Path precious = Files.createFile(home.resolve("precious"));
    Command demo = Script.run("demo", "--dir", home, "--exit");
    assertThat(demo.exitCode()).as(demo.output()).isEqualTo(2);
    assertThat(precious).exists();
  }

  private static List<String> groupsNamedIn(String output) {
    var mention = Pattern.compile("is in group (\\S+),");
    return mention.matcher(output).results().map(match -> match.group(1)).toList();
  }

  private static String read(Path file) {
    return Io.get(() -> Files.readString(file));
  }
}
