package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.PortBlock;
import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The steps of the operations guide, from the archive alone, with ports in place of machines. */
@Tag("long")
class ArchiveIT {
  private static final Path ARCHIVE =
      Script.PATH.resolveSibling("../dist/target/ringstream.tar.gz");

  @TempDir Path dir;
  @AutoClose final PortBlock ports = PortBlock.claim();
  private final List<Process> nodes = new ArrayList<>();

  @AfterEach
  void endNodes() throws InterruptedException {
    for (Process node : nodes) {
      node.destroyForcibly().waitFor();
    }
  }

  @Test
  void installsLoadsRestartsAndReplacesADeadNode() throws Exception {
    run("tar -xzf '" + ARCHIVE + "' && mkdir path && ln -s $PWD/ringstream/bin/ringstream path/");
    assertThat(run("source ringstream/share/completion.bash; complete -p ringstream"))
        .contains("_complete_ringstream");
    run("ringstream init --dir keys --set memory=1g %s %s %s".formatted(host(0), host(1), host(2)));
    start(0);
    Await.until(
        "advice for a founder that is alone",
        () -> Command.run(bash("ringstream status")).output(),
        said -> said.contains("start all the nodes in its members setting"));
    start(1);
    start(2);
    awaitHealthy();
    assertThat(Files.readString(Path.of("/proc/" + nodes.getFirst().pid() + "/maps")))
        .as("a node starts from the archive's cache of classes and profiles")
        .containsPattern("ringstream/lib/node-\\w+\\.aot");
    run("echo '{\"src\":\"a\",\"dst\":\"b\"}' >first.json && ringstream send first.json");

    nodes.get(2).destroy();
    nodes.get(2).waitFor();
    start(2);
    Await.until(
        "the guide's sign that a restart is over",
        () -> Command.run(bash("ringstream status --url https://" + host(2))),
        status -> status.exitCode() == 0);

    nodes.get(1).destroyForcibly().waitFor();
    run("ringstream init --dir keys --add " + host(3));
    start(3);
    assertThat(run("ringstream nodes add 3 --timeout 2m"))
        .containsPattern(host(3) + "\\S* +working ");
    run("ringstream nodes replace 1 3 --timeout 2m");
    awaitHealthy();

    run("ringstream connected a b");
    assertThat(run("ringstream backup --to backups/first")).contains("1 link");
  }

  private void start(int id) throws IOException {
    nodes.add(
        new ProcessBuilder(bash("exec ringstream node --config keys/node-" + id + "/node.conf"))
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("node-" + id + ".log").toFile())
            .start());
  }

  private void awaitHealthy() {
    Await.until(
        "a whole cluster", () -> Command.run(bash("ringstream status")), it -> it.exitCode() == 0);
  }

  private String host(int id) {
    return "127.0.0.1:" + (ports.first() + 2 * id);
  }

  private String run(String line) {
    Command command = Command.run(bash(line));
    command.requireSuccess();
    return command.output();
  }

  private List<String> bash(String line) {
    String desk =
        """
        cd '%s'; unset RINGSTREAM_LIB; PATH=$PWD/path:$PATH
        export RINGSTREAM_URL=https://%s,https://%s RINGSTREAM_CA=$PWD/keys/ca.pem
        export RINGSTREAM_TOKEN=$(cat keys/admin-token 2>/dev/null)
        """;
    return List.of("bash", "-c", desk.formatted(dir, host(0), host(2)) + line);
  }
}
