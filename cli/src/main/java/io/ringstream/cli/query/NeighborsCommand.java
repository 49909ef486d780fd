package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.cli.terminal.Formatting;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.ExportFormat;
import io.ringstream.client.Ringstream;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream neighbors}. */
@Command(
    name = "neighbors",
    description = {
      "List the entities that an entity has links with.",
      "Each line has the number of links, the first and last time, and the name."
          + " With --json, one object a line."
    })
public final class NeighborsCommand extends ListingQuestion<Answer.Neighbors, Answer.Neighbor> {
  @Parameters(paramLabel = "ENTITY", description = "Whose neighbours to list.")
  private String entity;

  @Option(
      names = "--approximate",
      description = "Answer quickly, even if only some of a busy entity's links can be counted.")
  private boolean approximate;

  private boolean hasWarned;

  @Override
  String noun() {
    return "neighbour";
  }

  @Override
  Stream<Answer.Neighbors> pages(Ringstream cluster, int pageSize) {
    return queries(cluster).neighbors(entity, approximate, pageSize);
  }

  @Override
  List<Answer.Neighbor> rows(Answer.Neighbors page) {
    if (page.approximate() && !hasWarned) {
      hasWarned = true;
      remote
          .terminal()
          .note("Only some links were counted, so counts may be low and neighbours missing.");
    }
    return page.neighbors();
  }

  @Override
  boolean isLast(Answer.Neighbors page) {
    return page.next() == null;
  }

  @Override
  List<String> unknownNames(Ringstream cluster, Answer.Neighbors page) {
    return page.unknown();
  }

  @Override
  void print(Answer.Neighbor row, Terminal terminal) {
    terminal.print(
        "%11s  %s  %s  %s"
            .formatted(
                Formatting.number(row.links()),
                Formatting.time(row.first()),
                Formatting.time(row.last()),
                row.entity()));
  }

  @Override
  void export(ExportFormat format, Stream<Answer.Neighbor> rows, Terminal terminal) {
    format.writeNeighbors(entity, rows, terminal.linesOf(format));
  }
}
