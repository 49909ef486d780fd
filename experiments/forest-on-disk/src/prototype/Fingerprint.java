package prototype;

/** SipHash-2-4-128 of an entity's number, as the server computes it of an entity's name. */
final class Fingerprint {
  private long v0;
  private long v1;
  private long v2;
  private long v3;
  long high;
  long low;

  /** Sets {@link #high} and {@link #low}. */
  Fingerprint of(long entity) {
    v0 = 0x736f6d6570736575L;
    v1 = 0x646f72616e646f6dL ^ 0xee;
    v2 = 0x6c7967656e657261L;
    v3 = 0x7465646279746573L;
    absorb(entity);
    absorb(8L << 56);
    v2 ^= 0xee;
    high = squeeze();
    v1 ^= 0xdd;
    low = squeeze();
    return this;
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
