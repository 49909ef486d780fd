package io.ringstream.ring.head;

import io.ringstream.metadata.GenerationPurpose;

/**
 * How a ring reads the shards. It is all that rounds know of what their generation is for, and is
 * fixed for a ring epoch.
 *
 * @param mayReadLive while the ring answers questions, its newest links go before other reads
 * @param isSelective it takes few of the links that it reads
 * @param checkpointsWhenCaughtUp it ends an era as soon as it has reached a target, full or not
 * @param givesWay until it answers questions, its rounds are sized by a {@link CatchUpPace}
 */
record ReadPolicy(
    boolean mayReadLive, boolean isSelective, boolean checkpointsWhenCaughtUp, boolean givesWay) {
  static final ReadPolicy ALL_LINKS = new ReadPolicy(true, false, false, false);

  /** A job takes effect only when a checkpoint covers its scope. */
  static final ReadPolicy ALL_LINKS_TO_A_CHECKPOINT = new ReadPolicy(true, false, true, true);

  /** The same, but no answers are given until it has caught up. */
  static final ReadPolicy ALL_LINKS_AT_FULL_SPEED = new ReadPolicy(true, false, true, false);

  /** It reads like a ring that is catching up, and so never delays the main forest's feed. */
  static final ReadPolicy FEW_LINKS = new ReadPolicy(false, true, false, false);

  /** A shard that is further ahead than this is read as history, even for the serving ring. */
  private static final long MAX_LIVE_LINKS = 4_000_000;

  /** A selective ring passes over this many links in the time in which it would feed one again. */
  private static final int SKIPPED_PER_LINK = 8;

  static ReadPolicy of(GenerationPurpose purpose) {
    return switch (purpose) {
      case SERVING -> ALL_LINKS;
      case FOR_JOBS, FOLD -> ALL_LINKS_TO_A_CHECKPOINT;
      case REPLACEMENT -> ALL_LINKS_AT_FULL_SPEED;
      case SERVING_VIEW, NEXT_OF_VIEW -> FEW_LINKS;
    };
  }

  boolean readsLive(boolean answersQuestions, long linksBehind) {
    return mayReadLive && answersQuestions && linksBehind <= MAX_LIVE_LINKS;
  }

  /** What a window would cost to feed again, in links. */
  long replayLinks(long positionsRead, long linksTaken) {
    return isSelective
        ? linksTaken + Math.ceilDiv(positionsRead - linksTaken, SKIPPED_PER_LINK)
        : positionsRead;
  }
}
