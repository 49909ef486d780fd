package io.ringstream.client;

import java.util.function.Consumer;

/** How a group is written out. In none of them can a name become markup or a formula. */
public enum ExportFormat {
  /** With a header. What a spreadsheet could take for a formula has an apostrophe put before it. */
  CSV,

  /** One object a line, with names exactly as they are. Links can be sent to a cluster again. */
  NDJSON,

  GRAPHML;

  Export writingTo(Consumer<String> lines) {
    return switch (this) {
      case CSV -> new CsvExport(lines);
      case NDJSON -> new NdjsonExport(lines);
      case GRAPHML -> new GraphMlExport(lines);
    };
  }
}
