package io.ringstream.cli.ask;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Spelling;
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
            List.of("links", Spelling.number(answer.links())),
            List.of("entities", Spelling.number(answer.entities())),
            List.of("groups", Spelling.number(answer.groups())),
            List.of("largest", Spelling.number(answer.largest())));
    show(answer, terminal -> terminal.table(rows));
    return Exit.OK;
  }
}
