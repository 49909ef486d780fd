package io.ringstream.watch;

/** A small superset of some fingerprints of pairs: one bit for all that end alike. */
public record PairMask(long[] words) {
  static final PairMask ALL = new PairMask(new long[] {-1});

  private static final int MAX_WORDS = 16_384;

  static PairMask of(long[] pairs) {
    var mask = new PairMask(new long[Math.clamp(pairs.length, 1, MAX_WORDS)]);
    for (long pair : pairs) {
      mask.words[mask.wordOf(pair)] |= 1L << pair;
    }
    return mask;
  }

  public boolean mayHave(long pair) {
    return (words[wordOf(pair)] & (1L << pair)) != 0;
  }

  private int wordOf(long pair) {
    return Math.floorMod(pair / Long.SIZE, words.length);
  }
}
