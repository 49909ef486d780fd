package io.ringstream.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Job;
import io.ringstream.api.Refusal;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class JobCommandTest {
  @Test
  void anOrderThatIsInDoubtNamesItsId() {
    var command = new MuteCommand();
    var said = new StringWriter();
    new CommandLine(command).setErr(new PrintWriter(said)).parseArgs("--entity", "host:a");
    var ids = new ArrayList<String>();

    assertThatThrownBy(
            () ->
                command.place(
                    null,
                    Job.Kind.MUTE,
                    (id, _) -> {
                      ids.add(id);
                      throw Refusal.unavailable("no reply").withDoubt(true);
                    }))
        .isInstanceOf(Refusal.class);

    assertThat(said.toString()).contains("--id " + ids.getFirst());
  }
}
