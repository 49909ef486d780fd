package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.mapping.RecordArrayStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the objects in a body, whether they come as lines, back to back or in arrays. It only
 * matches braces, and leaves the grammar to Jackson. Knowing where a record ends before parsing it
 * is what bounds its size, and lets the next be read when this one is broken.
 */
final class JsonRecordSplitter {
  private enum Place {
    OUTSIDE_ARRAY,
    ARRAY_START,
    AFTER_ITEM,
    AFTER_COMMA
  }

  private static final int SHOWS_JSON_BYTES = 256;
  private static final Pattern FIRST_LINE =
      Pattern.compile("\\s*+(?:\\[\\s*+]?\\s*+$|(?:\\[\\s*+)?\\{\\s*+(?:[\"}]|$))");

  /** It begins with space or punctuation, or has a single number or word of an array. */
  private static final Pattern LATER_LINE =
      Pattern.compile("[\\s\"\\[\\]{},:]|[-+.\\w]*+ *+(?:[,\\]}]|\\s*+$)");

  private static final Pattern BETWEEN_OBJECTS = Pattern.compile("}\\s*+\\{\\s*+\"");

  private final RecordBuffer window;
  private final RecordFaults faults;
  private final RecordFaults ofWholeObjects;
  private final JsonObjectParser objects;
  private Place place = Place.OUTSIDE_ARRAY;

  /** Whether a whole object has ended on this line, so that the line is no plain text. */
  private boolean followsObject;

  private boolean yieldsToText;

  JsonRecordSplitter(RecordBuffer window, RecordFaults faults, JsonObjectParser objects) {
    this(window, faults, faults, objects);
  }

  /**
   * {@code ofWholeObjects} hears of the faults that leave no doubt where the next object begins.
   */
  JsonRecordSplitter(
      RecordBuffer window,
      RecordFaults faults,
      RecordFaults ofWholeObjects,
      JsonObjectParser objects) {
    this.window = window;
    this.ofWholeObjects = ofWholeObjects;
    this.faults = faults;
    this.objects = objects;
  }

  /** Whether the line from here on begins as JSON does. */
  boolean beginsHere() throws IOException {
    int next = window.peek();
    return (next == '{' || next == '[' || next == ' ' || next == '\t') && lineBeginsAs(FIRST_LINE);
  }

  /** Stops at the end, or before a line that is no JSON. */
  void readUntilText(JsonObjectParser.Reader reader) throws IOException {
    yieldsToText = true;
    place = Place.OUTSIDE_ARRAY;
    readAll(reader);
  }

  private boolean isTextNext(boolean isInsideValue) throws IOException {
    return yieldsToText
        && window.peek() != '{'
        && !lineBeginsAs(isInsideValue ? LATER_LINE : FIRST_LINE);
  }

  private boolean lineBeginsAs(Pattern start) throws IOException {
    return start.matcher(window.peekLine(SHOWS_JSON_BYTES)).lookingAt();
  }

  void readAll(JsonObjectParser.Reader reader) throws IOException {
    readAll(reader, null);
  }

  /** {@code usual}, if there is one, gets the first try at each object outside an array. */
  void readAll(JsonObjectParser.Reader reader, @Nullable FastLinkParser usual) throws IOException {
    int line = window.line();
    for (int next = skipSpace(); next != RecordBuffer.END; next = skipSpace()) {
      if (usual != null && place == Place.OUTSIDE_ARRAY && window.offer(usual)) {
        followsObject = !window.isAtLineStart();
        continue;
      }
      if (window.line() != line && !followsObject && isTextNext(place != Place.OUTSIDE_ARRAY)) {
        break;
      }
      line = window.line();
      ByteBuffer record = null;
      try {
        if (next == '{') {
          beginItem();
          if (reader instanceof SchemaReader log && window.tryScan(log)) {
            record = endItem(true);
            log.rules().apply();
          } else {
            record = endItem(window.trySkipObject() || skipObject());
            objects.read(record.duplicate(), reader);
          }
        } else {
          punctuation(next);
        }
      } catch (BadRecordException e) {
        boolean isWhole = next == '{' && followsObject && !maySpanObjects(record);
        (isWhole ? ofWholeObjects : faults).unreadable(line, e.detail());
      }
    }
    if (place != Place.OUTSIDE_ARRAY) {
      faults.unreadable(line, "the array has no closing bracket");
    }
  }

  /** A stray quote hides the end of its object, up to the next stray quote. */
  private static boolean maySpanObjects(@Nullable ByteBuffer record) {
    return record != null && BETWEEN_OBJECTS.matcher(ISO_8859_1.decode(record)).find();
  }

  private int skipSpace() throws IOException {
    int line = window.line();
    int next = window.skipSpace();
    followsObject &= window.line() == line;
    return next;
  }

  private void beginItem() throws BadRecordException {
    if (place == Place.AFTER_ITEM) {
      place = Place.AFTER_COMMA;
      throw new BadRecordException("a comma is missing between the objects of an array");
    }
    if (place != Place.OUTSIDE_ARRAY) {
      place = Place.AFTER_ITEM;
    }
    window.beginRecord();
  }

  private ByteBuffer endItem(boolean closed) throws BadRecordException {
    followsObject = closed;
    ByteBuffer record = window.endRecord();
    if (!closed) {
      throw new BadRecordException("broken JSON: the object is cut short");
    }
    if (RecordArrayStream.isFault(record)) {
      throw new BadRecordException(
          "broken JSON: the list of records is cut short, or has an item that is no object");
    }
    return record;
  }

  private void punctuation(int next) throws IOException, BadRecordException {
    window.take();
    if (next == '[' && place == Place.OUTSIDE_ARRAY) {
      place = Place.ARRAY_START;
    } else if (next == ',' && place == Place.AFTER_ITEM) {
      place = Place.AFTER_COMMA;
    } else if (next == ']' && (place == Place.ARRAY_START || place == Place.AFTER_ITEM)) {
      place = Place.OUTSIDE_ARRAY;
    } else {
      throw new BadRecordException("expected a JSON object" + skipStray(next));
    }
  }

  /** Returns what must be said of objects that are skipped too. */
  private String skipStray(int first) throws IOException {
    if (place != Place.OUTSIDE_ARRAY) {
      // A line that ends here was no array, but perhaps a message such as "[warn] disk is full".
      boolean goesOn = first != ']' && window.skipTo('{', '{') == '{';
      place = goesOn ? Place.AFTER_COMMA : Place.OUTSIDE_ARRAY;
      return "";
    }
    // After a quote or at a line's start, a brace may be inside a record that was cut or broken.
    if (followsObject && first != '"' && window.skipTo('{', '"') != '"') {
      return "";
    }
    boolean hasObject = window.skipTo('{', '{') == '{';
    window.skipToLineEnd();
    return hasObject ? ", so the rest of the line is skipped" : "";
  }

  /** False if the object is cut short: by the end, a brace that begins a line, or text. */
  private boolean skipObject() throws IOException {
    int depth = 0;
    do {
      switch (window.take()) {
        case '{' -> depth++;
        case '}' -> depth--;
        case '"' -> {
          if (!skipString()) {
            return false;
          }
        }
        case '\n' -> {
          if (window.peek() == '{' || isTextNext(true)) {
            return false;
          }
        }
        case RecordBuffer.END -> {
          return false;
        }
        default -> {}
      }
    } while (depth > 0);
    return true;
  }

  /** False if the line ends first. */
  private boolean skipString() throws IOException {
    while (window.skipTo('"', '\\') == '\\') {
      window.take();
      if (window.peek() != '\n') {
        window.take();
      }
    }
    return window.take() == '"';
  }
}
