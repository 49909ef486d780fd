package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import io.ringstream.api.LogColumns;
import io.ringstream.api.SenderFact;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.EntityNameNormalizer;
import io.ringstream.ingest.format.logs.LogFieldValues;
import io.ringstream.ingest.format.logs.LogSchema;
import io.ringstream.ingest.format.logs.ZeekDefaultColumns;
import io.ringstream.ingest.format.logs.ZeekFormat;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Parses Zeek's TSV, in which lines that begin with {@code #} describe the rows that follow. */
final class ZeekTsvParser implements LineSplitter.Reader {
  private static final int MAX_COLUMNS = 1024;
  private static final String SEPARATOR_HEADER = "#separator ";

  private static final Pattern TIME =
      Pattern.compile("\\d{9,13}(\\.\\d+)?|\\d{4}-\\d\\d-\\d\\dT.*");

  /** It ends within the six columns with which all of Zeek's logs of connections begin. */
  private static final Pattern CUT_ROW =
      Pattern.compile("[^\t]++\tC\\w++\t[^\t]*+(\t\\d*+(\t[\\p{XDigit}.:]*+\t?)?)?");

  private static final Pattern NUMBER = Pattern.compile("-?\\d[\\d.eE+-]*+");

  private final ZeekFormat zeek = new ZeekFormat();
  private final LogFieldValues values = zeek.schema().newValues();
  private final int pathSlot = zeek.schema().slotOf("_path");
  private final int answersSlot = zeek.schema().slotOf("answers");
  private final EventToLinks rules;
  private final LogColumns stated;
  private final String sender;
  private final boolean mixesLogs;
  private final Map<List<String>, String> pathsOfListed = new HashMap<>();
  private Header header = new Header();

  /** What the {@code #} lines of one file have said so far. */
  private static final class Header {
    char separator = '\t';
    char setSeparator = ',';
    String empty = "(empty)";
    String unset = "-";
    String path = "";
    int[] slots = {};
    List<String> types = List.of();
    String pathOfColumns = "";
  }

  /** {@code mixesLogs} is for an agent, which may not say which file a row is from. */
  ZeekTsvParser(EventToLinks rules, ParseOptions reading, boolean mixesLogs) {
    this.mixesLogs = mixesLogs;
    this.stated = reading.logColumns();
    this.sender = reading.sender();
    this.rules = rules;
  }

  @Override
  public void read(String line) throws BadRecordException {
    if (line.startsWith("#")) {
      readHeader(line);
      return;
    }
    values.clear();
    if (header.slots.length > 0 && !(mixesLogs && isOfAnotherLog(line))) {
      readDescribedRow(line);
    } else {
      readBareRow(line);
    }
    rules.apply(zeek, values.whole());
  }

  private void readHeader(String line) throws BadRecordException {
    if (line.startsWith(SEPARATOR_HEADER)) {
      header = new Header();
      header.separator = oneCharacter(line.substring(SEPARATOR_HEADER.length()));
      return;
    }
    List<String> words = Splitter.on(header.separator).limit(MAX_COLUMNS + 1).splitToList(line);
    String value = words.size() > 1 ? words.get(1) : "";
    switch (words.getFirst()) {
      case "#set_separator" -> header.setSeparator = oneCharacter(value);
      case "#empty_field" -> header.empty = value;
      case "#unset_field" -> header.unset = value;
      case "#path" -> header.path = value;
      case "#types" -> header.types = words.subList(1, words.size());
      case "#fields" -> {
        header.types = List.of();
        header.slots = slots(words.subList(1, words.size()));
        header.pathOfColumns = ZeekFormat.pathOfColumns(words.subList(1, words.size()));
      }
      default -> {}
    }
  }

  private void readDescribedRow(String row) throws BadRecordException {
    int columns = readColumns(row, header.slots);
    if (columns != header.slots.length) {
      throw new BadRecordException(
          "the row has " + columns + " columns, and #fields names " + header.slots.length);
    }
    values.add(pathSlot, header.path.isEmpty() ? header.pathOfColumns : header.path);
  }

  /** The shapes of the other default layouts are too loose to overrule a header. */
  private boolean isOfAnotherLog(String row) {
    if (CharMatcher.is(header.separator).countIn(row) + 1 != header.slots.length) {
      return true;
    }
    return Stream.of(ZeekDefaultColumns.CONN, ZeekDefaultColumns.DNS)
        .anyMatch(it -> !it.path().equals(header.pathOfColumns) && it.fits(row));
  }

