package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.ingest.format.field.BadRecordException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits a body into records, one on each line. Blank lines are skipped. */
final class LineSplitter {
  interface Reader {
    void read(String line) throws BadRecordException;
  }

  interface Stop {
    boolean isHere() throws IOException;
  }

  interface CsvReader {
    /** With a {@code fault}, the line must give no link. */
    void read(String line, @Nullable BadRecordException fault) throws BadRecordException;
  }

  private record CsvLine(int number, String text, @Nullable BadRecordException fault) {}

  private final RecordBuffer window;
  private final ParsedBodyBuilder packer;

  LineSplitter(RecordBuffer window, ParsedBodyBuilder packer) {
    this.window = window;
    this.packer = packer;
  }

  void readAll(Reader reader) throws IOException {
    readUntil(() -> false, reader);
  }

  /**
   * Keeps the lines inside a quoted cell from the reader, and reports them as unreadable. A line
   * with a fault may still be a header or open a quote, so the reader sees it too.
   */
  void readAllCsv(CsvReader reader) throws IOException {
    var quotes = new CsvQuotes();
    var undecided = new ArrayList<CsvLine>();
    while (window.peek() != RecordBuffer.END) {
      CsvLine line = nextCsvLine();
      if (line.text().isBlank()) {
        continue;
      }
      undecided.add(line);
      switch (quotes.next(line.text())) {
        case OUTSIDE -> release(undecided, reader);
        case UNDECIDED -> {}
        case OVERLONG -> release(undecided, LineSplitter::refuseAfterOpenQuote);
        case CLOSING -> release(undecided, LineSplitter::refuseInCell);
      }
    }
    release(undecided, reader);
  }

  private CsvLine nextCsvLine() throws IOException {
    int number = window.line();
    ParsedBodyBuilder.requireFewEnough(number, "lines");
    window.beginRecord();
    window.skipToLineEnd();
    String text = "\ufffd"; // For a line that is too long to be kept.
    BadRecordException fault = null;
    try {
      ByteBuffer bytes = window.endRecordOfAnyBytes();
      text = text(bytes);
      window.requireUtf8(bytes);
    } catch (BadRecordException e) {
      fault = e;
    }
    window.take();
    return new CsvLine(number, text, fault);
  }

  /** Stops at the end, or before a line at whose start the test passes. */
  void readUntil(Stop stop, Reader reader) throws IOException {
    while (window.peek() != RecordBuffer.END && !stop.isHere()) {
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

  private void release(List<CsvLine> lines, CsvReader reader) {
    for (CsvLine line : lines) {
      try {
        reader.read(line.text(), line.fault());
      } catch (BadRecordException e) {
        packer.unreadable(line.number(), e.detail());
      }
    }
    lines.clear();
  }

  private static void refuseInCell(String line, @Nullable BadRecordException fault)
      throws BadRecordException {
    throw new BadRecordException("this line is part of a quoted cell, which may not span lines");
  }

  private static void refuseAfterOpenQuote(String line, @Nullable BadRecordException fault)
      throws BadRecordException {
    throw new BadRecordException(
        "this line may be part of a cell, as a quote before it stays open for over "
            + CsvQuotes.LIMIT
            + ": close or remove that quote");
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
