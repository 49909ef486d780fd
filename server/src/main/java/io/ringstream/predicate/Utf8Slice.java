package io.ringstream.predicate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.model.StringDictionary;
import java.util.Arrays;

/**
 * A view of a well-formed UTF-8 string within a byte array. No character's bytes occur within
 * another's, so searching the bytes is the same as searching the characters.
 */
public record Utf8Slice(byte[] bytes, int start, int end) {
  /** Up to this length, comparing at one place takes a few instructions. */
  private static final int MAX_NAIVE_BYTES = 64;

  public static Utf8Slice of(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return new Utf8Slice(bytes, 0, bytes.length);
  }

  static Utf8Slice of(StringDictionary dictionary, int word) {
    return new Utf8Slice(dictionary.bytes(), dictionary.start(word), dictionary.end(word));
  }

  public int length() {
    return end - start;
  }

  public int codePoints() {
    int count = 0;
    for (int i = start; i < end; i++) {
      count += (bytes[i] & 0xC0) == 0x80 ? 0 : 1;
    }
    return count;
  }

  public boolean startsWith(Utf8Slice other) {
    return other.length() <= length() && has(other, start);
  }

  public boolean endsWith(Utf8Slice other) {
    return other.length() <= length() && has(other, end - other.length());
  }

  public boolean contains(Utf8Slice other) {
    if (other.length() == 0) {
      return true;
    }
    if (other.length() > MAX_NAIVE_BYTES) {
      return other.length() <= length() && containsLong(other);
    }
    byte first = other.bytes[other.start];
    for (int at = start, last = end - other.length(); at <= last; at++) {
      if (bytes[at] == first && has(other, at)) {
        return true;
      }
    }
    return false;
  }

  /** Knuth, Morris and Pratt's search, whose time is linear in both lengths. */
  private boolean containsLong(Utf8Slice sought) {
    int[] fallback = new int[sought.length()];
    for (int at = 1; at < fallback.length; at++) {
      fallback[at] = sought.extend(fallback[at - 1], sought.bytes[sought.start + at], fallback);
    }
    int matched = 0;
    for (int at = start; at < end && matched < fallback.length; at++) {
      matched = sought.extend(matched, bytes[at], fallback);
    }
    return matched == fallback.length;
  }

  /** How many of the first bytes match after {@code next}, if {@code matched} did before it. */
  private int extend(int matched, byte next, int[] fallback) {
    int length = matched;
    while (length > 0 && bytes[start + length] != next) {
      length = fallback[length - 1];
    }
    return bytes[start + length] == next ? length + 1 : 0;
  }

  /** Orders by code points, as UTF-8 does. */
  public boolean sortsBefore(Utf8Slice other) {
    return Arrays.compareUnsigned(bytes, start, end, other.bytes, other.start, other.end) < 0;
  }

  private boolean has(Utf8Slice other, int at) {
    return Arrays.equals(bytes, at, at + other.length(), other.bytes, other.start, other.end);
  }

  @Override
  public boolean equals(Object object) {
    return object instanceof Utf8Slice other && other.length() == length() && has(other, start);
  }

  @Override
  public int hashCode() {
    int hash = 0;
    for (int i = start; i < end; i++) {
      hash = 31 * hash + bytes[i];
    }
    return hash;
  }

  @Override
  public String toString() {
    return new String(bytes, start, length(), UTF_8);
  }
}
