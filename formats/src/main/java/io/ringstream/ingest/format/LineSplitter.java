package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.ingest.format.field.BadRecordException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits a body into records, one on each line. Blank lines are skipped. */
final class LineSplitter {
  interface Reader {
    void read(String line) throws BadRecordException;
  }

  interface Stop {
    boolean isHere() throws IOException;
  }

  /** A line with a {@code fault} gives no link, but may still be a header or open a quote. */
  record Line(int number, String text, @Nullable BadRecordException fault) {}

  private final RecordBuffer window;
  private final ParsedBodyBuilder packer;

  LineSplitter(RecordBuffer window, ParsedBodyBuilder packer) {
    this.window = window;
    this.packer = packer;
  }

  void readAll(Reader reader) throws IOException {
    readUntil(() -> false, reader);
  }

  boolean hasNext() throws IOException {
    return window.peek() != RecordBuffer.END;
  }

  /** The next line, blank or not, for a format whose records may span lines. */
  Line next() throws IOException {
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
    return new Line(number, text, fault);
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
