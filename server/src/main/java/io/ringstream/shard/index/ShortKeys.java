package io.ringstream.shard.index;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Copies and compares keys by whole longs. Each array must have {@link #SLACK} bytes after the key,
 * and a copy may overwrite those. The JDK's vector code stalls on bytes that were just written,
 * which took a sixth of the index's time; see journal/index-speed.md.
 */
final class ShortKeys {
  static final int SLACK = 4 * Long.BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ShortKeys() {}

  static void copy(byte[] source, int from, byte[] target, int at, int length) {
    if (length > SLACK) {
      System.arraycopy(source, from, target, at, length);
      return;
    }
    LONGS.set(target, at, longAt(source, from));
    if (length > Long.BYTES) {
      LONGS.set(target, at + 8, longAt(source, from + 8));
      LONGS.set(target, at + 16, longAt(source, from + 16));
      LONGS.set(target, at + 24, longAt(source, from + 24));
    }
  }

  /** How many of their first {@code atMost} bytes two keys have in common. */
  static int shared(byte[] one, int oneFrom, byte[] other, int otherFrom, int atMost) {
    int at = 0;
    long differing = longAt(one, oneFrom) ^ longAt(other, otherFrom);
    while (differing == 0 && at + Long.BYTES < atMost) {
      at += Long.BYTES;
      differing = longAt(one, oneFrom + at) ^ longAt(other, otherFrom + at);
    }
    return Math.min(atMost, at + Long.numberOfTrailingZeros(differing) / Byte.SIZE);
  }

  /** Eight bytes, of which the first is the most significant. */
  static long bigEndianAt(byte[] bytes, int at) {
    return Long.reverseBytes(longAt(bytes, at));
  }

  private static long longAt(byte[] bytes, int at) {
    return (long) LONGS.get(bytes, at);
  }
}
