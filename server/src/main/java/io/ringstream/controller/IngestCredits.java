package io.ringstream.controller;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Backpressure on ingest: it bounds the ring's lag by granting each shard credit for a number of
 * links.
 *
 * <p>The ring may be about a second behind, at its recent speed. When it is further behind, as
 * after a repair, the shards get a quarter of what it takes in, so that it gains and yet ingest
 * goes on. A stalled ring does not throttle ingest, since waiting for it would not help it.
 */
final class IngestCredits {
  static final long UNLIMITED = Long.MAX_VALUE;

  /** A shard reads this many links for one request. With fewer, each costs more messages. */
  private static final long RUN_LINKS = 32_000;

  /**
   * An upper limit on the lag that is allowed for such a read, so that questions do not time out.
   */
  private static final double MAX_RUN_SECONDS = 1.5;

  /** The same two for a ring with homes, which lags by up to three rounds even when it keeps up. */
  private static final long ROUNDS_LINKS = 150_000;

  private static final double MAX_ROUNDS_SECONDS = 2;

  private static final long LAG_MILLIS = 1_000;

  private static final double SHARE_WHILE_BEHIND = 0.25;

  /** The minimum claim, so that a shard with an empty queue has some credit for the next batch. */
  private static final long LEAST_CLAIM_LINKS = 4_096;

  private long[] claims = {};
  private final BurstLimit burst = new BurstLimit();
  private final CatchUpCredit catchUp = new CatchUpCredit();
  private long lastFed = -1;
  private long lastSaved;
  private long lastMillis;
  private double recentLinks;
  private double allowance;
  private boolean hasLargeRounds;
  private long credit = UNLIMITED;

  IngestCredits(int shards) {
    growTo(shards);
  }

  void growTo(int shards) {
    int known = claims.length;
    claims = Arrays.copyOf(claims, shards);
    Arrays.fill(claims, known, shards, LEAST_CLAIM_LINKS);
  }

  /** Returns the credit of all shards together. */
  long credit() {
    return Math.min(credit, catchUp.credit());
  }

  CatchUpCredit catchUp() {
    return catchUp;
  }

  /**
   * Returns a shard's share of the credit, which depends on the length of its queue. One that was
   * without a leader has a longer queue than the others, and with an equal part its batches would
   * wait longest for as long as the ring is behind.
   */
  long creditOf(int shard) {
    return (long) Math.ceil((double) credit() * claims[shard] / LongStream.of(claims).sum());
  }

  void waiting(int shard, long links) {
    claims[shard] = LEAST_CLAIM_LINKS + links;
  }

  void setLargeRounds(boolean large) {
    hasLargeRounds = large;
    burst.scaleTo(large ? claims.length : 0);
  }

  void ringStands() {
    lastFed = -1;
    burst.ringStands();
    credit = UNLIMITED;
  }

  void ringMoves(long fed, long saved, long nowMillis) {
    long progress = lastFed < 0 ? 0 : Math.max(0, fed - lastFed);
    long admitted = lastFed < 0 ? 0 : saved - lastSaved;
    recentLinks =
        recentLinks * Math.exp(-(double) Math.max(0, nowMillis - lastMillis) / LAG_MILLIS)
            + progress;
    burst.ringMoves(fed, saved, nowMillis);
    long runs =
        hasLargeRounds
            ? Math.min(ROUNDS_LINKS * claims.length, (long) (MAX_ROUNDS_SECONDS * recentLinks))
            : Math.min(RUN_LINKS * claims.length, (long) (MAX_RUN_SECONDS * recentLinks));
    long limit = Math.max(burst.links(), Math.max(runs, (long) recentLinks));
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
