package io.ringstream.ring.head;

import io.ringstream.home.WindowOutcome;

/**
 * Decides whether the homes sum the next round's growths. That costs about 25 bytes for each growth
 * on its way to a home, so it is done only while the builder would get many blocks, and while
 * windows have their sets in common.
 */
final class SumPolicy {
  private static final int LINKS_PER_BLOCK = 16;
  private static final int MAX_PAUSE_ROUNDS = 64;

  private long links;
  private long blocks;
  private long takenGrowths;
  private long blocksOfSums;
  private boolean isTrial;
  private boolean hasManyBlocks;
  private int roundsToPause;
  private int lastPauseRounds;

  boolean sumsGrowths() {
    return hasManyBlocks && roundsToPause == 0;
  }

  void windowEnded(long windowLinks, WindowOutcome outcome) {
    links += windowLinks;
    blocks += outcome.blocks();
    WindowOutcome.Sums sums = outcome.sums();
    if (sums != null) {
      isTrial = true;
      takenGrowths += sums.taken();
      blocksOfSums += sums.blocks();
    }
  }

  /** A growth takes up to two blocks, so the sums gain if they have halved the growths. */
  void roundEnded() {
    hasManyBlocks = (blocks - blocksOfSums + 2 * takenGrowths) * LINKS_PER_BLOCK >= links;
    if (isTrial) {
      boolean gained = blocksOfSums < takenGrowths;
      lastPauseRounds = gained ? 0 : Math.clamp(2L * lastPauseRounds, 1, MAX_PAUSE_ROUNDS);
      roundsToPause = lastPauseRounds;
    } else {
      roundsToPause = Math.max(0, roundsToPause - 1);
    }
    links = 0;
    blocks = 0;
    takenGrowths = 0;
    blocksOfSums = 0;
    isTrial = false;
  }
}
