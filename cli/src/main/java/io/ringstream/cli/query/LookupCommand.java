package io.ringstream.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.client.Ringstream;
import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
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

  /** Each suggestion takes a question of its own. */
  private static final int MAX_EXPLAINED = 3;

  @Override
  int ask(Ringstream cluster) {
    List<String> names = readNames(System.in);
    if (names.size() > MAX_NAMES) {
      throw new Failure(
          "One lookup takes " + Formatting.number(MAX_NAMES) + " names: split the list.");
    }
    Answer.Lookup found = cluster.lookup(names);
    // A name may have spaces around it, so they go only if it is unknown with them.
    List<String> stripped =
        found.entities().stream()
            .map(
                it ->
                    it.group() == null && !it.entity().isBlank()
                        ? it.entity().strip()
                        : it.entity())
            .toList();
    return report(cluster, stripped.equals(names) ? found : cluster.lookup(stripped));
  }

  static List<String> readNames(InputStream input) {
    try {
      return namesIn(new BufferedReader(new InputStreamReader(input, UTF_8.newDecoder())));
    } catch (UncheckedIOException failure) {
      if (failure.getCause() instanceof CharacterCodingException) {
        throw new Failure("The list is not in UTF-8: save it so, or convert it with iconv.");
      }
      throw failure;
    }
  }

  /** Files from Windows begin with a byte order mark. */
  static List<String> namesIn(BufferedReader input) {
    return input
        .lines()
        .map(line -> line.startsWith("\uFEFF") ? line.substring(1) : line)
        .filter(line -> !line.isEmpty())
        .limit(MAX_NAMES + 1)
        .toList();
  }

  private int report(Ringstream cluster, Answer.Lookup found) {
    show(found, terminal -> found.entities().forEach(entity -> terminal.print(line(entity))));
    found.entities().stream()
        .filter(entity -> entity.group() == null)
        .limit(MAX_EXPLAINED)
        .forEach(entity -> remote.terminal().note(unknown(cluster, found, entity.entity())));
    return Exit.yesIf(found.entities().stream().allMatch(entity -> entity.group() != null));
  }

  private static String line(Answer.Entity found) {
    String group = found.group() == null ? "unknown" : found.group();
    return "%13s  %-32s  %s".formatted(Formatting.number(found.size()), group, found.entity());
  }
}
