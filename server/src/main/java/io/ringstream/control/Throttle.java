package io.ringstream.control;

/**
 * Keeps the ring's lag bounded, by telling the shards how many links they may take.
 *
 * <p>The ring may be about a second behind, at its recent speed. When it is further behind, as
 * after a repair, the shards get a quarter of what it takes in, so that it gains and yet ingest
 * goes on. A ring that stands still throttles nobody, since waiting for it would not help it.
 */
final class Throttle {
  static final long UNLIMITED = Long.MAX_VALUE;
  private static final long MIN_LAG_LINKS = 250_000;

  /** Enough for a run that the atlas will thin. With less, a slow ring would never get its help. */
  private static final long RUN_LINKS = 32_000;

  /** But not so long that questions would give up waiting. */
  private static final double MAX_RUN_SECONDS = 1.5;

  private static final long LAG_MILLIS = 1_000;
  private static final double SHARE_WHILE_BEHIND = 0.25;

  private final int shards;
  private long lastFed = -1;
  private long lastSaved;
  private long lastMillis;
  private double recentLinks;
  private double allowance;
  private long credit = UNLIMITED;

  Throttle(int shards) {
    this.shards = shards;
  }

  /** For all shards together. */
  long credit() {
    return credit;
  }

  void ringStands() {
    lastFed = -1;
    credit = UNLIMITED;
  }

  void ringMoves(long fed, long saved, long nowMillis) {
    long progress = lastFed < 0 ? 0 : Math.max(0, fed - lastFed);
    long admitted = lastFed < 0 ? 0 : saved - lastSaved;
    recentLinks =
        recentLinks * Math.exp(-(double) Math.max(0, nowMillis - lastMillis) / LAG_MILLIS)
            + progress;
    long runs = Math.min(RUN_LINKS * shards, (long) (MAX_RUN_SECONDS * recentLinks));
    long limit = Math.max(MIN_LAG_LINKS, Math.max(runs, (long) recentLinks));
    long headroom = limit - (saved - fed);
    allowance =
        headroom > 0
            ? 0
            : Math.min((double) limit, allowance + SHARE_WHILE_BEHIND * progress - admitted);
    credit = Math.max(0, Math.max(headroom, (long) allowance));
    lastFed = fed;
    lastSaved = saved;
    lastMillis = nowMillis;
  }
}
