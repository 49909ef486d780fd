package io.ringstream.cli.send;

/** Follows JSON just closely enough to tell where one record ends, however it is laid out. */
final class JsonNesting {
  private int depth;
  private boolean inString;
  private boolean escaped;
  private int openArrays;

  /** Whether the open array has had no object. At the line's end it was a text such as "[warn". */
  private boolean lacksObject;

  /** Whether something that is no object has come since the last comma of an array, or line. */
  private boolean hasStray;

  private boolean hasHadStray;

  /** Whether an object has ended on this line, and no quote has come since. */
  private boolean followsObject;

  private byte previous;
  private byte lastMark;

  /**
   * Returns the byte to send. An array around the records becomes spaces, so it can be split. A
   * node skips the rest of the line after an item that is no object, so such an item gets a line's
   * end.
   */
  byte pass(byte next) {
    byte sent = next;
    if (next == '\n') {
      inString = false;
      escaped = false;
      openArrays = lacksObject && hasHadStray ? 0 : openArrays;
      hasStray = false;
      hasHadStray = false;
      followsObject = false;
    } else if (inString) {
      inString = escaped || next != '"';
      escaped = !escaped && next == '\\';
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
    boolean endsStrayItem = hasStray && openArrays > 0 && mark != '[';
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
      case '"' -> inString = true;
      case '{' -> depth = isFreshStart() ? 1 : depth + 1;
      case '[' -> depth++;
      case '}', ']' -> depth = Math.max(0, depth - 1);
      default -> {}
    }
    lastMark = mark;
  }

  /** A line that was cut short must not swallow those after it. */
  private boolean isFreshStart() {
    return previous == '\n' && lastMark != ':' && lastMark != ',' && lastMark != '[';
  }
}
