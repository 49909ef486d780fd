package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.field.ByteWords.EACH_BYTE;
import static io.ringstream.ingest.format.field.ByteWords.HIGH_BITS;
import static io.ringstream.ingest.format.field.ByteWords.WORDS;

/**
 * A fast path that finds the end of a JSON object on one line, eight bytes at a time. Where it
 * declines, {@link JsonRecordSplitter} goes byte by byte.
 */
final class JsonObjectEnd {
  static final int DECLINED = -1;

  private JsonObjectEnd() {}

  /** Returns the place after the brace that closes the one at {@code from}. */
  static int find(byte[] bytes, int from, int limit) {
    int depth = 0;
    int quotes = 0;
    for (int at = from; at <= limit - Long.BYTES; ) {
      long word = (long) WORDS.get(bytes, at);
      long marks = places(word, '{') | places(word, '}') | places(word, '\\') | places(word, '\n');
      long beforeFirstMark = (marks - 1) & ~marks;
      quotes += Long.bitCount(places(word, '"') & beforeFirstMark);
      at += Long.numberOfTrailingZeros(marks) / Byte.SIZE;
      if (marks == 0) {
        continue;
      }
      byte mark = bytes[at++];
      if (mark == '\n') {
        return DECLINED;
      }
      if (quotes % 2 == 1) {
        at += mark == '\\' && at < limit && bytes[at] != '\n' ? 1 : 0;
      } else if (mark == '{') {
        depth++;
      } else if (mark == '}' && --depth == 0) {
        return at;
      }
    }
    return DECLINED;
  }

  /** Sets the high bit of exactly those bytes of the word that are {@code wanted}. */
  private static long places(long word, char wanted) {
    long differences = word ^ (wanted * EACH_BYTE);
    return ~(((differences & ~HIGH_BITS) + ~HIGH_BITS) | differences) & HIGH_BITS;
  }
}
