package io.ringstream.ring.head;

/**
 * Sizes the rounds of a ring that catches up beside the serving one. Each exchange of a round
 * reaches all nodes at once, and the serving ring's letters wait behind it. So while links arrive,
 * rounds are only as large as it takes to gain on them steadily. See journal/cuts-beside-a-scan.md.
 */
final class CatchUpPace {
  /** With fewer, a round's messages would cost more than its links. */
  static final long MIN_LINKS_PER_HOME = 16_384;

  /** It takes in this many links for each that arrives. Below 1.5, the controller slows senders. */
  private static final double LEAD = 2.5;

  /** One round that was held up changes the next only by this part. */
  private static final double WEIGHT_OF_LAST_ROUND = 0.25;

  private final long minLinks;
  private long saved;
  private long savedAtLastRound = -1;
  private double usualArrivals;

  CatchUpPace(int homeNodes) {
    this.minLinks = MIN_LINKS_PER_HOME * homeNodes;
  }

  /** Takes the sum of the newest watermark's positions. */
  void noteSaved(long links) {
    saved = Math.max(saved, links);
  }

  /** The most links of a round that begins now. */
  long beginRound() {
    boolean isFirst = savedAtLastRound < 0;
    long arrivals = isFirst ? 0 : saved - savedAtLastRound;
    savedAtLastRound = saved;
    usualArrivals += WEIGHT_OF_LAST_ROUND * (arrivals - usualArrivals);
    boolean isAlone = !isFirst && usualArrivals < 1;
    return isAlone ? Long.MAX_VALUE : Math.max(minLinks, (long) (LEAD * usualArrivals));
  }
}
