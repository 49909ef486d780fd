package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.CsvLines.DEFAULT_COLUMNS;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.ringstream.api.Json;
import io.ringstream.api.Link;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.LinkFieldBuffer;
import io.ringstream.ingest.format.field.LinkKinds;
import io.ringstream.ingest.format.field.TimestampParser;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses CSV: one link on each line, with the fields of the links format as columns. A quoted cell
 * may not span lines, so a stray quote costs one row and not all that follow.
 */
final class CsvFormat implements LineSplitter.CsvReader {
  private static final int MAX_COLUMNS = 1024;

  /** In 1973. A port or a count, read as seconds, lies before that. */
  static final long MIN_LIKELY_MILLIS = 100_000_000_000L;

  private static final Pattern PORT = Pattern.compile("\\d{1,5}");
  private static final Pattern NUMBER = Pattern.compile("[+-]?[\\d.]+");

  /** The first title in Wireshark's exports, whose times count from the start of the capture. */
  private static final String PACKET_NUMBER = "no.";

  static final String EARLY_WARNING =
      "Some times are numbers too small for seconds since 1970: those links were saved with dates before 1974, so a cut by age will drop them.";
  private static final Pattern BETWEEN_TAGS = Pattern.compile("',? *'");
  private static final Pattern OTHER_LIST = Pattern.compile("(?s)[\\[{(](?=.*[,'\"]).*[\\]})]");
  private static final List<String> TEXT_COLUMNS = List.of("src", "dst", "sensor", "kind");

  /** As counts these would lie before 1977, or after 2570. Ten digits are seconds of our time. */
  private static final Pattern DATE_WITHOUT_SEPARATORS =
      Pattern.compile(
          "(19|20)\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])(\\d{4}|\\d{6}(\\.\\d+)?)?");

  private static final List<String> EXPORT_COLUMNS =
      List.of("src", "dst", "time", "sensor", "tags", "kind", "sender", "received");

  private final ParsedBodyBuilder packer;
  private final long nowMillis;
  private final LinkFieldBuffer src = LinkFieldBuffer.name("src");
  private final LinkFieldBuffer dst = LinkFieldBuffer.name("dst");
  private final LinkFieldBuffer sensor = LinkFieldBuffer.sensor();
  private final LinkFieldBuffer kind = LinkFieldBuffer.kind();
  private final LinkFieldBuffer tag = LinkFieldBuffer.tag();
  private final CsvLines lines = new CsvLines();

  CsvFormat(ParsedBodyBuilder packer, long nowMillis) {
    this.packer = packer;
    this.nowMillis = nowMillis;
  }

  @Override
  public void read(String line, @Nullable BadRecordException fault) throws BadRecordException {
    if (lines.next(line) != CsvLines.Kind.ROW) {
      return;
    }
    if (fault != null) {
      throw fault;
    }
    if (lines.header() == null) {
      LineSplitter.requireNoBareReturn(line);
    }
    if (CsvLines.isComment(line)) {
      throw new BadRecordException(
          "a comment may only come first, and a name like one needs quotes");
    }
    List<String> cells = cells(line);
    if (lines.mayBeHeader(cells)) {
      throw new BadRecordException(
          "this may be a header or a link: name the columns src and dst, or give the row a time");
    }
    List<String> header = lines.header();
    String time = cell(cells, "time");
    if (DATE_WITHOUT_SEPARATORS.matcher(time).matches()) {
      throw new BadRecordException(
          "time may be a date or a count since 1970: write it in RFC 3339");
    }
    if (lines.mayHaveUnknownHeader()
        && !time.isEmpty()
        && TimestampParser.ofLog(time) < MIN_LIKELY_MILLIS) {
      throw new BadRecordException(
          "the first line does not say which columns are src and dst, and the third is no time");
    }
    if (cells.size() > 3
        && (lines.hasUnknownTitles()
            || (lines.mayHaveUnknownHeader() && PORT.matcher(cells.get(1)).matches()))) {
      throw new BadRecordException(
          "the first line does not say which columns are src and dst: begin with a header that does");
    }
    boolean isEarly =
        NUMBER.matcher(time).matches() && TimestampParser.ofLog(time) < MIN_LIKELY_MILLIS;
    if (isEarly && header != null && header.getFirst().equals(PACKET_NUMBER)) {
      throw new BadRecordException(
          "time counts from the start of the capture: have Wireshark show seconds since 1970");
    }
    if (header == null && cells.size() > DEFAULT_COLUMNS.size()) {
      throw new BadRecordException(
          "with no header, a row has at most the columns " + DEFAULT_COLUMNS);
    }
    if (header != null && cells.size() != header.size()) {
      throw new BadRecordException(
          "the row has " + cells.size() + " columns, and the header names " + header.size());
    }
    List<String> exportedTags = asJsonList(ExportedCell.restore(cell(cells, "tags")));
    if (exportedTags == null) {
      List<String> tags = separated(cell(cells, "tags"));
      requireNoPadding(line, cells, tags);
      requireNoDash(line, cells);
      link(cells, tags);
    } else {
      link(cells.stream().map(ExportedCell::restore).toList(), exportedTags);
    }
    if (isEarly) {
      packer.warn(EARLY_WARNING);
    }
  }

