package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream search}. */
@Command(
    name = "search",
    description = {
      "Find entities by name, parent domain or network.",
      "An export that is not complete exits with 3."
    })
public final class SearchCommand extends LinkQuestion {
  private static final Pattern SUFFIX = Pattern.compile("(domain:)?\\*\\.[^*]*[^*.]");

  @Parameters(
      paramLabel = "PATTERN",
      description =
          "The beginning of a name, with or without its host:, domain: or account:;"
              + " or '*.example.com'; or a network such as 10.1.2.0/24.")
  private String pattern;

  @Option(names = "--limit", paramLabel = "N", description = "Up to 10,000. Default: 100.")
  private @Nullable Integer limit;

  @Mixin private final FormatOption export = new FormatOption();

  @Override
  int ask(Ringstream cluster) {
    Answer.Search found = queries(cluster).search(pattern, export.limit(limit, 100, 10_000));
    Terminal terminal = remote.terminal();
    if (export.format != null) {
      export.format.writeNames(found.entities(), terminal.linesOf(export.format));
    } else {
      showPart(found, out -> found.entities().forEach(out::print));
    }
    terminal.note(
        Formatting.count(found.entities().size(), "name")
            + (found.complete() ? ". " : ", and NOT all: the limit or the time ran out. ")
            + standing(found));
    if (found.entities().isEmpty() && pattern.contains("*") && !SUFFIX.matcher(pattern).matches()) {
      terminal.note(
          "A * is a wildcard only as in '*.example.com'. Write a network as 10.1.2.0/24.");
    } else if (found.entities().isEmpty()) {
      didYouMean(cluster, pattern).ifPresent(terminal::note);
    }
    return !found.complete() && (export.format != null || found.entities().isEmpty())
        ? Exit.UNAVAILABLE
        : Exit.yesIf(!found.entities().isEmpty());
  }
}
