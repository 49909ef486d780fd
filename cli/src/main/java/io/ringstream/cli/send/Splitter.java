package io.ringstream.cli.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.cli.terminal.Failure;
import io.ringstream.ingest.format.BodyFormat;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits one input into excerpts, between its records. Any thread may call it.
 *
 * <pre>
 * buffer:  whole records | the record being read | free
 *                        whole                   length
 * </pre>
 */
final class Splitter {
  /** Well past what a node takes, so that the node is the one to skip or refuse a long record. */
  private static final int MAX_RECORD_BYTES = 8 << 20;

  /** A node refuses a batch with over 50,000 unreadable records, whatever else it has. */
  private static final int MAX_RECORDS = 40_000;

  /** An excerpt grows this far past its size rather than end in a quoted cell of CSV. */
  private static final int MAX_RECORDS_IN_CELL = 49_000;

  /** A quote that the input leaves open for this long is stray. */
  private static final Duration CELL_LIMIT = Duration.ofMinutes(1);

  private static final int FIRST_BUFFER_BYTES = 4096;

  private final int excerptBytes;
  private final Consumer<Excerpt> sink;
  private final Header header;
  private final @Nullable JsonNesting json;
  private byte[] buffer = new byte[FIRST_BUFFER_BYTES];
  private int whole;
  private int length;
  private int records;
  private long line = 1;
  private long recordLine;
  private long firstLine;
  private long lastLine;
  private boolean inRecord;
  private long offset;
  private long wholeLine = 1;
  private long recordsBefore;
  private boolean sharesLines;

  /** Since when an excerpt has been due, and has waited for the end of a cell. */
  private @Nullable Long dueNanos;

  Splitter(BodyFormat format, boolean isJson, int excerptBytes, Consumer<Excerpt> sink) {
    this.excerptBytes = excerptBytes;
    this.sink = sink;
    this.header = new Header(format);
    this.json = isJson ? new JsonNesting() : null;
  }

  /** Whether that format is JSON, in an input that does or does not begin as JSON does. */
  static boolean isJson(BodyFormat format, boolean beginsAsJson) {
    return switch (format) {
      case LINKS, SURICATA, OCSF, ECS -> true;
      case CSV, EDGES -> false;
      case ZEEK -> beginsAsJson;
    };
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
    header.restore(headerLines, isNewFile);
  }

  synchronized String header() {
    return header.text();
  }

  /** The record whose end has not come. */
  synchronized String unfinished() {
    return new String(buffer, whole, length - whole, UTF_8);
  }

  /** Gives back the memory of an input that may have no more. */
  synchronized void shrink() {
    buffer = Arrays.copyOf(buffer, Math.max(length, FIRST_BUFFER_BYTES));
  }

  synchronized void feed(byte[] bytes, int count) {
    for (int at = 0; at < count; at++) {
      if (json != null && json.endsStray(bytes[at]) && inRecord) {
        // They might begin a batch, and a node skips the whole line that begins with such bytes.
        append((byte) '\n');
        endRecord();
      }
      accept(json == null ? bytes[at] : json.pass(bytes[at]), bytes[at] == '\n');
    }
  }

  /** Where the last whole record ends in the input. */
  synchronized long wholeOffset() {
    return offset - (length - whole);
  }

  /** Like {@link #flush}, but lets a quoted cell end first, as its text would pass for rows. */
  synchronized void flushSoon() {
    dueNanos = dueNanos == null ? System.nanoTime() : dueNanos;
    if (!isInCell() || System.nanoTime() - dueNanos >= CELL_LIMIT.toNanos()) {
      flush();
    }
  }

  /** Hands over the whole records that are waiting. */
  synchronized void flush() {
    dueNanos = null;
    if (records > 0) {
      byte[] prefix = header.text().getBytes(UTF_8);
      byte[] body = Arrays.copyOf(prefix, prefix.length + whole);
      System.arraycopy(buffer, 0, body, prefix.length, whole);
      recordsBefore += records;
      var end = new Excerpt.End(wholeOffset(), wholeLine, recordsBefore, sharesLines);
      sink.accept(new Excerpt(body, header.text(), firstLine, lastLine, records, end));
      header.batchEnded();
    }
    System.arraycopy(buffer, whole, buffer, 0, length - whole);
    length -= whole;
    whole = 0;
    records = 0;
  }

  /** The input has ended, so what is left is its last record. */
  synchronized void finish() {
    if (inRecord) {
      endRecord();
    }
    flush();
    if (json != null && json.hasUnclosedArray()) {
      throw new Failure("an array has no closing bracket, so the input was cut short.");
    }
  }

  private void accept(byte next, boolean endsLine) {
    if (!inRecord && !isSpace(next)) {
      beginRecord();
    }
    append(next);
    offset++;
    if (inRecord && (json == null ? next == '\n' : json.isBetweenRecords())) {
      endRecord();
    } else if (!inRecord && next == '\n') {
      whole = length;
    }
    line += endsLine ? 1 : 0;
    wholeLine = whole == length ? line : wholeLine;
    boolean isDue = whole >= excerptBytes || records >= MAX_RECORDS || dueNanos != null;
    if (isDue
        && (!isInCell()
            || records >= MAX_RECORDS_IN_CELL
            || whole >= excerptBytes + MAX_RECORD_BYTES / 2)) {
      flush();
    }
  }

  private boolean isInCell() {
    return records > 0 && header.hasOpenQuote();
  }

  private void append(byte next) {
    if (length == buffer.length) {
      if (length == excerptBytes + MAX_RECORD_BYTES) {
        throw new Failure("Line " + line + " has a record of over 8 MiB: is --format right?");
      }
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
    sharesLines |= line == lastLine;
  }

  private void endRecord() {
    inRecord = false;
    if (header.claims(buffer, whole, length, this::flush)) {
      flush();
      header.add(buffer, 0, length);
      length = 0;
      return;
    }
    firstLine = records == 0 ? recordLine : firstLine;
    lastLine = line;
    whole = length;
    records++;
  }

  private static boolean isSpace(byte next) {
    return next == ' ' || next == '\n' || next == '\r' || next == '\t';
  }
}