  /** RFC 4180 keeps the space in "a, b", and most who write one do not mean it to be kept. */
  private void requireNoPadding(String line, List<String> cells, List<String> tags)
      throws BadRecordException {
    for (String column : TEXT_COLUMNS) {
      if (isPadded(cell(cells, column)) && isPadded(cell(asWritten(line), column))) {
        throw new BadRecordException(
            column + " begins or ends with a space: remove it, or put the cell in quotes");
      }
    }
    for (String one : tags) {
      if (isPadded(one)) {
        throw new BadRecordException(
            "a tag begins or ends with a space: remove it, or list the tags in JSON");
      }
    }
  }

  /** Many logs write a dash for no name, and that one entity would join all who have it. */
  private void requireNoDash(String line, List<String> cells) throws BadRecordException {
    for (String end : List.of("src", "dst")) {
      if (cell(cells, end).equals("-") && cell(asWritten(line), end).equals("-")) {
        throw new BadRecordException(end + " is a dash: put it in quotes if that is a name");
      }
    }
  }

  private static boolean isPadded(String text) {
    return text.startsWith(" ") || text.endsWith(" ");
  }

  private void link(List<String> cells, List<String> tags) throws BadRecordException {
    String time = cell(cells, "time");
    String ownSensor = cell(cells, "sensor");
    // An export's link has been saved before, so an empty sensor is what it has.
    boolean lacksSensor = ownSensor.isEmpty() && !isExport();
    packer.link(
        src.set(cell(cells, "src")),
        dst.set(cell(cells, "dst")),
        time.isEmpty() ? nowMillis : TimestampParser.ofLog(time),
        lacksSensor ? null : sensor.set(ownSensor),
        checked(tags),
        kind.set(kindIn(cells)));
  }

  private boolean isExport() {
    return EXPORT_COLUMNS.equals(lines.header());
  }

  private String kindIn(List<String> cells) {
    String own = cell(cells, "kind");
    String protocol = cell(cells, CsvHeader.PROTOCOL);
    return !own.isEmpty() || protocol.isEmpty()
        ? own
        : LinkKinds.connection(protocol, cell(cells, CsvHeader.SERVER_PORT));
  }

  private String cell(List<String> cells, String column) {
    int at = Objects.requireNonNullElse(lines.header(), DEFAULT_COLUMNS).indexOf(column);
    return at >= 0 && at < cells.size() ? cells.get(at) : "";
  }

  private static List<String> separated(String cell) throws BadRecordException {
    if (cell.startsWith("['") && cell.endsWith("']") && cell.length() > "['']".length()) {
      // pandas writes a list as Python prints it, and an array without the commas.
      var tags =
          List.of(BETWEEN_TAGS.split(cell.substring(2, cell.length() - 2), Link.MAX_TAGS + 1));
      if (tags.size() > Link.MAX_TAGS
          || tags.stream().noneMatch(it -> it.contains("'") || it.contains("\\"))) {
        return tags;
      }
    }
    if (OTHER_LIST.matcher(cell).matches()) {
      throw new BadRecordException(
          "tags looks like a list of another kind: separate them by semicolons, or list them in JSON");
    }
    return cell.isEmpty() ? List.of() : List.of(cell.split(";", Link.MAX_TAGS + 1));
  }

  /** An export writes tags so, because a tag may hold any separator. Null for any other cell. */
  private static @Nullable List<String> asJsonList(String cell) {
    if (!cell.startsWith("[") || !cell.endsWith("]")) {
      return null;
    }
    try (JsonParser json = Json.MAPPER.createParser(cell)) {
      var tags = new ArrayList<String>();
      json.nextToken();
      while (json.nextToken() == JsonToken.VALUE_STRING) {
        tags.add(json.getText());
        if (tags.size() > Link.MAX_TAGS) {
          return tags;
        }
      }
      return json.hasToken(JsonToken.END_ARRAY) && json.nextToken() == null ? tags : null;
    } catch (IOException _) {
      return null;
    }
  }

  private List<String> checked(List<String> tags) throws BadRecordException {
    if (tags.size() > Link.MAX_TAGS) {
      throw ParsedBodyBuilder.tooManyTags();
    }
    for (String one : tags) {
      tag.set(one);
    }
    return tags;
  }

  static List<String> cells(String line) throws BadRecordException {
    List<String> cells = asWritten(line);
    cells.replaceAll(
        it -> it.startsWith("\"") ? it.substring(1, it.length() - 1).replace("\"\"", "\"") : it);
    return cells;
  }

  private static List<String> asWritten(String line) throws BadRecordException {
    var cells = new ArrayList<String>();
    int start = 0;
    while (start <= line.length()) {
      if (cells.size() == MAX_COLUMNS) {
        throw new BadRecordException("a row may have " + MAX_COLUMNS + " columns");
      }
      boolean isQuoted = line.startsWith("\"", start);
      int end = isQuoted ? endOfQuoted(line, start) : endOfPlain(line, start);
      cells.add(line.substring(start, end));
      start = end + 1;
    }
    return cells;
  }

  private static int endOfPlain(String line, int start) {
    int comma = line.indexOf(',', start);
    return comma < 0 ? line.length() : comma;
  }

  /** The first quote that is not doubled, or -1. */
  static int closingQuote(String line, int from) {
    int quote = line.indexOf('"', from);
    while (quote >= 0 && line.startsWith("\"\"", quote)) {
      quote = line.indexOf('"', quote + 2);
    }
    return quote;
  }

  private static int endOfQuoted(String line, int start) throws BadRecordException {
    int quote = closingQuote(line, start + 1);
    if (quote < 0 || endOfPlain(line, quote) != quote + 1) {
      throw new BadRecordException("a quoted cell must end with a quote, on the same line");
    }
    return quote + 1;
  }
}
