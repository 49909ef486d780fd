package io.ringstream.cli.send;

import java.util.List;

/** Follows JSON just closely enough to tell where one record ends, however it is laid out. */
final class JsonNesting {
  private static final int MAX_KEY_CHARS = 256;

  private final List<String> recordKeys;
  private final StringBuilder lastString = new StringBuilder();

  /** Whether the object that began this line may be a list's record, or the next list. */
  private boolean mayBeNextList;

  private boolean inList;
  private int depth;
  private boolean inString;
  private boolean escaped;
  private int openArrays;

  /** How many line ends the open record has. */
  private int spansLines;

  /** Whether the open array has had no object. At the line's end it was a text such as "[warn". */
  private boolean lacksObject;

  /** Whether something that is no object has come since the last comma of an array, or line. */
  private boolean hasStray;

  private boolean hasHadStray;

  /** Whether an object has ended on this line, and no quote has come since. */
  private boolean followsObject;

  private byte previous;
  private byte lastMark;

  /** An outer object may list records under these keys, and those may begin their lines. */
  JsonNesting(List<String> recordKeys) {
    this.recordKeys = recordKeys;
  }

  /** Whether this first byte of a line cannot be of JSON. If so, what was open was cut short. */
  boolean yieldsToText(byte next) {
    boolean expectsValue = depth > 0 && (lastMark == '[' || lastMark == ',') && spansLines > 1;
    if (next != '#' && (expectsValue || !Character.isLetterOrDigit(next))) {
      return false;
    }
    depth = 0;
    return true;
  }

  /**
   * Returns the byte to send. An array around the records becomes spaces, so it can be split. A
   * node skips the rest of the line after an item that is no object, so such an item gets a line's
   * end.
   */
  byte pass(byte next) {
    byte sent = next;
    if (next == '\n') {
      spansLines++;
      inString = false;
      escaped = false;
      openArrays = lacksObject && hasHadStray ? 0 : openArrays;
      hasStray = false;
      hasHadStray = false;
      followsObject = false;
    } else if (inString) {
      inString = escaped || next != '"';
      escaped = !escaped && next == '\\';
      if (mayOpenList() && inString && lastString.length() <= MAX_KEY_CHARS) {
        lastString.append((char) next);
      }
    } else if (depth == 0 && (next == '[' || next == ']' || next == ',')) {
      sent = followOuterArray(next);
    } else if (next > ' ') {
      hasStray |= depth == 0 && next != '{';
      hasHadStray |= hasStray;
      lacksObject &= next != '{';
      followsObject = depth == 1 ? next == '}' : followsObject && next != '"';
      follow(next);
    }
    previous = sent == '\n' ? sent : next;
    return sent;
  }

  /**
   * Passes bytes up to one that might end the record or the line, and returns where it stopped.
   * They are all sent as they are.
   */
  int passInside(byte[] bytes, int from, int limit) {
    int at = from;
    while (at < limit && depth > 0 && bytes[at] != '\n' && bytes[at] != '}' && bytes[at] != ']') {
      pass(bytes[at++]);
    }
    return at;
  }

  /** Whether stray bytes between two objects of a line end here. Ask before {@link #pass}. */
  boolean endsStray(byte next) {
    boolean ends = next == '{' && depth == 0 && hasStray && followsObject;
    hasStray &= !ends;
    return ends;
  }

  boolean isBetweenRecords() {
    return depth == 0 && !inString && (previous == '}' || previous == '\n');
  }

  boolean hasUnclosedArray() {
    return openArrays > 0;
  }

  private byte followOuterArray(byte mark) {
    boolean endsStrayItem =
        hasStray && openArrays > 0 && (mark == ',' || (mark == ']' && !lacksObject));
    if (mark == '[' && !hasStray) {
      lacksObject |= openArrays++ == 0;
    } else if (mark == ']') {
      openArrays = Math.max(0, openArrays - 1);
    }
    hasStray &= !endsStrayItem;
    return (byte) (endsStrayItem ? '\n' : ' ');
  }

  private void follow(byte mark) {
    switch (mark) {
      case '"' -> {
        inString = true;
        lastString.setLength(0);
      }
      case '{' -> openObject();
      case '[' -> {
        boolean opensList = mayOpenList() && recordKeys.contains(lastString.toString());
        depth = opensList ? 2 : depth + 1;
        inList |= opensList;
        mayBeNextList = false;
      }
      case '}', ']' -> {
        depth = Math.max(0, depth - 1);
        inList &= depth >= 2;
      }
      default -> {}
    }
    lastMark = mark;
  }

  private boolean mayOpenList() {
    return !recordKeys.isEmpty() && (depth == 1 || mayBeNextList);
  }

  /** A line that was cut short must not swallow those after it. */
  private void openObject() {
    boolean beginsLine = previous == '\n';
    mayBeNextList = beginsLine && depth == 2 && (lastMark == ',' || lastMark == '[') && inList;
    depth = beginsLine && !mayBeNextList ? 1 : depth + 1;
    if (depth == 1) {
      spansLines = 0;
      inList = false;
    }
  }
}
