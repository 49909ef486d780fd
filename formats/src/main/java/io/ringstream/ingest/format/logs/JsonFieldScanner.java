package io.ringstream.ingest.format.logs;

import static io.ringstream.ingest.format.field.ByteWords.EACH_BYTE;
import static io.ringstream.ingest.format.field.ByteWords.HIGH_BITS;
import static io.ringstream.ingest.format.field.ByteWords.WORDS;
import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;

/**
 * A fast path for {@link LogSchema#read}: one pass over the bytes of an object on one line, which
 * gives the same values. It takes only JSON that is beyond doubt, and leaves the rest, and every
 * message, to Jackson. The caller checks that the bytes are UTF-8. See journal/logs-as-bytes.md.
 *
 * <p>Each method returns the place after what it has read, or {@link #DECLINED}.
 */
public final class JsonFieldScanner {
  public static final int DECLINED = -1;

  /** It looks this far ahead, so it declines an object that is nearer to the array's end. */
  public static final int SLACK_BYTES = 16;

  // These are well within what JsonObjectParser allows.
  private static final int MAX_DEPTH = 32;
  private static final int MAX_KEY_BYTES = 200;
  private static final int MAX_NUMBER_BYTES = 100;

  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";
  private static final int UNICODE_ESCAPE_BYTES = 6;

  private final byte[] bytes;
  private final int stop;
  private final LogFieldValues into;

  private JsonFieldScanner(byte[] bytes, int limit, LogFieldValues into) {
    this.bytes = bytes;
    this.stop = Math.min(limit, bytes.length - SLACK_BYTES);
    this.into = into;
  }

  /** Reads the object whose opening brace is at {@code from}. */
  static int read(byte[] bytes, int from, int limit, SchemaStep root, LogFieldValues into) {
    var scanner = new JsonFieldScanner(bytes, limit, into);
    int end = from < scanner.stop ? scanner.object(from, root, 1) : DECLINED;
    return end <= scanner.stop ? end : DECLINED;
  }

  private int object(int from, @Nullable SchemaStep step, int depth) {
    if (depth > MAX_DEPTH || (step != null && !step.headerNames.isEmpty())) {
      return DECLINED;
    }
    int at = afterSpace(from + 1);
    if (bytes[at] == '}') {
      return at + 1;
    }
    while (true) {
      int keyEnd = bytes[at] == '"' ? plainTextEnd(at + 1) : DECLINED;
      if (keyEnd == DECLINED || bytes[keyEnd] != '"' || keyEnd - at > MAX_KEY_BYTES) {
        return DECLINED;
      }
      SchemaStep next = step == null ? null : step.next(bytes, at + 1, keyEnd);
      at = afterSpace(keyEnd + 1);
      at = bytes[at] == ':' ? value(afterSpace(at + 1), next, depth) : DECLINED;
      if (at == DECLINED || bytes[at] != ',') {
        return closedBy('}', at);
      }
      at = afterSpace(at + 1);
    }
  }

  private int array(int from, @Nullable SchemaStep step, int depth) {
    if (depth > MAX_DEPTH) {
      return DECLINED;
    }
    int at = afterSpace(from + 1);
    if (bytes[at] == ']') {
      return at + 1;
    }
    while (true) {
      at = value(at, step, depth);
      if (at == DECLINED || bytes[at] != ',') {
        return closedBy(']', at);
      }
      at = afterSpace(at + 1);
    }
  }

  private int closedBy(char mark, int at) {
    return at != DECLINED && bytes[at] == mark ? at + 1 : DECLINED;
  }

  /** Also steps over a space after the value. The result is before {@link #stop}. */
  private int value(int at, @Nullable SchemaStep step, int depth) {
    if (at >= stop) {
      return DECLINED;
    }
    SchemaStep wanted = step != null && step.wantsValue() ? step : null;
    int end =
        switch (bytes[at]) {
          case '"' -> string(at + 1, wanted);
          case '{' -> object(at, step, depth + 1);
          case '[' -> array(at, step, depth + 1);
          case 't' -> word(at, "true", wanted);
          case 'f' -> word(at, "false", wanted);
          case 'n' -> word(at, "null", null);
          default -> number(at, wanted);
        };
    return end == DECLINED || end >= stop ? DECLINED : afterSpace(end);
  }

