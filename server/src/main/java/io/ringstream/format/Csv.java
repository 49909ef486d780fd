package io.ringstream.format;

import io.ringstream.api.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One link on each line, with the fields of the links format as columns. A quoted cell may not span
 * lines, so a stray quote costs one row and not all that follow.
 */
final class Csv implements Lines.Reader {
  private static final int MAX_COLUMNS = 1024;
  private static final List<String> DEFAULT_COLUMNS =
      List.of("src", "dst", "time", "sensor", "tags");

  private final Packer packer;
  private final long nowMillis;
  private final LinkField src = LinkField.name("src");
  private final LinkField dst = LinkField.name("dst");
  private final LinkField sensor = LinkField.sensor();
  private final LinkField tag = LinkField.tag();
  private @Nullable List<String> header;
  private @Nullable String firstLine;

  Csv(Packer packer, long nowMillis) {
    this.packer = packer;
    this.nowMillis = nowMillis;
  }

  @Override
  public void read(String line) throws Unreadable {
    List<String> cells = cells(line);
    if (firstLine == null) {
      firstLine = line;
      header = asHeader(cells);
    }
    // Files that were joined end to end have it more than once.
    if (header != null && line.equals(firstLine)) {
      return;
    }
    if (header == null && cells.size() > DEFAULT_COLUMNS.size()) {
      throw new Unreadable("with no header, a row has at most the columns " + DEFAULT_COLUMNS);
    }
    if (header != null && cells.size() != header.size()) {
      throw new Unreadable(
          "the row has " + cells.size() + " columns, and the header names " + header.size());
    }
    link(cells);
  }

  private void link(List<String> cells) throws Unreadable {
    String time = cell(cells, "time");
    String ownSensor = cell(cells, "sensor");
    packer.link(
        src.set(cell(cells, "src")),
        dst.set(cell(cells, "dst")),
        time.isEmpty() ? nowMillis : Times.ofLog(time),
        ownSensor.isEmpty() ? null : sensor.set(ownSensor),
        tags(cell(cells, "tags")));
  }

  private String cell(List<String> cells, String column) {
    int at = (header == null ? DEFAULT_COLUMNS : header).indexOf(column);
    return at >= 0 && at < cells.size() ? cells.get(at) : "";
  }

  private List<String> tags(String cell) throws Unreadable {
    if (cell.isEmpty()) {
      return List.of();
    }
    List<String> tags = List.of(cell.split(";", Link.MAX_TAGS + 1));
    if (tags.size() > Link.MAX_TAGS) {
      throw Packer.tooManyTags();
    }
    for (String one : tags) {
      tag.set(one);
    }
    return tags;
  }

  static @Nullable List<String> asHeader(List<String> cells) {
    List<String> columns = cells.stream().map(Csv::column).toList();
    return columns.contains("src") && columns.contains("dst") ? columns : null;
  }

  private static String column(String title) {
    String plain = title.strip().toLowerCase(Locale.ROOT);
    return switch (plain) {
      case "source" -> "src";
      case "target", "destination" -> "dst";
      case "timestamp" -> "time";
      default -> plain;
    };
  }

  static List<String> cells(String line) throws Unreadable {
    var cells = new ArrayList<String>();
    int start = 0;
    while (start <= line.length()) {
      if (cells.size() == MAX_COLUMNS) {
        throw new Unreadable("a row may have " + MAX_COLUMNS + " columns");
      }
      boolean isQuoted = line.startsWith("\"", start);
      int end = isQuoted ? endOfQuoted(line, start) : endOfPlain(line, start);
      cells.add(
          isQuoted
              ? line.substring(start + 1, end - 1).replace("\"\"", "\"")
              : line.substring(start, end));
      start = end + 1;
    }
    return cells;
  }

  private static int endOfPlain(String line, int start) {
    int comma = line.indexOf(',', start);
    return comma < 0 ? line.length() : comma;
  }

  private static int endOfQuoted(String line, int start) throws Unreadable {
    int quote = line.indexOf('"', start + 1);
    while (quote >= 0 && line.startsWith("\"\"", quote)) {
      quote = line.indexOf('"', quote + 2);
    }
    if (quote < 0 || endOfPlain(line, quote) != quote + 1) {
      throw new Unreadable("a quoted cell must end with a quote, on the same line");
    }
    return quote + 1;
  }
}
