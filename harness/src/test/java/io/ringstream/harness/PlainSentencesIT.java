package io.ringstream.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.cluster.Command;
import io.ringstream.harness.cluster.PortBlock;
import io.ringstream.harness.http.Await;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever keeps a node from starting gets one sentence that says what to do. */
class PlainSentencesIT {
  @TempDir Path dir;
  @AutoClose final PortBlock ports = PortBlock.claim();

  @Test
  void takenPortStopsALocalClusterBeforeAnyNodeStarts() throws IOException {
    int port = ports.first() + 4;
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertSentence(
          Script.run("local", "start", "--dir", dir, "--base-port", ports.first()),
          "Port " + port + " is taken");
    }
    assertThat(dir.resolve("cluster.json")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eitherTakenPortStopsANode(int offset) throws IOException {
    int port = ports.first() + offset;
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertSentence(Script.run("node", "--config", config("")), Integer.toString(port));
    }
  }

  @Test
  void unknownSetting() throws IOException {
    assertSentence(
        Script.run("node", "--config", config("colour = red")), "There is no setting \"colour\"");
  }

  @Test
  void tooLittleMemory() {
    assertSentence(Script.run("local", "start", "--dir", dir, "--memory", "512m"), "at least 1g");
  }

  @Test
  void noJdk25() throws IOException {
    // The java on the PATH, which is also the one at JAVA_HOME, is an old one.
    Path java = Files.createFile(Files.createDirectory(dir.resolve("bin")).resolve("java"));
    assertThat(java.toFile().setExecutable(true)).isTrue();
    Files.writeString(dir.resolve("release"), "JAVA_VERSION=\"17.0.2\"\n");
    assertSentence(
        Script.shell(
            "JAVA_HOME='%1$s' PATH='%1$s/bin':$PATH RINGSTREAM_JDK_SEARCH= ringstream status"
                .formatted(dir)),
        "install a JDK 25");
  }

  @Test
  void aJvmThatCannotStartDoesNotSayNotConnected() {
    assertThat(Script.shell("JAVA_TOOL_OPTIONS=-Xmx1k ringstream connected a b").exitCode())
        .isEqualTo(70);
  }

  @Test
  void aDamagedJarDoesNotSayNotConnected() throws IOException {
    Files.writeString(dir.resolve("ringstream-cli.jar"), "damaged");

    assertThat(Script.shell("RINGSTREAM_LIB='" + dir + "' ringstream connected a b").exitCode())
        .isEqualTo(70);
  }

  @Test
  void aQuestionBecomesItsJvmSoThatASignalEndsIt() throws IOException {
    String nobody = "http://127.0.0.1:" + ports.first();
    Process question = Script.start(dir.resolve("output"), "export", "a", "--url", nobody);
    try {
      Await.until(
          "the launcher to become Java",
          () -> question.info().command().orElse(""),
          command -> command.endsWith("/java"));
    } finally {
      question.destroyForcibly();
    }
  }

  private Path config(String more) throws IOException {
    String settings = "cluster = c\nid = 0\nmemory = 1g\nmembers = 0@127.0.0.1:%d:%d\n%s\n";
    return Files.writeString(
        dir.resolve("node.conf"), settings.formatted(ports.first(), ports.first() + 1, more));
  }

  private static void assertSentence(Command command, String part) {
    assertThat(command.output()).contains(part).hasLineCount(1).endsWith(".\n");
    assertThat(command.exitCode()).isEqualTo(2);
  }
}
