package io.ringstream.forest.pairs;

/**
 * Some consecutive entries of a {@link PairFile}, as columns. A row may go on in the next block.
 */
public final class PairBlock {
  public static final int MAX_ENTRIES = 512;

  // The row's name.
  public final long[] low = new long[MAX_ENTRIES];
  public final long[] high = new long[MAX_ENTRIES];

  /** The other name's number, or {@link AnchorNumbers#NONE}. */
  public final int[] anchor = new int[MAX_ENTRIES];

  // The other name, only if it has no number.
  public final long[] otherLow = new long[MAX_ENTRIES];
  public final long[] otherHigh = new long[MAX_ENTRIES];

  public final long[] witness = new long[MAX_ENTRIES];
  public final long[] hour = new long[MAX_ENTRIES];
  public int size;

  /** Copies an entry of that block, which may be this one, to a place here. */
  public void set(int at, PairBlock from, int entry) {
    low[at] = from.low[entry];
    high[at] = from.high[entry];
    anchor[at] = from.anchor[entry];
    witness[at] = from.witness[entry];
    hour[at] = from.hour[entry];
    if (anchor[at] == AnchorNumbers.NONE) {
      otherLow[at] = from.otherLow[entry];
      otherHigh[at] = from.otherHigh[entry];
    }
  }
}
