package io.ringstream.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Link;

/** One field of the link being read, held to the contract's limits, as UTF-8 in a reused array. */
final class LinkField {
  private final String field;
  private final int maxBytes;
  private final boolean isName;
  private final byte[] bytes;
  private int length;

  private LinkField(String field, int maxBytes, boolean isName) {
    this.field = field;
    this.maxBytes = maxBytes;
    this.isName = isName;
    this.bytes = new byte[maxBytes];
  }

  static LinkField name(String field) {
    return new LinkField(field, Link.MAX_NAME_BYTES, true);
  }

  static LinkField sensor() {
    return new LinkField("sensor", Link.MAX_SENSOR_BYTES, false);
  }

  static LinkField kind() {
    return new LinkField("kind", Link.MAX_KIND_BYTES, false);
  }

  static LinkField tag() {
    return new LinkField("a tag", Link.MAX_TAG_BYTES, false);
  }

  String field() {
    return field;
  }

  byte[] bytes() {
    return bytes;
  }

  int length() {
    return length;
  }

  LinkField set(String text) throws Unreadable {
    return set(text.toCharArray(), 0, text.length());
  }

  LinkField set(char[] chars, int offset, int count) throws Unreadable {
    if (count == 0 && isName) {
      throw new Unreadable(field + " is empty");
    }
    requireFits(count);
    for (int i = 0; i < count; i++) {
      char next = chars[offset + i];
      if (next < ' ' || next > '~') {
        return setBeyondAscii(new String(chars, offset, count));
      }
      bytes[i] = (byte) next;
    }
    length = count;
    return this;
  }

  private LinkField setBeyondAscii(String text) throws Unreadable {
    for (int at = 0; at < text.length(); ) {
      int point = text.codePointAt(at);
      if (isName && Character.isISOControl(point)) {
        throw new Unreadable(field + " has a control character");
      }
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        throw new Unreadable(field + " has half of a surrogate pair, which is not valid UTF-8");
      }
      at += Character.charCount(point);
    }
    byte[] utf8 = text.getBytes(UTF_8);
    requireFits(utf8.length);
    System.arraycopy(utf8, 0, bytes, 0, utf8.length);
    length = utf8.length;
    return this;
  }

  private void requireFits(int count) throws Unreadable {
    if (count > maxBytes) {
      throw new Unreadable(field + " is longer than " + maxBytes + " bytes");
    }
  }
}
