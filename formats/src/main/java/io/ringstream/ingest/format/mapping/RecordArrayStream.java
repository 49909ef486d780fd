package io.ringstream.ingest.format.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Turns each {@code {"Records":[{…},{…}]}} into {@code {…}{…}}, so that a file of any size is read
 * one record at a time. Records stay on their lines, and all other input passes unchanged.
 *
 * <p>An object is such a list if its first nested value is an array under one of the keys. Each
 * object is judged by itself, and one that begins a line is judged whatever came before it. So a
 * list that was cut short costs nothing after it. It leaves one unreadable record: the one that was
 * cut, or else a {@linkplain #isFault marker}.
 */
public final class RecordArrayStream extends InputStream {
  private static final int MAX_HEAD_BYTES = 4096;
  private static final int READ_BYTES = 4096;
  private static final byte[] FAULT = "{?}".getBytes(UTF_8);

  private enum Place {
    /** Between objects, in a list's array or outside any list. */
    BETWEEN,
    /** In an object that may yet prove to be a list. Its bytes are held back. */
    HEAD,
    RECORD,
    /** In an item of a list's array that is no object. */
    STRAY,
    /** In a list, after its array. */
    TAIL
  }

  private final InputStream in;
  private final List<String> keys;
  private final byte[] input = new byte[READ_BYTES];
  private final byte[] output = new byte[2 * MAX_HEAD_BYTES + FAULT.length * READ_BYTES];
  private final StringBuilder lastKey = new StringBuilder();
  private int given;
  private int written;
  private int headStart;
  private boolean hasEnded;

  private Place place = Place.BETWEEN;
  private boolean inList;
  private boolean listHasCutRecord;
  private int depth;
  private boolean inString;
  private boolean escaped;
  private byte previous = '\n';

  /** The last byte that is no white space. */
  private byte lastMark;

  /** A list's last line end is held back, so that a marker can go on the line that was cut. */
  private boolean owesLineEnd;

  private RecordArrayStream(InputStream in, List<String> keys) {
    this.in = in;
    this.keys = keys;
  }

  /** The records of an input whose outer objects may list them under these keys. */
  public static InputStream of(InputStream in, List<String> keys) {
    return keys.isEmpty() ? in : new RecordArrayStream(in, keys);
  }

  /** Whether this record stands for the lost end of a list, or for an item that is no object. */
  public static boolean isFault(ByteBuffer record) {
    return record.remaining() == FAULT.length && record.equals(ByteBuffer.wrap(FAULT));
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    while (length > 0 && ready() == 0) {
      if (hasEnded) {
        return -1;
      }
      fill();
    }
    int count = Math.min(length, ready());
    System.arraycopy(output, given, into, offset, count);
    given += count;
    return count;
  }

  private int ready() {
    return (place == Place.HEAD ? headStart : written) - given;
  }

  private void fill() throws IOException {
    System.arraycopy(output, given, output, 0, written - given);
    written -= given;
    given = 0;
    headStart = 0;
    int count = in.read(input);
    for (int at = 0; at < count; at++) {
      take(input[at]);
      previous = input[at];
      lastMark = isSpace(previous) ? lastMark : previous;
    }
    if (count < 0) {
      hasEnded = true;
      abandonObject();
      abandonList();
    }
  }

  private void take(byte next) {
    if (next == '{' && previous == '\n') {
      abandonObject();
    }
    switch (place) {
      case BETWEEN -> takeBetween(next);
      case HEAD, RECORD -> takeOfObject(next);
      case STRAY -> takeOfStray(next);
      case TAIL -> takeOfTail(next);
    }
  }

  private void takeBetween(byte next) {
    if (next == '{') {
      boolean mayBeList = previous == '\n' || (lastMark != '[' && lastMark != ',');
      place = mayBeList ? Place.HEAD : Place.RECORD;
      headStart = written;
      payLineEnd();
      takeOfObject(next);
    } else if (!inList) {
      output[written++] = next;
    } else if (next == ']') {
      place = Place.TAIL;
      depth = 1;
    } else if (next == ',' || isSpace(next)) {
      drop(next);
    } else {
      payLineEnd();
      writeFault();
      place = Place.STRAY;
      follow(next);
    }
  }

  private void takeOfObject(byte next) {
    output[written++] = next;
    follow(next);
    if (depth == 0) {
      place = Place.BETWEEN;
    } else if (place == Place.HEAD) {
      if (opensRecords(next)) {
        beginList();
      } else if (depth > 1 || written - headStart >= MAX_HEAD_BYTES) {
        place = Place.RECORD;
      }
    }
  }

  private boolean opensRecords(byte next) {
    return next == '[' && depth == 2 && !inString && keys.contains(lastKey.toString());
  }

  private void takeOfStray(byte next) {
    if (depth == 0
        && (next == '\n' || (!inString && (next == ',' || next == ']' || next == '{')))) {
      abandonObject();
      takeBetween(next);
    } else {
      follow(next);
      drop(next);
    }
  }

  private void takeOfTail(byte next) {
    if (next == '{' && depth == 1 && lastMark != ':' && !inString) {
      abandonObject();
      takeBetween(next);
      return;
    }
    follow(next);
    drop(next);
    if (opensRecords(next)) {
      place = Place.BETWEEN;
      depth = 0;
    } else if (depth == 0) {
      inList = false;
      place = Place.BETWEEN;
      payLineEnd();
    }
  }

  /** Takes back the object's head, all but its line ends. */
  private void beginList() {
    int lineEnds = 0;
    for (int at = headStart; at < written; at++) {
      lineEnds += output[at] == '\n' ? 1 : 0;
    }
    written = headStart;
    abandonList();
    for (; lineEnds > 0; lineEnds--) {
      drop((byte) '\n');
    }
    inList = true;
    listHasCutRecord = false;
    place = Place.BETWEEN;
    depth = 0;
  }

  private void abandonObject() {
    listHasCutRecord |= place == Place.HEAD || place == Place.RECORD;
    if (place == Place.TAIL) {
      abandonList();
    }
    place = Place.BETWEEN;
    depth = 0;
    inString = false;
    escaped = false;
  }

  private void abandonList() {
    if (inList && !listHasCutRecord) {
      writeFault();
    }
    inList = false;
    payLineEnd();
  }

  private void follow(byte next) {
    if (inString) {
      inString = next != '\n' && (escaped || next != '"');
      escaped = !escaped && next == '\\';
      if (inString && depth == 1 && lastKey.length() < MAX_HEAD_BYTES) {
        lastKey.append((char) next);
      }
    } else if (next == '"') {
      inString = true;
      lastKey.setLength(0);
    } else if (next == '{' || next == '[') {
      depth++;
    } else if (next == '}' || next == ']') {
      depth = Math.max(0, depth - 1);
    }
  }

  private void drop(byte next) {
    if (next == '\n') {
      payLineEnd();
      owesLineEnd = true;
    }
  }

  private void payLineEnd() {
    if (owesLineEnd) {
      output[written++] = '\n';
    }
    owesLineEnd = false;
  }

  private void writeFault() {
    System.arraycopy(FAULT, 0, output, written, FAULT.length);
    written += FAULT.length;
  }

  private static boolean isSpace(byte next) {
    return next == ' ' || next == '\n' || next == '\r' || next == '\t';
  }
}
