package io.ringstream.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code ringstream lookup}. */
@Command(
    name = "lookup",
    description = {
      "Find the groups of a list of entities, all at one watermark.",
      "Reads one name a line from standard input. Prints each with its group's size and id."
    })
public final class LookupCommand extends Question {
  private static final int MAX_NAMES = 10_000;

  @Override
  int ask(Ringstream cluster) {
    List<String> names =
        new BufferedReader(new InputStreamReader(System.in, UTF_8))
            .lines()
            .filter(line -> !line.isEmpty())
            .limit(MAX_NAMES + 1)
            .toList();
    if (names.size() > MAX_NAMES) {
      throw new Failure(
          "One lookup takes " + Formatting.number(MAX_NAMES) + " names: split the list.");
    }
    Answer.Lookup found = cluster.lookup(names);
    show(found, terminal -> found.entities().forEach(entity -> terminal.print(line(entity))));
    return Exit.yesIf(found.entities().stream().allMatch(entity -> entity.group() != null));
  }

  private static String line(Answer.Entity found) {
    String group = found.group() == null ? "unknown" : found.group();
    return "%13s  %-32s  %s".formatted(Formatting.number(found.size()), group, found.entity());
  }
}
