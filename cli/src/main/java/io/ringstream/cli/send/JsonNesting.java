package io.ringstream.cli.send;

/** Follows JSON just closely enough to tell where one record ends, however it is laid out. */
final class JsonNesting {
  private int depth;
  private boolean inString;
  private boolean escaped;
  private boolean isArrayOpen;
  private boolean isArrayNew;
  private boolean hasHadUnclosedArray;
  private byte previous;
  private byte lastMark;

  /** Returns the byte to send. An array around the records becomes spaces, so it can be split. */
  byte pass(byte next) {
    byte sent = next;
    if (next == '\n') {
      inString = false;
      escaped = false;
    } else if (inString) {
      inString = escaped || next != '"';
      escaped = !escaped && next == '\\';
    } else if (depth == 0 && (next == '[' || next == ']' || next == ',')) {
      sent = ' ';
      followOuterArray(next);
    } else if (next > ' ') {
      // A message such as "[warn" is no array of records.
      isArrayOpen &= !isArrayNew || next == '{';
      isArrayNew = false;
      follow(next);
    }
    previous = next;
    return sent;
  }

  boolean isBetweenRecords() {
    return depth == 0 && !inString && (previous == '}' || previous == '\n');
  }

  boolean hasUnclosedArray() {
    return isArrayOpen || hasHadUnclosedArray;
  }

  private void followOuterArray(byte mark) {
    isArrayNew = mark == '[';
    hasHadUnclosedArray |= isArrayOpen && isArrayNew;
    isArrayOpen = isArrayNew || (isArrayOpen && mark == ',');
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