  /** Writers of one line put at most one there. */
  private int afterSpace(int at) {
    return bytes[at] == ' ' ? at + 1 : at;
  }

  private int word(int at, String word, @Nullable SchemaStep wanted) {
    for (int letter = 1; letter < word.length(); letter++) {
      if (bytes[at + letter] != word.charAt(letter)) {
        return DECLINED;
      }
    }
    if (wanted != null) {
      into.add(wanted.slot, word);
    }
    return at + word.length();
  }

  private int string(int from, @Nullable SchemaStep wanted) {
    int end = plainTextEnd(from);
    if (end == DECLINED || bytes[end] != '"') {
      return stringWithEscapes(from, end, wanted);
    }
    if (wanted != null) {
      into.add(wanted.slot, text(from, end));
    }
    return end + 1;
  }

  private int stringWithEscapes(int from, int firstEscape, @Nullable SchemaStep wanted) {
    StringBuilder whole = wanted == null ? null : new StringBuilder();
    int start = from;
    int end = firstEscape;
    while (end != DECLINED && bytes[end] == '\\') {
      boolean isUnicode = bytes[end + 1] == 'u';
      int kind = ESCAPES.indexOf(bytes[end + 1]);
      int meant = isUnicode ? hexadecimal(end + 2) : kind < 0 ? DECLINED : ESCAPED.charAt(kind);
      if (meant == DECLINED) {
        return DECLINED;
      }
      if (whole != null) {
        whole.append(text(start, end)).append((char) meant);
      }
      start = end + (isUnicode ? UNICODE_ESCAPE_BYTES : 2);
      end = plainTextEnd(start);
    }
    if (wanted != null && whole != null && end != DECLINED) {
      into.add(wanted.slot, whole.append(text(start, end)).toString());
    }
    return closedBy('"', end);
  }

  private int hexadecimal(int from) {
    int value = 0;
    for (int at = from; at < from + 4; at++) {
      int digit = Character.digit(bytes[at], 16);
      if (digit < 0) {
        return DECLINED;
      }
      value = 16 * value + digit;
    }
    return value;
  }

  private int number(int from, @Nullable SchemaStep wanted) {
    int at = bytes[from] == '-' ? from + 1 : from;
    at = bytes[at] == '0' ? at + 1 : digitsEnd(at);
    if (at != DECLINED && bytes[at] == '.') {
      at = digitsEnd(at + 1);
    }
    if (at != DECLINED && (bytes[at] == 'e' || bytes[at] == 'E')) {
      at = digitsEnd(bytes[at + 1] == '-' || bytes[at + 1] == '+' ? at + 2 : at + 1);
    }
    if (at == DECLINED || at - from > MAX_NUMBER_BYTES) {
      return DECLINED;
    }
    if (wanted != null) {
      wanted.addNumber(text(from, at), into);
    }
    return at;
  }

  /** There must be at least one. */
  private int digitsEnd(int from) {
    for (int at = from; at < stop; at += Long.BYTES) {
      long digits = (long) WORDS.get(bytes, at) ^ ('0' * EACH_BYTE);
      long others = (digits | (digits + (0x80 - 10) * EACH_BYTE)) & HIGH_BITS;
      if (others != 0) {
        int end = at + Long.numberOfTrailingZeros(others) / Byte.SIZE;
        return end > from ? end : DECLINED;
      }
    }
    return DECLINED;
  }

  /** Returns the place of the next quote, backslash or control character. */
  private int plainTextEnd(int from) {
    for (int at = from; at < stop; at += Long.BYTES) {
      long word = (long) WORDS.get(bytes, at);
      // A subtraction can also mark later bytes, but the first mark is always right.
      long quotes = (word ^ ('"' * EACH_BYTE)) - EACH_BYTE;
      long backslashes = (word ^ ('\\' * EACH_BYTE)) - EACH_BYTE;
      long marks = (quotes | backslashes | (word - ' ' * EACH_BYTE)) & ~word & HIGH_BITS;
      if (marks != 0) {
        return at + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
      }
    }
    return DECLINED;
  }

  private String text(int from, int to) {
    return new String(bytes, from, to - from, UTF_8);
  }
}
