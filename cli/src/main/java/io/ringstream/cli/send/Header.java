package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.ingest.format.BodyFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The lines that say what a table's columns are. Every batch needs them, not only the first. */
final class Header {
  private static final List<String> ZEEK_KEYS =
      List.of("#separator", "#set_separator", "#empty_field", "#unset_field", "#path", "#fields");

  private final BodyFormat format;
  private final Map<String, String> lines = new LinkedHashMap<>();
  private boolean isFirstRow = true;

  Header(BodyFormat format) {
    this.format = format;
  }

  /** Whether this line describes rows and is none. To be asked once about each line, in order. */
  boolean claims(byte[] bytes, int from, int to) {
    boolean wasFirstRow = isFirstRow;
    isFirstRow = false;
    return switch (format) {
      case ZEEK -> bytes[from] == '#';
      case CSV ->
          wasFirstRow
              ? BodyFormat.isCsvHeader(text(bytes, from, to))
              : !lines.isEmpty() && BodyFormat.isLaterCsvHeader(text(bytes, from, to));
      default -> false;
    };
  }

  void add(byte[] bytes, int from, int to) {
    String line = text(bytes, from, to);
    if (format == BodyFormat.CSV) {
      lines.put("columns", line);
      return;
    }
    if (line.startsWith(ZEEK_KEYS.getFirst())) {
      lines.clear(); // Logs that were joined end to end each begin afresh.
    }
    ZEEK_KEYS.stream().filter(line::startsWith).forEach(key -> lines.put(key, line));
  }

  int lineCount() {
    return lines.size();
  }

  byte[] bytes() {
    return lines.isEmpty()
        ? new byte[0]
        : (String.join("\n", lines.values()) + "\n").getBytes(UTF_8);
  }

  private static String text(byte[] bytes, int from, int to) {
    return new String(bytes, from, to - from, UTF_8).replace("\ufeff", "").stripTrailing();
  }
}
