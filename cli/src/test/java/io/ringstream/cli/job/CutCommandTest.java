package io.ringstream.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.cli.Main;
import io.ringstream.cli.terminal.Exit;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class CutCommandTest {
  @Test
  void aDryRunCancelsNothing() {
    var errors = new StringWriter();

    int code =
        Main.commands().setErr(new PrintWriter(errors)).execute("cut", "--dry-run", "cancel", "c");

    assertThat(code).isEqualTo(Exit.INVALID);
    assertThat(errors.toString()).contains("has no dry run");
  }
}
