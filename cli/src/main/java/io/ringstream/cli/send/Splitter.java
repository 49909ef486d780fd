package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.cli.terminal.Failure;
import io.ringstream.ingest.format.BodyFormat;
import io.ringstream.ingest.format.table.Columns;
import io.ringstream.ingest.format.table.CsvQuotes;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits one input into excerpts, between its records. Any thread may call it.
 *
 * <pre>
 * buffer:  whole records | lines from an open quote on | the line being read | free
 *                        whole                         ended                 length
 * </pre>
 *
 * The lines after an open quote of CSV may be the text of a cell. They wait until the next quote,
 * or the end of the input, shows what they are. Lines before a table's header wait in the same
 * place, until the header has come.
 */
final class Splitter {
  /** Well past what a node takes, so that the node is the one to skip or refuse a long record. */
  private static final int MAX_RECORD_BYTES = 8 << 20;

  /** A node refuses a batch with over 50,000 unreadable records, whatever else it has. */
  private static final int MAX_RECORDS = 40_000;

  private static final int FIRST_BUFFER_BYTES = 4096;

  private final int excerptBytes;
  private final Consumer<Excerpt> sink;
  private final Header header;
  private final @Nullable JsonNesting nesting;
  private final boolean mixesTextAndJson;
  private boolean isAtLineStart = true;
  private boolean isLineOfText;
  private byte[] buffer = new byte[FIRST_BUFFER_BYTES];
  private int whole;
  private int ended;
  private int length;
  private int records;
  private long line = 1;
  private long recordLine;
  private long firstLine;
  private long lastLine;
  private boolean inRecord;
  private long offset;
  private long wholeLine = 1;
  private long endedLine = 1;
  private long wholeOffset;
  private long endedOffset;
  private int waiting;
  private long firstWaitingLine;
  private long lastWaitingLine;
  private long recordsBefore;
  private boolean sharesLines;
  private @Nullable LongConsumer onOverlong;
  private boolean isOverlong;

  Splitter(BodyFormat format, boolean isJson, int excerptBytes, Consumer<Excerpt> sink) {
    this(format, isJson, excerptBytes, Columns.UNSTATED, sink);
  }

  Splitter(
      BodyFormat format,
      boolean isJson,
      int excerptBytes,
      Columns columns,
      Consumer<Excerpt> sink) {
    this.excerptBytes = excerptBytes;
    this.sink = sink;
    this.header = new Header(format, columns);
    this.nesting = isJson ? new JsonNesting(format.recordKeys()) : null;
    this.mixesTextAndJson = format == BodyFormat.ZEEK;
  }

  /** Whether that format is JSON, in an input that does or does not begin as JSON does. */
  static boolean isJson(BodyFormat format, boolean beginsAsJson) {
    return format == BodyFormat.ZEEK ? beginsAsJson : !format.isText();
  }

  static boolean beginsAsJson(String head) {
    return head.matches("(?s)[\\s\ufeff]*[{\\[].*");
  }

  /**
   * The bytes to come are from that offset and line on.
   *
   * @param isNewFile whether the header is that of an earlier file, and holds only if this has none
   */
  synchronized void resume(long atOffset, long atLine, String headerLines, boolean isNewFile) {
    offset = atOffset;
    line = atLine;
    wholeLine = atLine;
    endedLine = atLine;
    wholeOffset = atOffset;
    endedOffset = atOffset;
    header.restore(headerLines, isNewFile);
  }

  /** From now on a record that is too long is left out, and no error. Its line is reported. */
  synchronized void skipOverlongRecords(LongConsumer report) {
    onOverlong = report;
  }

  synchronized String header() {
    return header.text();
  }

  /** The record whose end has not come, from any open quote on. */
  synchronized String unfinished() {
    return new String(buffer, whole, length - whole, UTF_8);
  }

  /** Gives back the memory of an input that may have no more. */
  synchronized void shrink() {
    buffer = Arrays.copyOf(buffer, Math.max(length, FIRST_BUFFER_BYTES));
  }

  synchronized void feed(byte[] bytes, int count) {
    for (int at = 0; at < count; at = copyInsideOfRecord(bytes, at + 1, count)) {
      if (isAtLineStart && mixesTextAndJson && nesting != null) {
        beginLine(nesting.yieldsToText(bytes[at]));
      }
      isAtLineStart = bytes[at] == '\n';
      JsonNesting json = json();
      if (json != null && json.endsStray(bytes[at]) && inRecord) {
        // They might begin a batch, and a node skips the whole line that begins with such bytes.
        append((byte) '\n');
        endRecord();
        noteEnd();
        release();
      }
      accept(json == null ? bytes[at] : json.pass(bytes[at]), bytes[at] == '\n');
    }
  }

  private void beginLine(boolean isText) {
    isLineOfText = isText;
    if (isText && inRecord) {
      endRecord();
      lastWaitingLine = line - 1;
      noteEnd();
      release();
    }
  }

  /** Null if the current line is text. */
  private @Nullable JsonNesting json() {
    return isLineOfText ? null : nesting;
  }

  /** Where the last line that has an end, or the last record of JSON, ends in the input. */
  synchronized long endedOffset() {
    return endedOffset;
  }

  /** The line whose open quote keeps it and those after it waiting, or 0. */
  synchronized long openQuoteLine() {
    return waiting > 0 ? firstWaitingLine : 0;
  }

  /** Fails if lines of a table have come, and nothing says what their columns are. */
  synchronized void requireLayout() {
    header.requireLayout();
  }

  /** Hands over the whole records. */
  synchronized void flush() {
    flushWithBodyOf(whole);
  }

