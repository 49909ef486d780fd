package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream history}. */
@Command(
    name = "history",
    description = {
      "Show how an entity's group grew, by the times of its links.",
      "Each event has its time, the group's new size, who joined, and a link that brought them."
    })
public final class HistoryCommand extends LinkQuestion {
  private static final int SHOWN_NAMES = 5;

  @Parameters(paramLabel = "ENTITY", description = "An entity, such as host:10.1.2.3.")
  private String entity;

  @Option(
      names = "--max-size",
      paramLabel = "N",
      description = "Stop before the group has more members. Up to 10,000. Default: 1,000.")
  private int maxSize = 1_000;

  @Override
  int ask(Ringstream cluster) {
    Answer.History history = queries(cluster).history(entity, maxSize);
    showPart(history, out -> print(history.events(), out));
    Terminal terminal = remote.terminal();
    history.unknown().forEach(name -> terminal.note(unknown(cluster, history, name)));
    String extent =
        history.stoppedAt() == null
            ? ". "
            : ", and NOT all: the group grew again at %s, beyond --max-size or the time for a question. "
                .formatted(Formatting.time(history.stoppedAt()));
    terminal.note(Formatting.count(history.events().size(), "event") + extent + standing(history));
    return Exit.yesIf(history.unknown().isEmpty());
  }

  private static void print(List<Answer.Event> events, Terminal out) {
    long size = 0;
    for (Answer.Event event : events) {
      List<String> shown = event.joined().stream().limit(SHOWN_NAMES).toList();
      long others = event.size() - size - shown.size();
      size = event.size();
      out.print(
          "%s  %6s  + %s%s"
              .formatted(
                  Formatting.time(event.time()),
                  Formatting.number(size),
                  String.join(", ", shown),
                  others == 0 ? "" : " and " + Formatting.number(others) + " more"));
      out.print("    " + LinksCommand.line(event.link()));
    }
  }
}
