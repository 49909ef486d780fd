package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.ingest.format.field.BadRecordException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/** Splits a body into records, one on each line. Blank lines are skipped. */
final class LineSplitter {
  interface Reader {
    void read(String line) throws BadRecordException;
  }

  private final RecordBuffer window;
  private final ParsedBodyBuilder packer;

  LineSplitter(RecordBuffer window, ParsedBodyBuilder packer) {
    this.window = window;
    this.packer = packer;
  }

  void readAll(Reader reader) throws IOException {
    readUntil(_ -> false, reader);
  }

  /** Keeps the lines inside a quoted cell from the reader, and reports them as unreadable. */
  void readAllCsv(Reader reader) throws IOException {
    var quotes = new CsvQuotes();
    var undecided = new LinkedHashMap<Integer, String>();
    readAll(
        line -> {
          switch (quotes.next(line)) {
            case OUTSIDE -> {
              release(undecided, reader);
              reader.read(line);
            }
            case UNDECIDED -> undecided.put(window.line(), line);
            case CLOSING -> {
              undecided.put(window.line(), line);
              release(undecided, LineSplitter::refuseInCell);
            }
          }
        });
    release(undecided, reader);
  }

  /** Stops at the end, or before a line whose first byte passes the test. */
  void readUntil(IntPredicate stop, Reader reader) throws IOException {
    while (window.peek() != RecordBuffer.END && !stop.test(window.peek())) {
      ParsedBodyBuilder.requireFewEnough(window.line(), "lines");
      window.beginRecord();
      window.skipToLineEnd();
      try {
        String line = text(window.endRecord());
        if (!line.isBlank()) {
          reader.read(line);
        }
      } catch (BadRecordException e) {
        packer.unreadable(window.line(), e.detail());
      }
      window.take();
    }
  }

  static void requireNoBareReturn(String line) throws BadRecordException {
    if (line.indexOf('\r') >= 0) {
      throw new BadRecordException("a line must end with LF or CRLF, and not with CR alone");
    }
  }

  private void release(Map<Integer, String> lines, Reader reader) {
    for (Map.Entry<Integer, String> line : lines.entrySet()) {
      try {
        reader.read(line.getValue());
      } catch (BadRecordException e) {
        packer.unreadable(line.getKey(), e.detail());
      }
    }
    lines.clear();
  }

  private static void refuseInCell(String line) throws BadRecordException {
    throw new BadRecordException("this line is part of a quoted cell, which may not span lines");
  }

  private static String text(ByteBuffer line) {
    int length = line.remaining();
    while (length > 0 && line.get(line.position() + length - 1) == '\r') {
      length--;
    }
    String text = new String(line.array(), line.position(), length, UTF_8);
    // Each of several files or messages that were joined may begin with a byte order mark.
    return text.startsWith("\ufeff") ? text.substring(1) : text;
  }
}
