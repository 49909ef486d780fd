package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.logs.LogFieldValues;
import io.ringstream.ingest.format.logs.LogSchema;
import io.ringstream.ingest.format.logs.ZeekDefaultColumns;
import io.ringstream.ingest.format.logs.ZeekFormat;
import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import java.util.List;

/** Parses Zeek's TSV, in which lines that begin with {@code #} describe the rows that follow. */
final class ZeekTsvParser implements LineSplitter.Reader {
  private static final int MAX_COLUMNS = 1024;
  private static final String SEPARATOR_HEADER = "#separator ";

  private final ZeekFormat zeek = new ZeekFormat();
  private final LogFieldValues values = zeek.schema().newValues();
  private final int pathSlot = zeek.schema().slotOf("_path");
  private final int answersSlot = zeek.schema().slotOf("answers");
  private final EventToLinks rules;
  private Header header = new Header();

  /** What the {@code #} lines of one file have said so far. */
  private static final class Header {
    char separator = '\t';
    char setSeparator = ',';
    String empty = "(empty)";
    String unset = "-";
    String path = "";
    int[] slots = {};
  }

  ZeekTsvParser(EventToLinks rules) {
    this.rules = rules;
  }

  @Override
  public void read(String line) throws BadRecordException {
    if (line.startsWith("#")) {
      readHeader(line);
      return;
    }
    values.clear();
    if (header.slots.length > 0) {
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
      case "#fields" -> header.slots = slots(words.subList(1, words.size()));
      default -> {}
    }
  }

  private void readDescribedRow(String row) throws BadRecordException {
    int columns = readColumns(row, header.slots);
    if (columns != header.slots.length) {
      throw new BadRecordException(
          "the row has " + columns + " columns, and #fields names " + header.slots.length);
    }
    values.add(pathSlot, header.path);
  }

  private void readBareRow(String row) throws BadRecordException {
    ZeekDefaultColumns layout = ZeekDefaultColumns.of(row);
    if (layout == null) {
      throw new BadRecordException(
          "the row follows no #fields line, and has no default layout of Zeek's");
    }
    readColumns(row, slots(layout.columns()));
    values.add(pathSlot, layout.path());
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
