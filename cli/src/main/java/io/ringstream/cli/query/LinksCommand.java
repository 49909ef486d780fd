package io.ringstream.cli.query;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import io.ringstream.api.LinkOrder;
import io.ringstream.cli.terminal.Terminal;
import io.ringstream.client.ExportFormat;
import io.ringstream.client.Ringstream;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ringstream links}. */
@Command(
    name = "links",
    description = {
      "List the stored links of an entity, of a pair, or of a predicate.",
      "With --json, one object a line."
    })
public final class LinksCommand extends ListingQuestion<Answer.Links, Link> {
  @Parameters(index = "0", arity = "0..1", paramLabel = "ENTITY", description = "At one end.")
  private @Nullable String entity;

  @Parameters(index = "1", arity = "0..1", paramLabel = "OTHER", description = "At the other.")
  private @Nullable String other;

  @Option(
      names = "--order",
      paramLabel = "ORDER",
      description =
          "oldest or newest first, by their times. Default: arrival, which is rough but quickest.")
  private LinkOrder order = LinkOrder.ARRIVAL;

  @Override
  String noun() {
    return "link";
  }

  @Override
  Stream<Answer.Links> pages(Ringstream cluster, int pageSize) {
    return queries(cluster).links(entity, other, order, pageSize);
  }

  @Override
  List<Link> rows(Answer.Links page) {
    return page.links();
  }

  @Override
  boolean isLast(Answer.Links page) {
    return page.next() == null;
  }

  /** A page of links does not say, so the forest is asked. */
  @Override
  List<String> unknownNames(Ringstream cluster, Answer.Links page) {
    List<String> names = Stream.of(entity, other).filter(Objects::nonNull).toList();
    return cluster.lookup(names).entities().stream()
        .filter(found -> found.group() == null)
        .map(Answer.Entity::entity)
        .toList();
  }

  @Override
  void print(Link link, Terminal terminal) {
    terminal.print(line(link));
  }

  static String line(Link link) {
    return link.src() + " -> " + link.dst() + "  " + PathCommand.evidence(link);
  }

  @Override
  void export(ExportFormat format, Stream<Link> rows, Terminal terminal) {
    format.writeLinks(rows, terminal.linesOf(format));
  }
}
