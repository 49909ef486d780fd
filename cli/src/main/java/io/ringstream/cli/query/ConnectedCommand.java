package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream connected}. */
@Command(name = "connected", description = "Say whether a chain of links joins two entities.")
public final class ConnectedCommand extends Question {
  @Parameters(index = "0", paramLabel = "A", description = "An entity, such as host:10.1.2.3.")
  private String a;

  @Parameters(index = "1", paramLabel = "B", description = "Another.")
  private String b;

  @Option(
      names = "--when",
      description =
          "Also give the earliest time by which links join them, and the link that did. It exits with 3 if it cannot tell.")
  private boolean when;

  @Override
  int ask(Ringstream cluster) {
    if (when) {
      return askWhen(cluster);
    }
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

  private int askWhen(Ringstream cluster) {
    Answer.When answer = cluster.connectedSince(a, b);
    Link link = answer.link();
    show(
        answer,
        terminal -> {
          if (link != null) {
            terminal.print("Connected since " + Formatting.time(link.time()) + ", by this link:");
            terminal.print("    " + LinksCommand.line(link));
          } else if (!answer.connected()) {
            printApart(cluster, answer, answer.unknown(), terminal);
          } else {
            terminal.print(
                answer.complete()
                    ? "Connected."
                    : "Connected, but the search could NOT tell since when. Ask in a narrower view.");
          }
        });
    return answer.complete() ? Exit.yesIf(answer.connected()) : Exit.UNAVAILABLE;
  }
}
