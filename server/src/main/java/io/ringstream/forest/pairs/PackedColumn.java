package io.ringstream.forest.pairs;

import java.nio.ByteBuffer;

/**
 * Stores numbers as their distances from the least, in as few bytes as the greatest needs. Each is
 * moved as a whole word, so the little-endian buffer must go on for a word after the column.
 *
 * <pre>
 * column = least i64 | bytes of a distance u8 | the distances
 * </pre>
 */
final class PackedColumn {
  private PackedColumn() {}

  static int maxBytes(int count) {
    return (count + 1) * Long.BYTES + 1;
  }

  static void put(ByteBuffer out, long[] values, int count) {
    long least = count == 0 ? 0 : values[0];
    long greatest = least;
    for (int i = 0; i < count; i++) {
      least = Math.min(least, values[i]);
      greatest = Math.max(greatest, values[i]);
    }
    int bytes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(greatest - least), Byte.SIZE);
    int start = out.putLong(least).put((byte) bytes).position();
    for (int i = 0; i < count; i++) {
      out.putLong(start + i * bytes, values[i] - least);
    }
    out.position(start + count * bytes);
  }

  static void get(ByteBuffer in, long[] values, int count) {
    long least = in.getLong();
    int bytes = in.get();
    long mask = bytes == 0 ? 0 : -1L >>> (Long.SIZE - bytes * Byte.SIZE);
    int start = in.position();
    for (int i = 0; i < count; i++) {
      values[i] = least + (in.getLong(start + i * bytes) & mask);
    }
    in.position(start + count * bytes);
  }
}
