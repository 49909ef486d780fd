package io.ringstream.ingest.format;

import static io.ringstream.ingest.format.field.ByteWords.EACH_BYTE;
import static io.ringstream.ingest.format.field.ByteWords.HIGH_BITS;
import static io.ringstream.ingest.format.field.ByteWords.WORDS;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Link;
import io.ringstream.ingest.format.field.BadRecordException;
import io.ringstream.ingest.format.field.TimestampParser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A fast path that parses a link as nearly all senders write it, straight from the body's bytes:
 * known keys, plain ASCII, no escapes, on one line. It rejects nothing. On any other input it
 * declines, and the record goes to Jackson and {@link JsonLinksFormat}, which alone say what is
 * valid and why not.
 *
 * <p>Most lines differ from the one before only in their names and their time. Such a line is
 * compared with that one around those three values, and its keys are not read.
 */
final class FastLinkParser {
  static final int DECLINED = -1;

  private static final long SRC = key("src");
  private static final long DST = key("dst");
  private static final long TIME = key("time");
  private static final long SENSOR = key("sensor");
  private static final long TAGS = key("tags");
  private static final long KIND = key("kind");
  private static final int MAX_TIME_DIGITS = 14;
  private static final int VARYING_VALUES = 3;
  private static final int MAX_LINES_WITHOUT_TRY = 32;

  private final ParsedBodyBuilder packer;
  private final long nowMillis;
  private byte[] bytes = {};
  private int end;
  private long timeMillis;
  private List<String> tags = List.of();

  /**
   * The last line that was read in full: where it begins, where each of those values begins and
   * ends, and where it ends.
   */
  private final int[] modelBounds = new int[2 * VARYING_VALUES + 2];

  private final long[] modelKeys = new long[VARYING_VALUES];

  /** How many such values the model has, or 0 if the last link was not like it. */
  private int modelValues;

  /** The more lines in a row differ in other ways, the more seldom the model is tried. */
  private int misses;

  private int linesToNextTry;

  FastLinkParser(ParsedBodyBuilder packer, long nowMillis) {
    this.packer = packer;
    this.nowMillis = nowMillis;
  }

  /** Begins a run of lines, during which the bytes stay, and nobody else adds a link. */
  void begin(byte[] body, int limit) {
    bytes = body;
    // Whole words are read, so the last few bytes of the array are left to the general parser.
    end = Math.min(limit, body.length - Long.BYTES);
    modelValues = 0;
  }

  /** Takes the object that begins at {@code from}, and returns where it ends; or takes nothing. */
  int read(int from) {
    if (--linesToNextTry < 0 && modelValues > 0 && packer.hasOpenChunk()) {
      int next = readLikeModel(from);
      if (next != DECLINED) {
        misses = 0;
        return next;
      }
      linesToNextTry = Math.min(misses++, MAX_LINES_WITHOUT_TRY);
    }
    return readInFull(from);
  }

  private int readLikeModel(int from) {
    int src = 0;
    int srcEnd = 0;
    int dst = 0;
    int dstEnd = 0;
    int at = pastModelText(0, from);
    for (int value = 0; value < modelValues && at != DECLINED; value++) {
      int last;
      if (modelKeys[value] == SRC) {
        src = at + 1;
        last = srcEnd = stringEnd(at, Link.MAX_NAME_BYTES);
      } else if (modelKeys[value] == DST) {
        dst = at + 1;
        last = dstEnd = stringEnd(at, Link.MAX_NAME_BYTES);
      } else {
        last = time(at);
      }
      at = last == DECLINED ? DECLINED : pastModelText(value + 1, last + 1);
    }
    if (at == DECLINED || srcEnd <= src || dstEnd <= dst) {
      return DECLINED;
    }
    packer.linkLikeLast(bytes, src, srcEnd, dst, dstEnd, timeMillis);
    return at;
  }

  /** Steps over the text that the model has before that value, or after its last. */
  private int pastModelText(int value, int at) {
    int from = modelBounds[2 * value];
    int length = modelBounds[2 * value + 1] - from;
    if (at + length > end) {
      return DECLINED;
    }
    int words = (length - 1) & -Long.BYTES;
    // The shift drops the bytes of the last word that lie beyond the text.
    long differs = (word(from + words) ^ word(at + words)) << (Byte.SIZE * (words - length));
    for (int i = 0; i < words; i += Long.BYTES) {
      differs |= word(from + i) ^ word(at + i);
    }
    return differs == 0 ? at + length : DECLINED;
  }

