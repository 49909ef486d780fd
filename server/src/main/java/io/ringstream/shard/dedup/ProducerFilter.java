package io.ringstream.shard.dedup;

/**
 * A Bloom filter of one file's producers, with four bits of one word for each. At a byte a
 * producer, 3% of new names pass it. Sorted keys fill its words in order.
 */
final class ProducerFilter {
  /** Lets every key pass. */
  static final ProducerFilter NONE = new ProducerFilter(0);

  private final long[] words;

  ProducerFilter(long bytes) {
    words = new long[Math.toIntExact(Math.ceilDiv(bytes, Long.BYTES))];
  }

  long bytes() {
    return (long) words.length * Long.BYTES;
  }

  void add(ProducerRow.Key key) {
    if (words.length > 0) {
      words[wordOf(key)] |= bitsOf(key);
    }
  }

  boolean mayContain(ProducerRow.Key key) {
    return words.length == 0 || (~words[wordOf(key)] & bitsOf(key)) == 0;
  }

  private int wordOf(ProducerRow.Key key) {
    return (int) Math.unsignedMultiplyHigh(key.high(), words.length);
  }

  private static long bitsOf(ProducerRow.Key key) {
    long low = key.low();
    return 1L << low | 1L << (low >>> 6) | 1L << (low >>> 12) | 1L << (low >>> 18);
  }
}
