package io.ringstream.ingest.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Receipt.Problem;
import io.ringstream.ingest.format.field.BadRecordException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;

/** A sliding buffer over a body, which keeps the current record contiguous. */
final class RecordBuffer {
  static final int MAX_RECORD_BYTES = 1 << 20;
  static final int USUAL_BYTES = 64 << 10;
  static final int END = -1;

  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};
  private static final int NO_RECORD = -1;

  private final InputStream body;
  private byte[] bytes;
  private int position;
  private int limit;
  private int recordStart = NO_RECORD;
  private int line = 1;

  RecordBuffer(InputStream body, byte[] bytes) {
    this.body = body;
    this.bytes = bytes;
  }

  void skipByteOrderMark() throws IOException {
    int length = BYTE_ORDER_MARK.length;
    boolean more = true;
    while (limit < length && more) {
      more = fill();
    }
    if (limit >= 2 && Utf16Check.hasByteOrderMark(bytes)) {
      throw ParsedBodyBuilder.refusal("", new Problem(1, Utf16Check.ADVICE));
    }
    if (limit >= length && Arrays.equals(bytes, 0, length, BYTE_ORDER_MARK, 0, length)) {
      position = length;
    }
  }

  /** The line of the next byte. */
  int line() {
    return line;
  }

  /** The next byte, from 0 to 255, or {@link #END}. */
  int peek() throws IOException {
    return position < limit || fill() ? bytes[position] & 0xff : END;
  }

  /** Like {@link #peek}, and steps over the byte. */
  int take() throws IOException {
    int next = peek();
    if (next != END) {
      position++;
      line += next == '\n' ? 1 : 0;
    }
    return next;
  }

  /** Steps over white space, and peeks. */
  int skipSpace() throws IOException {
    int next = peek();
    for (; next == '\n' || next == ' ' || next == '\r' || next == '\t'; next = peek()) {
      take();
    }
    return next;
  }

  /** Steps up to the next line feed or either of two other bytes, and peeks. */
  int skipTo(char one, char other) throws IOException {
    do {
      byte[] array = bytes;
      for (int at = position; at < limit; at++) {
        byte next = array[at];
        if (next == one || next == other || next == '\n') {
          position = at;
          return next;
        }
      }
      position = limit;
    } while (fill());
    return END;
  }

  void skipToLineEnd() throws IOException {
    skipTo('\n', '\n');
  }

  /**
   * Lets {@code usual} take the lines from here on, for as long as it will. True if it took any.
   */
  boolean offer(FastLinkParser usual) {
    int start = position;
    usual.begin(bytes, limit);
    while (position < limit && bytes[position] == '{') {
      int end = usual.read(position);
      if (end == FastLinkParser.DECLINED) {
        break;
      }
      boolean endsLine = end < limit && bytes[end] == '\n';
      position = endsLine ? end + 1 : end;
      line += endsLine ? 1 : 0;
    }
    return position > start;
  }

  /** Steps over the object that begins here, or returns false and stays. */
  boolean trySkipObject() {
    return tryMoveTo(JsonObjectEnd.find(bytes, position, limit));
  }

  /** The same, but it also reads the object's values. */
  boolean tryScan(SchemaReader log) {
    return tryMoveTo(log.scan(bytes, position, limit));
  }

  private boolean tryMoveTo(int endOrDeclined) {
    position = Math.max(position, endOrDeclined);
    return position == endOrDeclined;
  }

  /** Only right after {@link #offer} has taken something. */
  boolean isAtLineStart() {
    return bytes[position - 1] == '\n';
  }

  /** The first bytes of the line from here on, without stepping over them. */
  String peekLine(int maxBytes) throws IOException {
    int count = 0;
    while (count < maxBytes
        && (position + count < limit || fill())
        && bytes[position + count] != '\n') {
      count++;
    }
    return new String(bytes, position, count, ISO_8859_1);
  }

  void beginRecord() {
    recordStart = position;
  }

  /** The bytes since {@link #beginRecord}, which last until the window is used again. */
  ByteBuffer endRecord() throws BadRecordException {
    ByteBuffer record = endRecordOfAnyBytes();
    requireUtf8(record);
    return record;
  }

  /** The same, for a caller that uses {@link #requireUtf8} itself. */
  ByteBuffer endRecordOfAnyBytes() throws BadRecordException {
    int start = recordStart;
    recordStart = NO_RECORD;
    if (start == NO_RECORD || position - start > MAX_RECORD_BYTES) {
      throw new BadRecordException("a record may have 1 MiB");
    }
    return ByteBuffer.wrap(bytes, start, position - start);
  }

  private boolean isAscii(int from, int to) {
    int allBits = 0;
    for (int at = from; at < to; at++) {
      allBits |= bytes[at];
    }
    return allBits >= 0;
  }

  // Checked here for every format: decoding bad bytes to U+FFFD would make two names into one.
  void requireUtf8(ByteBuffer record) throws BadRecordException {
    try {
      if (!isAscii(record.position(), record.limit())) {
        UTF_8.newDecoder().decode(record.duplicate());
      }
    } catch (CharacterCodingException e) {
      throw new BadRecordException("the record is not valid UTF-8");
    }
  }

  private boolean fill() throws IOException {
    if (limit == bytes.length) {
      makeRoom();
    }
    int count = body.read(bytes, limit, bytes.length - limit);
    limit += Math.max(count, 0);
    return count > 0;
  }

  private void makeRoom() {
    if (recordStart != NO_RECORD && position - recordStart > MAX_RECORD_BYTES) {
      recordStart = NO_RECORD;
    }
    int kept = limit - (recordStart == NO_RECORD ? position : recordStart);
    byte[] into = kept > bytes.length / 2 ? new byte[2 * kept] : bytes;
    System.arraycopy(bytes, limit - kept, into, 0, kept);
    bytes = into;
    position -= limit - kept;
    limit = kept;
    recordStart = recordStart == NO_RECORD ? NO_RECORD : 0;
  }
}
