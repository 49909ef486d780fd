package io.ringstream.client;

import io.ringstream.api.Answer;
import io.ringstream.api.Link;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** How an answer is written out. In none of them can a name become markup or a formula. */
public enum ExportFormat {
  /** With a header. What a spreadsheet could take for a formula has an apostrophe put before it. */
  CSV,

  /** One object a line, with names exactly as they are. Links can be sent to a cluster again. */
  NDJSON,

  GRAPHML;

  public void writeNames(List<String> names, Consumer<String> lines) {
    writingTo(lines).names(names);
  }

  /** GraphML must declare each entity once, so for it the names are kept in memory. */
  public void writeLinks(Stream<Link> links, Consumer<String> lines) {
    writingTo(lines).links(links);
  }

  public void writeNeighbors(
      String entity, Stream<Answer.Neighbor> neighbors, Consumer<String> lines) {
    writingTo(lines).neighbors(entity, neighbors);
  }

  /** As a graph it is a tree: each entity has an edge to the one by which it was reached. */
  public void writeReach(List<Answer.Reached> rows, Consumer<String> lines) {
    writingTo(lines).reach(rows);
  }

  Export writingTo(Consumer<String> lines) {
    return switch (this) {
      case CSV -> new CsvExport(lines);
      case NDJSON -> new NdjsonExport(lines);
      case GRAPHML -> new GraphMlExport(lines);
    };
  }
}