  private void flushWithBodyOf(int bodyBytes) {
    if (records > 0) {
      byte[] prefix = header.text().getBytes(UTF_8);
      byte[] body = Arrays.copyOf(prefix, prefix.length + bodyBytes);
      System.arraycopy(buffer, 0, body, prefix.length, bodyBytes);
      recordsBefore += records;
      var end = new Excerpt.End(wholeOffset, wholeLine, recordsBefore, sharesLines);
      sink.accept(new Excerpt(body, header.text(), firstLine, lastLine, records, end));
    }
    System.arraycopy(buffer, whole, buffer, 0, length - whole);
    length -= whole;
    ended -= whole;
    whole = 0;
    records = 0;
  }

  /** The input has ended, so what is left is its last record. */
  synchronized void finish() {
    if (inRecord) {
      endRecord();
      noteEnd();
    }
    requireLayout();
    flushAfterStrayQuote();
    if (nesting != null && nesting.hasUnclosedArray()) {
      throw new Failure("an array has no closing bracket, so the input was cut short.");
    }
  }

  /** Takes the bytes that cannot end the record at once, if they fit. Returns where it stopped. */
  private int copyInsideOfRecord(byte[] bytes, int from, int count) {
    if (!inRecord || isOverlong) {
      return from;
    }
    int limit = Math.min(count, from + buffer.length - length);
    JsonNesting json = json();
    int end = json == null ? lineEnd(bytes, from, limit) : json.passInside(bytes, from, limit);
    System.arraycopy(bytes, from, buffer, length, end - from);
    length += end - from;
    offset += end - from;
    return end;
  }

  private static int lineEnd(byte[] bytes, int from, int limit) {
    int at = from;
    while (at < limit && bytes[at] != '\n') {
      at++;
    }
    return at;
  }

  private void accept(byte next, boolean endsLine) {
    if (!inRecord && !isSpace(next)) {
      beginRecord();
    }
    append(next);
    offset++;
    JsonNesting json = json();
    if (inRecord && (json == null ? next == '\n' : json.isBetweenRecords())) {
      endRecord();
    } else if (!inRecord && next == '\n') {
      ended = length;
    }
    line += endsLine ? 1 : 0;
    noteEnd();
    if (!header.hasOpenQuote() && !header.isAwaited()) {
      release();
    }
    if (whole >= excerptBytes || records >= MAX_RECORDS) {
      flush();
    }
  }

  private void noteEnd() {
    if (ended == length) {
      endedLine = line;
      endedOffset = offset;
    }
  }

  /** What has ended is whole. */
  private void release() {
    if (waiting > 0) {
      firstLine = records == 0 ? firstWaitingLine : firstLine;
      lastLine = lastWaitingLine;
      records += waiting;
      waiting = 0;
    }
    whole = ended;
    wholeLine = endedLine;
    wholeOffset = endedOffset;
  }

  /** A node takes a quote that is open at the end of a batch for a stray one. */
  private void flushAfterStrayQuote() {
    release();
    flush();
    header.quoteWasStray();
  }

  private void append(byte next) {
    if (length == excerptBytes + MAX_RECORD_BYTES) {
      if (onOverlong == null || length - ended < MAX_RECORD_BYTES / 2) {
        throw new Failure("Line " + line + " has a record of over 8 MiB: is --format right?");
      }
      isOverlong = true;
      length = ended + FIRST_BUFFER_BYTES;
    }
    if (isOverlong) {
      return;
    }
    if (length == buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.min(2 * length, excerptBytes + MAX_RECORD_BYTES));
    }
    buffer[length++] = next;
  }

  private void beginRecord() {
    if (records == 0) {
      flush(); // Drops blank lines, so that an excerpt begins on the line of its first record.
    }
    inRecord = true;
    recordLine = line;
    sharesLines |= line == lastWaitingLine;
  }

  private void endRecord() {
    inRecord = false;
    if (isOverlong) {
      isOverlong = false;
      length = ended;
      flush(); // The lines of an excerpt follow each other.
      Objects.requireNonNull(onOverlong).accept(recordLine);
      return;
    }
    CsvQuotes.Place place = header.placeOf(buffer, ended, length);
    if (place == CsvQuotes.Place.OVERLONG) {
      throw new Failure("Line " + firstWaitingLine + ": " + CsvQuotes.OPEN_TOO_LONG + ".");
    }
    if (place == CsvQuotes.Place.OUTSIDE && header.hasUndecidedLines()) {
      flushAfterStrayQuote();
      place = header.placeOf(buffer, ended, length);
    }
    if (place == CsvQuotes.Place.OUTSIDE && givesLineToHeader()) {
      return;
    }
    firstWaitingLine = waiting++ == 0 ? recordLine : firstWaitingLine;
    lastWaitingLine = line;
    ended = length;
  }

  /** Returns false if the line that has just ended is a record. */
  private boolean givesLineToHeader() {
    boolean followsTitles = header.isAwaited();
    if (!followsTitles) {
      release();
    }
    if (!header.claims(buffer, ended, length, recordLine)) {
      return false;
    }
    if (header.isAwaited()) {
      ended = length; // A comment among titles waits with them.
      return true;
    }
    release();
    // Titles are sent with the header below them, so that a node reports them as skipped.
    flushWithBodyOf(followsTitles ? length : whole);
    header.add(buffer, 0, length);
    length = 0;
    return true;
  }

  private static boolean isSpace(byte next) {
    return next == ' ' || next == '\n' || next == '\r' || next == '\t';
  }
}