  private int readInFull(int from) {
    int values = 0;
    modelValues = 0;
    modelBounds[0] = from;
    timeMillis = nowMillis;
    tags = List.of();
    int src = 0;
    int srcEnd = 0;
    int dst = 0;
    int dstEnd = 0;
    int sensor = 0;
    int sensorEnd = 0;
    int kind = 0;
    int kindEnd = 0;
    boolean hasTime = false;
    boolean hasTags = false;
    int at = from;
    do {
      at = pastSpace(at + 1);
      int keyEnd = stringEnd(at, Long.BYTES - 1);
      if (keyEnd == DECLINED || byteAt(keyEnd + 1) != ':') {
        return DECLINED;
      }
      long key = word(at + 1) & ~(-1L << (Byte.SIZE * (keyEnd - at - 1)));
      at = pastSpace(keyEnd + 2);
      int first = at;
      if (key == SRC && src == 0) {
        src = at + 1;
        at = srcEnd = stringEnd(at, Link.MAX_NAME_BYTES);
      } else if (key == DST && dst == 0) {
        dst = at + 1;
        at = dstEnd = stringEnd(at, Link.MAX_NAME_BYTES);
      } else if (key == SENSOR && sensor == 0) {
        sensor = at + 1;
        at = sensorEnd = stringEnd(at, Link.MAX_SENSOR_BYTES);
      } else if (key == KIND && kind == 0) {
        kind = at + 1;
        at = kindEnd = stringEnd(at, Link.MAX_KIND_BYTES);
      } else if (key == TIME && !hasTime) {
        hasTime = true;
        at = time(at);
      } else if (key == TAGS && !hasTags) {
        hasTags = true;
        at = tags(at);
      } else {
        return DECLINED;
      }
      if (at == DECLINED) {
        return DECLINED;
      }
      if (key == SRC || key == DST || key == TIME) {
        modelKeys[values] = key;
        modelBounds[2 * values + 1] = first;
        modelBounds[2 * ++values] = at + 1;
      }
      at = pastSpace(at + 1);
    } while (byteAt(at) == ',');
    if (byteAt(at) != '}' || srcEnd <= src || dstEnd <= dst) {
      return DECLINED;
    }
    try {
      packer.link(
          bytes,
          src,
          srcEnd,
          dst,
          dstEnd,
          timeMillis,
          sensor == 0 ? ParsedBodyBuilder.NO_SENSOR : sensor,
          sensorEnd,
          tags,
          kind,
          kindEnd);
      modelBounds[2 * values + 1] = at + 1;
      modelValues = values;
      return at + 1;
    } catch (BadRecordException _) {
      return DECLINED;
    }
  }

  // Each of the following takes the place of a value's first byte, and returns that of its last.

  private int stringEnd(int quote, int maxBytes) {
    if (byteAt(quote) != '"') {
      return DECLINED;
    }
    for (int at = quote + 1; at <= end && at - quote - 1 <= maxBytes; at += Long.BYTES) {
      long word = word(at);
      // Sets the high bit of each quote, backslash, control character and byte from 0x7f up. A
      // borrow or carry can set others too, but only after the first.
      long special =
          ((word ^ ('"' * EACH_BYTE)) - EACH_BYTE)
              | ((word ^ ('\\' * EACH_BYTE)) - EACH_BYTE)
              | (word - (' ' * EACH_BYTE))
              | (word + EACH_BYTE)
              | word;
      if ((special & HIGH_BITS) != 0) {
        int first = at + Long.numberOfTrailingZeros(special & HIGH_BITS) / Byte.SIZE;
        return byteAt(first) == '"' && first - quote - 1 <= maxBytes ? first : DECLINED;
      }
    }
    return DECLINED;
  }

  private int time(int first) {
    return byteAt(first) == '"' ? timeAsText(first) : timeAsNumber(first);
  }

  private int timeAsNumber(int first) {
    long number = 0;
    int at = first;
    long digits = at + Long.BYTES <= end ? word(at) ^ ('0' * EACH_BYTE) : HIGH_BITS;
    if (((digits | (digits + (0x80 - 10) * EACH_BYTE)) & HIGH_BITS) == 0) {
      // Eight digits at once: each step joins neighbouring groups.
      long pairs = (digits * 10 + (digits >>> 8)) & 0x00ff00ff00ff00ffL;
      long fours = (pairs * 100 + (pairs >>> 16)) & 0x0000ffff0000ffffL;
      number = (fours * 10_000 + (fours >>> 32)) & 0xffffffffL;
      at += Long.BYTES;
    }
    for (int stop = Math.min(end, first + MAX_TIME_DIGITS);
        at < stop && bytes[at] >= '0' && bytes[at] <= '9';
        at++) {
      number = 10 * number + (bytes[at] - '0');
    }
    timeMillis = number;
    return at > first && bytes[first] != '0' ? at - 1 : DECLINED;
  }

  private int timeAsText(int quote) {
    int last = stringEnd(quote, Link.MAX_TAG_BYTES);
    try {
      timeMillis = last == DECLINED ? 0 : TimestampParser.rfc3339(text(quote, last));
      return last;
    } catch (BadRecordException _) {
      return DECLINED;
    }
  }

  private int tags(int bracket) {
    if (byteAt(bracket) != '[') {
      return DECLINED;
    }
    if (byteAt(bracket + 1) == ']') {
      return bracket + 1;
    }
    var all = new ArrayList<String>();
    int at = bracket;
    do {
      int quote = pastSpace(at + 1);
      int last = stringEnd(quote, Link.MAX_TAG_BYTES);
      if (last == DECLINED || all.size() == Link.MAX_TAGS) {
        return DECLINED;
      }
      all.add(text(quote, last));
      at = last + 1;
    } while (byteAt(at) == ',');
    tags = all;
    return byteAt(at) == ']' ? at : DECLINED;
  }

  private String text(int quote, int lastQuote) {
    return new String(bytes, quote + 1, lastQuote - quote - 1, UTF_8);
  }

  private int pastSpace(int at) {
    return byteAt(at) == ' ' ? at + 1 : at;
  }

  private long word(int at) {
    return (long) WORDS.get(bytes, at);
  }

  private int byteAt(int at) {
    return at < end ? bytes[at] : DECLINED;
  }

  private static long key(String name) {
    return (long) WORDS.get(Arrays.copyOf(name.getBytes(UTF_8), Long.BYTES), 0);
  }
}
