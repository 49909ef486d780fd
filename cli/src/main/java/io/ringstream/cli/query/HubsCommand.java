package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ringstream hubs}. */
@Command(
    name = "hubs",
    description = {
      "List the entities with most distinct neighbours.",
      "These are the ones to think of muting. The counts may be estimates, and then say so."
    })
public final class HubsCommand extends LinkQuestion {
  @Option(names = "--limit", paramLabel = "N", description = "Up to 100. Default: 20.")
  private int limit = 20;

  @Override
  int ask(Ringstream cluster) {
    Answer.Hubs hubs = queries(cluster).hubs(limit);
    show(hubs, terminal -> list(hubs, terminal));
    return Exit.OK;
  }

  private static void list(Answer.Hubs hubs, Terminal terminal) {
    String about = hubs.approximate() ? "~" : "";
    terminal.note("%15s  %15s".formatted("neighbours", "links"));
    for (Answer.Hub hub : hubs.hubs()) {
      terminal.print(
          "%15s  %15s  %s"
              .formatted(
                  about + Formatting.number(hub.neighbors()),
                  about + Formatting.number(hub.links()),
                  hub.entity()));
    }
    terminal.note(
        (hubs.approximate() ? "Estimated from " : "Counted in ")
            + Formatting.count(hubs.sampledLinks(), "link")
            + ".");
  }
}