  private void readBareRow(String row) throws BadRecordException {
    Optional<List<String>> listed =
        stated.ofLength(CharMatcher.is('\t').countIn(row) + 1).filter(it -> it.contains("ts"));
    ZeekDefaultColumns layout = ZeekDefaultColumns.of(row);
    // A stated layout may be as long as another log's default one, whose shape is the surer sign.
    if (listed.isPresent() && (layout == null || !stated.hasDefault())) {
      readColumns(row, slots(listed.get()));
      values.add(pathSlot, pathsOfListed.computeIfAbsent(listed.get(), ZeekFormat::pathOfColumns));
      return;
    }
    if (layout == null) {
      if (isCutShort(row)) {
        readDescribedRow(row); // It says how many columns are missing.
      }
      if (!stated.skipsOthers() && mayGiveLink(row)) {
        throw SenderFact.COLUMNS.missing(sender);
      }
      throw new BadRecordException(
          "the row follows no #fields line, and has no default layout of Zeek's");
    }
    readColumns(row, slots(layout.columns()));
    values.add(pathSlot, layout.path());
  }

  /** Whether the row is the beginning of one that the header describes. */
  private boolean isCutShort(String row) {
    List<String> cells = Splitter.on(header.separator).limit(MAX_COLUMNS).splitToList(row);
    return cells.size() < header.slots.length
        && IntStream.range(0, Math.min(cells.size() - 1, header.types.size()))
            .allMatch(at -> hasType(cells.get(at), header.types.get(at)));
  }

  private boolean hasType(String cell, String type) {
    return cell.equals(header.unset)
        || switch (type) {
          case "count", "int", "port", "double", "interval" -> NUMBER.matcher(cell).matches();
          case "bool" -> cell.equals("T") || cell.equals("F");
          case "addr" -> EntityNameNormalizer.host(cell) != null;
          case "enum" -> !NUMBER.matcher(cell).matches();
          default -> true;
        };
  }

  private static boolean mayGiveLink(String row) {
    List<String> cells = Splitter.on('\t').limit(MAX_COLUMNS).splitToList(row);
    return !CUT_ROW.matcher(row).matches()
        && cells.stream().anyMatch(TIME.asMatchPredicate())
        && cells.stream().anyMatch(cell -> EntityNameNormalizer.host(cell) != null);
  }

  /** Returns how many columns the row has. */
  private int readColumns(String row, int[] slots) {
    int column = 0;
    for (int start = 0; start <= row.length(); column++) {
      int separator = row.indexOf(header.separator, start);
      int end = separator < 0 ? row.length() : separator;
      if (column < slots.length && slots[column] != LogSchema.UNWANTED) {
        add(slots[column], row.substring(start, end));
      }
      start = end + 1;
    }
    return column;
  }

  private void add(int slot, String cell) {
    if (cell.equals(header.unset) || cell.equals(header.empty)) {
      return;
    }
    if (slot == answersSlot) {
      Splitter.on(header.setSeparator).split(cell).forEach(one -> values.add(slot, text(one)));
    } else {
      values.add(slot, text(cell));
    }
  }

  /** Control bytes stay escaped, as in Zeek's JSON: or a sender could use one to go unrecorded. */
  private static String text(String cell) {
    String plain = unescape(cell);
    return plain.equals(cell) || CharMatcher.javaIsoControl().matchesAnyOf(plain) ? cell : plain;
  }

  private int[] slots(List<String> columns) {
    return columns.stream().mapToInt(zeek.schema()::slotOf).toArray();
  }

  private static char oneCharacter(String escaped) throws BadRecordException {
    String text = unescape(escaped);
    if (text.length() != 1) {
      throw new BadRecordException("a separator must be one character");
    }
    return text.charAt(0);
  }

  /** Bytes that are not UTF-8 stay escaped, as they do in Zeek's JSON. */
  private static String unescape(String cell) {
    if (cell.indexOf('\\') < 0) {
      return cell;
    }
    byte[] in = cell.getBytes(UTF_8);
    var out = new ByteArrayOutputStream(in.length);
    int at = 0;
    while (at < in.length) {
      if (isHexEscape(in, at)) {
        out.write(16 * HexFormat.fromHexDigit(in[at + 2]) + HexFormat.fromHexDigit(in[at + 3]));
        at += 4;
      } else {
        out.write(in[at]);
        at += in[at] == '\\' && at + 1 < in.length && in[at + 1] == '\\' ? 2 : 1;
      }
    }
    return Utf8.isWellFormed(out.toByteArray()) ? out.toString(UTF_8) : cell;
  }

  private static boolean isHexEscape(byte[] in, int at) {
    return at + 3 < in.length
        && in[at] == '\\'
        && in[at + 1] == 'x'
        && HexFormat.isHexDigit(in[at + 2])
        && HexFormat.isHexDigit(in[at + 3]);
  }
}
