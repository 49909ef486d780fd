package io.ringstream.forest.pairs;

/**
 * Some consecutive entries of a {@link PairFile}, as columns. A row may go on in the next block.
 * Whoever fills a block also says which anchor each number stands for.
 */
public final class PairBlock {
  public static final int MAX_ENTRIES = 512;

  // The row's name.
  public final long[] low = new long[MAX_ENTRIES];
  public final long[] high = new long[MAX_ENTRIES];

  /** The number of the other name. */
  public final int[] anchor = new int[MAX_ENTRIES];

  public final long[] witness = new long[MAX_ENTRIES];
  public final long[] hour = new long[MAX_ENTRIES];
  public int size;

  /** The anchors that no earlier block has had, low half first. Their numbers are consecutive. */
  public final long[] newAnchors = new long[2 * MAX_ENTRIES];

  public int firstNewAnchor;
  public int newAnchorCount;
}
