package io.ringstream.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Turns names into labels with SipHash-2-4-128. The key is the cluster's secret, because attackers
 * choose names, and two with one fingerprint would be one entity.
 */
public final class NameHasher {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final Label key;
  private long v0;
  private long v1;
  private long v2;
  private long v3;

  public NameHasher(Label key) {
    this.key = key;
  }

  public Label of(String name) {
    return of(name.getBytes(UTF_8));
  }

  public Label of(byte[] bytes) {
    long[] label = new long[2];
    write(bytes, 0, bytes.length, label, 0);
    return new Label(label[0], label[1]);
  }

  /**
   * Puts the fingerprint of {@code bytes[from..to)} into {@code labels} at {@code at} and after.
   */
  public void write(byte[] bytes, int from, int to, long[] labels, int at) {
    v0 = key.high() ^ 0x736f6d6570736575L;
    v1 = key.low() ^ 0x646f72616e646f6dL ^ 0xee;
    v2 = key.high() ^ 0x6c7967656e657261L;
    v3 = key.low() ^ 0x7465646279746573L;
    int next = from;
    for (; next + Long.BYTES <= to; next += Long.BYTES) {
      absorb((long) WORDS.get(bytes, next));
    }
    long last = (long) (to - from) << 56;
    if (to - from >= Long.BYTES) {
      // Without a loop, whose length could not be predicted. One shift cannot clear all 64 bits.
      last |= (long) WORDS.get(bytes, to - Long.BYTES) >>> 1 >>> (63 - Byte.SIZE * (to - next));
      next = to;
    }
    for (int shift = 0; next < to; next++, shift += Byte.SIZE) {
      last |= (bytes[next] & 0xffL) << shift;
    }
    absorb(last);
    v2 ^= 0xee;
    labels[at] = squeeze();
    v1 ^= 0xdd;
    labels[at + 1] = squeeze();
  }

  private void absorb(long word) {
    v3 ^= word;
    round();
    round();
    v0 ^= word;
  }

  private long squeeze() {
    round();
    round();
    round();
    round();
    return v0 ^ v1 ^ v2 ^ v3;
  }

  private void round() {
    long a = v0 + v1;
    long b = Long.rotateLeft(v1, 13) ^ a;
    long c = v2 + v3;
    long d = Long.rotateLeft(v3, 16) ^ c;
    v0 = Long.rotateLeft(a, 32) + d;
    v3 = Long.rotateLeft(d, 21) ^ v0;
    c += b;
    v1 = Long.rotateLeft(b, 17) ^ c;
    v2 = Long.rotateLeft(c, 32);
  }
}
