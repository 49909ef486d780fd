package io.ringstream.ingest.format.field;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ringstream.api.Link;

/**
 * A buffer for one field of a link, checked against the contract's limits, as UTF-8 in a reused
 * array.
 */
public final class LinkFieldBuffer {
  private final String field;
  private final int maxBytes;
  private final boolean isName;
  private final byte[] bytes;
  private int length;

  private LinkFieldBuffer(String field, int maxBytes, boolean isName) {
    this.field = field;
    this.maxBytes = maxBytes;
    this.isName = isName;
    this.bytes = new byte[maxBytes];
  }

  public static LinkFieldBuffer name(String field) {
    return new LinkFieldBuffer(field, Link.MAX_NAME_BYTES, true);
  }

  public static LinkFieldBuffer sensor() {
    return new LinkFieldBuffer("sensor", Link.MAX_SENSOR_BYTES, false);
  }

  public static LinkFieldBuffer kind() {
    return new LinkFieldBuffer("kind", Link.MAX_KIND_BYTES, false);
  }

  public static LinkFieldBuffer tag() {
    return new LinkFieldBuffer("a tag", Link.MAX_TAG_BYTES, false);
  }

  public String field() {
    return field;
  }

  public byte[] bytes() {
    return bytes;
  }

  public int length() {
    return length;
  }

  public LinkFieldBuffer set(String text) throws BadRecordException {
    return set(text.toCharArray(), 0, text.length());
  }

  public LinkFieldBuffer set(char[] chars, int offset, int count) throws BadRecordException {
    if (count == 0 && isName) {
      throw new BadRecordException(field + " is empty");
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

  private LinkFieldBuffer setBeyondAscii(String text) throws BadRecordException {
    for (int at = 0; at < text.length(); ) {
      int point = text.codePointAt(at);
      if (isName && Character.isISOControl(point)) {
        throw new BadRecordException(field + " has a control character");
      }
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        throw new BadRecordException(
            field + " has half of a surrogate pair, which is not valid UTF-8");
      }
      at += Character.charCount(point);
    }
    byte[] utf8 = text.getBytes(UTF_8);
    requireFits(utf8.length);
    System.arraycopy(utf8, 0, bytes, 0, utf8.length);
    length = utf8.length;
    return this;
  }

  private void requireFits(int count) throws BadRecordException {
    if (count > maxBytes) {
      throw new BadRecordException(field + " is longer than " + maxBytes + " bytes");
    }
  }
}
