package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code ringstream summary}. */
@Command(name = "summary", description = "Count the links, the entities and the groups.")
public final class SummaryCommand extends Question {
  @Override
  int ask(Ringstream cluster) {
    Answer.Summary answer = cluster.summary();
    List<List<String>> rows =
        List.of(
            List.of("links", Formatting.number(answer.links())),
            List.of("entities", Formatting.number(answer.entities())),
            List.of("groups", Formatting.number(answer.groups())),
            List.of("largest", Formatting.number(answer.largest())));
    show(answer, terminal -> terminal.table(rows));
    return Exit.OK;
  }
}
