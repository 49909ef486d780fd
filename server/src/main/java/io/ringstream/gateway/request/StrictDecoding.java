package io.ringstream.gateway.request;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;
import java.util.Map;

/**
 * Strict readers of what a client wrote. Names are compared byte for byte, so nothing is ever
 * repaired: a lenient decoder would turn many different names into one. Each method takes the name
 * of the {@code field} that it reads, to say where the fault is.
 */
public final class StrictDecoding {
  /** The largest whole number that every JSON reader keeps exactly. */
  public static final long MAX_WHOLE = 1L << 53;

  private StrictDecoding() {}

  public static Refusal invalid(String field, String fault) {
    return new Refusal(
        Code.INVALID_REQUEST, "'" + field + "' " + fault + ".", Map.of("field", field));
  }

  /** Decodes a part of a query. As in a form, {@code +} is a space. */
  static String unescape(String field, String escaped) {
    ByteBuffer bytes = ByteBuffer.allocate(escaped.length());
    int at = 0;
    while (at < escaped.length()) {
      char next = escaped.charAt(at++);
      if (next != '%') {
        bytes.put((byte) (next == '+' ? ' ' : next));
      } else if (isHexDigit(escaped, at) && isHexDigit(escaped, at + 1)) {
        bytes.put((byte) HexFormat.fromHexDigits(escaped, at, at + 2));
        at += 2;
      } else {
        throw invalid(field, "has a % that is not followed by two hexadecimal digits");
      }
    }
    return utf8(field, bytes.flip());
  }

  /** The HTTP decoder hands a header over as one character for each byte. */
  static String header(String field, String value) {
    return utf8(field, ByteBuffer.wrap(value.getBytes(ISO_8859_1)));
  }

  /** Fails on bytes that are not UTF-8. */
  static Reader reader(InputStream bytes) {
    return new InputStreamReader(bytes, UTF_8.newDecoder());
  }

  /** Checks that a name could be stored. */
  public static String name(String field, String value, int minBytes, int maxBytes) {
    int bytes;
    try {
      bytes = UTF_8.newEncoder().encode(CharBuffer.wrap(value)).remaining();
    } catch (CharacterCodingException e) {
      throw invalid(field, "is not valid Unicode");
    }
    if (bytes < minBytes || bytes > maxBytes) {
      throw invalid(field, "must have " + minBytes + " to " + maxBytes + " bytes");
    }
    return value;
  }

  /** Checks a name that will be stored with links: a producer, a sensor or a tag. */
  public static String label(String field, String value, int minBytes, int maxBytes) {
    if (value.chars().anyMatch(Character::isISOControl)) {
      throw invalid(field, "must not have control characters");
    }
    return name(field, value, minBytes, maxBytes);
  }

  public static long whole(String field, String digits, long min, long max) {
    if (!digits.isEmpty()
        && digits.length() <= 18
        && digits.chars().allMatch(digit -> digit >= '0' && digit <= '9')) {
      long value = Long.parseLong(digits);
      if (value >= min && value <= max) {
        return value;
      }
    }
    throw invalid(field, "must be a whole number from " + min + " to " + max);
  }

  private static boolean isHexDigit(String text, int at) {
    return at < text.length() && HexFormat.isHexDigit(text.charAt(at));
  }

  private static String utf8(String field, ByteBuffer bytes) {
    try {
      return UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException e) {
      throw invalid(field, "is not valid UTF-8");
    }
  }
}
