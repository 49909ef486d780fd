package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import io.ringstream.cli.terminal.Failure;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.mapping.Mapping;
import io.ringstream.ingest.format.mapping.WordRows;
import io.ringstream.ingest.format.table.Columns;
import io.ringstream.ingest.format.table.CsvQuotes;
import io.ringstream.ingest.format.table.CsvTable;
import io.ringstream.ingest.format.table.LayoutException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The lines that say what a table's columns are. Every batch needs them, not only the first. */
final class Header {
  private static final List<String> ZEEK_KEYS =
      List.of("#separator", "#set_separator", "#empty_field", "#unset_field", "#path", "#fields");

  private static final CharMatcher LINE_END = CharMatcher.anyOf("\r\n");

  private final BodyFormat format;
  private final Map<String, String> lines = new LinkedHashMap<>();
  private final CsvTable csv;
  private final List<String> undecided = new ArrayList<>();
  private CsvQuotes quotes;
  private CsvTable.Kind lastKind = CsvTable.Kind.ROW;

  Header(BodyFormat format, Columns columns) {
    this.format = format;
    this.csv = new CsvTable(columns);
    this.quotes = new CsvQuotes(csv);
  }

  /** Whether a file's first line is a header or a comment, and so not the rest of a cut row. */
  static boolean isHeaderLine(BodyFormat format, Columns columns, String line) {
    return format == BodyFormat.CSV
        ? line.startsWith("# ") || CsvTable.isHeader(withoutMarks(line), columns)
        : line.startsWith("#");
  }

  /** Whether lines of CSV have come that cannot be sent until a header does. */
  boolean isAwaited() {
    return csv.lacksHeader();
  }

  void requireLayout() {
    try {
      csv.requireLayout();
    } catch (LayoutException unknown) {
      throw new Failure(unknown.detail() + ".");
    }
  }

  /**
   * Where this line stands towards the quoted cells of CSV. To be asked once about each line, in
   * order.
   */
  CsvQuotes.Place placeOf(byte[] bytes, int from, int to) {
    if (format != BodyFormat.CSV) {
      return CsvQuotes.Place.OUTSIDE;
    }
    String line = text(bytes, from, to);
    CsvQuotes.Place place = quotes.next(line);
    if (place == CsvQuotes.Place.UNDECIDED) {
      undecided.add(line);
    } else if (place == CsvQuotes.Place.CLOSING) {
      undecided.clear();
    }
    return place;
  }

  /** Whether this line, which is in no cell, describes rows and is none. To be asked once. */
  boolean claims(byte[] bytes, int from, int to, long lineNumber) {
    if (format == BodyFormat.CSV) {
      try {
        lastKind = csv.next(text(bytes, from, to));
      } catch (LayoutException unknown) {
        throw new Failure("Line " + lineNumber + ": " + unknown.detail() + ".");
      }
      return lastKind == CsvTable.Kind.HEADER || lastKind == CsvTable.Kind.COMMENT;
    }
    Mapping mapping = format.mapping().orElse(null);
    if (mapping != null) {
      return mapping.input() == Mapping.Input.WORDS
          && WordRows.isHeader(mapping, text(bytes, from, to));
    }
    boolean hasMark = bytes[from] == (byte) 0xef && text(bytes, from, to).startsWith("#");
    return format == BodyFormat.ZEEK && (bytes[from] == '#' || hasMark);
  }

  /** Whether the next line may belong to the last one's quoted cell. */
  boolean hasOpenQuote() {
    return quotes.isOpen();
  }

  boolean hasUndecidedLines() {
    return !undecided.isEmpty();
  }

  /** The lines after an open quote were rows, and one of them may have been a header. */
  void quoteWasStray() {
    undecided.forEach(this::addIfCsvHeader);
    undecided.clear();
    quotes = new CsvQuotes(csv);
  }

  void add(byte[] bytes, int from, int to) {
    String line = text(bytes, from, to);
    if (format == BodyFormat.CSV) {
      if (lastKind == CsvTable.Kind.HEADER) {
        lines.put("columns", line);
      }
      return;
    }
    if (format.mapping().isPresent()) {
      lines.put("columns", line);
      return;
    }
    if (line.startsWith(ZEEK_KEYS.getFirst())) {
      lines.clear(); // Logs that were joined end to end each begin afresh.
    }
    ZEEK_KEYS.stream().filter(line::startsWith).forEach(key -> lines.put(key, line));
  }

  /** With {@code isNewFile}, these lines hold only if the file has no header of its own. */
  void restore(String text, boolean isNewFile) {
    if (format != BodyFormat.CSV) {
      text.lines().map(line -> line.getBytes(UTF_8)).forEach(line -> add(line, 0, line.length));
    } else if (!text.isEmpty()) {
      addIfCsvHeader(withoutMarks(text));
      if (isNewFile) {
        csv.beginFile();
      }
    }
  }

  String text() {
    return lines.isEmpty() ? "" : String.join("\n", lines.values()) + "\n";
  }

  private void addIfCsvHeader(String line) {
    try {
      if (csv.next(line) == CsvTable.Kind.HEADER) {
        lines.put("columns", line);
      }
    } catch (LayoutException unknown) {
      throw new Failure(unknown.detail() + ".");
    }
  }

  private static String text(byte[] bytes, int from, int to) {
    return withoutMarks(new String(bytes, from, to - from, UTF_8));
  }

  /** Drops a byte order mark and the end of the line. A last tab stays, as a cell follows it. */
  private static String withoutMarks(String line) {
    return LINE_END.trimTrailingFrom(line.startsWith("\ufeff") ? line.substring(1) : line);
  }
}
