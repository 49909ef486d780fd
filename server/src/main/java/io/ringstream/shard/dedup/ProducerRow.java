package io.ringstream.shard.dedup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;

/**
 * One remembered batch, as a file holds it.
 *
 * <pre>
 * key 2 × i64 | sequence i64 | body hash i64 | watermark i64
 * </pre>
 */
record ProducerRow(Key key, long sequence, long bodyHash, long watermark) {
  static final int BYTES = 5 * Long.BYTES;

  /** Half of the SHA-256 of a producer's name, so that no token can match another token's. */
  record Key(long high, long low) implements Comparable<Key> {
    static Key of(String producer) {
      var hash = ByteBuffer.wrap(Hashing.sha256().hashString(producer, UTF_8).asBytes());
      return new Key(hash.getLong(), hash.getLong());
    }

    @Override
    public int compareTo(Key other) {
      return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
    }
  }

  static ProducerRow read(ByteBuffer in) {
    return new ProducerRow(
        new Key(in.getLong(), in.getLong()), in.getLong(), in.getLong(), in.getLong());
  }

  byte[] toBytes() {
    return ByteBuffer.allocate(BYTES)
        .putLong(key.high)
        .putLong(key.low)
        .putLong(sequence)
        .putLong(bodyHash)
        .putLong(watermark)
        .array();
  }
}
