package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.client.Ringstream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code ringstream connected}. */
@Command(name = "connected", description = "Say whether a chain of links joins two entities.")
public final class ConnectedCommand extends Question {
  @Parameters(index = "0", paramLabel = "A", description = "An entity, such as host:10.1.2.3.")
  private String a;

  @Parameters(index = "1", paramLabel = "B", description = "Another.")
  private String b;

  @Override
  int ask(Ringstream cluster) {
    Answer.Connected answer = cluster.connected(a, b);
    show(
        answer,
        terminal -> {
          if (answer.connected()) {
            terminal.print("Connected.");
          } else {
            printApart(cluster, answer, answer.unknown(), terminal);
          }
        });
    return Exit.yesIf(answer.connected());
  }
}
