package io.ringstream.harness.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Bytes written in a hurry: a string for each field would cost more than the link itself. */
final class Text {
  private static final int SLACK_BYTES = 32;

  private byte[] bytes;
  private int length;

  Text(int expectedBytes) {
    bytes = new byte[expectedBytes + SLACK_BYTES];
  }

  Text add(byte[] more) {
    makeRoom(more.length);
    System.arraycopy(more, 0, bytes, length, more.length);
    length += more.length;
    return this;
  }

  Text add(char ascii) {
    makeRoom(1);
    bytes[length++] = (byte) ascii;
    return this;
  }

  /** For numbers that are not negative. */
  Text decimal(long number) {
    makeRoom(19);
    int digits = 1;
    for (long limit = 10; digits < 19 && number >= limit; limit *= 10) {
      digits++;
    }
    long rest = number;
    for (int at = length + digits - 1; at >= length; at--, rest /= 10) {
      bytes[at] = (byte) ('0' + rest % 10);
    }
    length += digits;
    return this;
  }

  Text hex(int number) {
    makeRoom(8);
    for (int shift = 28; shift >= 0; shift -= 4) {
      bytes[length++] = (byte) "0123456789abcdef".charAt((number >>> shift) & 15);
    }
    return this;
  }

  ByteBuffer buffer() {
    return ByteBuffer.wrap(bytes, 0, length);
  }

  @Override
  public String toString() {
    return new String(bytes, 0, length, UTF_8);
  }

  private void makeRoom(int more) {
    if (length + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + more));
    }
  }
}
