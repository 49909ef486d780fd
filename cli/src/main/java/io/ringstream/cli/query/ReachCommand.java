package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.cli.terminal.Exit;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.Ringstream;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream reach}. */
@Command(
    name = "reach",
    description = {
      "List what lies within some hops of an entity.",
      "Each line has the hops, the name, and the neighbour by which it was reached."
          + " An export that is not complete exits with 3."
    })
public final class ReachCommand extends LinkQuestion {
  @Parameters(paramLabel = "ENTITY", description = "Where the search starts.")
  private String entity;

  @Option(names = "--hops", paramLabel = "N", description = "Default: 2.")
  private int hops = 2;

  @Option(
      names = "--max-degree",
      paramLabel = "N",
      description = "Do not go on from an entity that has more neighbours, such as a resolver.")
  private @Nullable Integer maxDegree;

  @Option(names = "--limit", paramLabel = "N", description = "Up to 10,000. Default: 1,000.")
  private @Nullable Integer limit;

  @Option(
      names = "--links",
      description =
          "Also list the links among these entities, up to 10,000. An export then has the links alone.")
  private boolean withLinks;

  @Mixin private final ChainOptions chains = new ChainOptions();
  @Mixin private final FormatOption export = new FormatOption();

  @Override
  int ask(Ringstream cluster) {
    Answer.Reach reach =
        queries(cluster)
            .reach(
                entity,
                hops,
                maxDegree,
                chains.rule(),
                withLinks,
                export.limit(limit, 1_000, 10_000));
    Terminal terminal = remote.terminal();
    List<Link> links = Objects.requireNonNullElse(reach.links(), List.of());
    if (export.format == null) {
      showPart(
          reach,
          out -> {
            reach.entities().forEach(row -> print(row, out));
            links.forEach(link -> out.print(LinksCommand.line(link)));
          });
    } else if (withLinks) {
      export.format.writeLinks(links.stream(), terminal.linesOf(export.format));
    } else {
      export.format.writeReach(reach.entities(), terminal.linesOf(export.format));
    }
    boolean hasAllLinks = !Objects.equals(reach.linksComplete(), false);
    reach.unknown().forEach(name -> terminal.note(unknown(cluster, reach, name)));
    terminal.note(
        extent(reach.entities().size(), "row", reach.complete())
            + (withLinks ? extent(links.size(), "link", hasAllLinks) : "")
            + standing(reach));
    return export.format != null && !(reach.complete() && hasAllLinks)
        ? Exit.UNAVAILABLE
        : Exit.yesIf(reach.unknown().isEmpty());
  }

  private static String extent(int count, String noun, boolean isAll) {
    return Formatting.count(count, noun)
        + (isAll ? ". " : ", and NOT all: the limit or the time ran out. ");
  }

  private static void print(Answer.Reached row, Terminal terminal) {
    terminal.print(
        "%3d  %s%s"
            .formatted(row.hops(), row.entity(), row.via() == null ? "" : "  via " + row.via()));
  }
}
