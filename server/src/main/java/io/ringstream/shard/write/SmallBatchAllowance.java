package io.ringstream.shard.write;

/**
 * Lets small batches into a shard that has no credit. One large batch can use up seconds of credit,
 * and quiet producers should not be refused because of that. The allowance is earned only by links
 * that did have credit, so the ring's lag stays bounded.
 */
final class SmallBatchAllowance {
  private static final long MAX_LINKS = 4_096;
  private static final long MAX_BATCH_LINKS = 256;
  private static final int EARNED_ONE_IN = 16;

  private long links = MAX_LINKS;

  void earn(long creditedLinks) {
    links = Math.min(MAX_LINKS, links + creditedLinks / EARNED_ONE_IN);
  }

  /**
   * Charges a batch to the allowance. Returns false, with nothing spent, if the batch is not small
   * or too little is left.
   */
  boolean spend(long batchLinks) {
    long cost = Math.max(1, batchLinks);
    boolean fits = cost <= Math.min(MAX_BATCH_LINKS, links);
    links -= fits ? cost : 0;
    return fits;
  }
}
