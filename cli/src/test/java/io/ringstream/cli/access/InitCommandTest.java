package io.ringstream.cli.access;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class InitCommandTest {
  @TempDir Path dir;

  @Test
  void nodesAreToRestartOneAtATimeOnlyIfTheAuthorityStays() throws IOException {
    init("a.example");
    assertThat(init("--renew")).contains("one at a time").doesNotContain("together");

    Files.delete(dir.resolve("ca.pem"));
    Files.delete(dir.resolve("ca-key.pem"));
    assertThat(init("--renew")).contains("together").doesNotContain("one at a time");
  }

  @Test
  void aNewClusterIsToldToSetARetentionHold() {
    assertThat(init("a.example")).contains("ringstream hold set retention");
  }

  private String init(String argument) {
    var output = new StringWriter();
    var command = new CommandLine(new InitCommand()).setOut(new PrintWriter(output));
    assertThat(command.execute("--dir", dir.toString(), argument)).isZero();
    return output.toString();
  }
}
