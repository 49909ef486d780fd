package io.ringstream.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.cli.Main;
import io.ringstream.cli.terminal.Exit;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class TagCommandTest {
  @Test
  void aTagThatIsNamedLikeASubcommandIsNotTakenForIt() {
    var errors = new StringWriter();

    int code =
        Main.commands().setErr(new PrintWriter(errors)).execute("tag", "--entity", "a", "list");

    assertThat(code).isEqualTo(Exit.INVALID);
    assertThat(errors.toString()).contains("put -- before it");
  }
}
