package io.ringstream.ingest.format.mapping;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * Turns {@code {"Records":[…]}} into {@code […]} by blanking the rest, so that a file of any size
 * is read one record at a time. Lines and offsets stay as they were. If the input begins with such
 * an object, all its objects must be such. Any other leaves a question mark, which counts as
 * unreadable.
 */
public final class RecordArrayStream extends InputStream {
  public static final int HEAD_BYTES = 4096;
  private static final int MAX_KEY_CHARS = 256;
  private static final JsonFactory JSON = new JsonFactory();

  private final InputStream in;
  private final List<String> keys;
  private final StringBuilder lastString = new StringBuilder();
  private int depth;
  private boolean inString;
  private boolean escaped;
  private boolean inRecords;
  private boolean hadRecords;

  public RecordArrayStream(InputStream in, List<String> keys) {
    this.in = in;
    this.keys = keys;
  }

  /** Whether the first object has an array under one of the keys, before anything else nested. */
  public static boolean begins(byte[] head, List<String> keys) {
    if (keys.isEmpty()) {
      return false;
    }
    try (JsonParser json = JSON.createParser(head, 0, Math.min(head.length, HEAD_BYTES))) {
      json.nextToken();
      for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
        if (json.nextToken().isStructStart()) {
          return json.hasToken(JsonToken.START_ARRAY) && keys.contains(key);
        }
      }
      return false;
    } catch (IOException cutOrBroken) {
      return false;
    }
  }

  @Override
  public int read() throws IOException {
    int next = in.read();
    return next < 0 ? next : pass((byte) next) & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = in.read(into, offset, length);
    for (int at = offset; at < offset + count; at++) {
      into[at] = pass(into[at]);
    }
    return count;
  }

  private byte pass(byte next) {
    if (inString) {
      inString = escaped || next != '"';
      escaped = !escaped && next == '\\';
      if (inString && depth == 1 && lastString.length() <= MAX_KEY_CHARS) {
        lastString.append((char) next);
      }
    } else if (depth == 0 && next != '{') {
      return next;
    } else if (next == '"') {
      inString = true;
      lastString.setLength(0);
    } else if (next == '{' || next == '[') {
      inRecords |= depth == 1 && next == '[' && keys.contains(lastString.toString());
      hadRecords = inRecords || (hadRecords && depth > 0);
      depth++;
    } else if (next == '}' || next == ']') {
      depth--;
      if (inRecords && depth == 1) {
        inRecords = false;
        return next;
      } else if (depth == 0 && !hadRecords) {
        return '?';
      }
    }
    return inRecords || next == '\n' ? next : (byte) ' ';
  }
}
