package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.ExportFormat;
import io.ringstream.client.Ringstream;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A question whose rows come in pages. Each page is written as it arrives. */
abstract class ListingQuestion<P extends Answer, R> extends LinkQuestion {
  private static final int PAGE = 5_000;

  @Option(names = "--limit", paramLabel = "N", description = "How many at most. Default: 100.")
  private @Nullable Long limit;

  @Option(names = "--all", description = "Every row, however many.")
  private boolean all;

  @Mixin private final FormatOption export = new FormatOption();

  private long shown;
  private boolean more;

  /** What one row is called. */
  abstract String noun();

  abstract Stream<P> pages(Ringstream cluster, int pageSize);

  abstract List<R> rows(P page);

  abstract boolean isLast(P page);

  /** Asked only if there are no rows. */
  abstract List<String> unknownNames(Ringstream cluster, P page);

  abstract void print(R row, Terminal terminal);

  abstract void export(ExportFormat format, Stream<R> rows, Terminal terminal);

  @Override
  int ask(Ringstream cluster) {
    long usual = export.format == null ? 100 : Long.MAX_VALUE;
    long wanted = all ? Long.MAX_VALUE : Objects.requireNonNullElse(limit, usual);
    Terminal terminal = remote.terminal();
    Iterator<P> pages = pages(cluster, (int) Math.min(wanted, PAGE)).iterator();
    P first = pages.next();
    Stream<R> rows =
        Stream.iterate(first, Objects::nonNull, _ -> more && shown < wanted ? pages.next() : null)
            .mapMulti((page, sink) -> take(page, wanted).forEach(sink));
    if (export.format != null) {
      export(export.format, rows, terminal);
    } else if (remote.wantsJson()) {
      rows.forEach(terminal::json);
    } else {
      rows.forEach(row -> print(row, terminal));
    }
    if (shown == 0) {
      unknownNames(cluster, first).forEach(name -> terminal.note(unknown(cluster, first, name)));
    }
    terminal.note(
        Formatting.count(shown, noun())
            + (more ? "; --all lists the rest. " : ". ")
            + standing(first));
    return Exit.yesIf(shown > 0);
  }

  private List<R> take(P page, long wanted) {
    List<R> taken = rows(page).stream().limit(wanted - shown).toList();
    shown += taken.size();
    more = !isLast(page) || taken.size() < rows(page).size();
    return taken;
  }
}
