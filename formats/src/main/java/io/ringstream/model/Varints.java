package io.ringstream.model;

import java.nio.ByteBuffer;

/** Numbers as seven bits a byte, lowest first. A byte's top bit says that another follows. */
public final class Varints {
  private Varints() {}

  public static void put(ByteBuffer out, long number) {
    long rest = number;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  public static long get(ByteBuffer in) {
    long number = 0;
    for (int shift = 0; ; shift += 7) {
      byte part = in.get();
      number |= (part & 0x7fL) << shift;
      if (part >= 0) {
        return number;
      }
    }
  }
}
