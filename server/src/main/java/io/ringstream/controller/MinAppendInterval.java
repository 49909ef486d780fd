package io.ringstream.controller;

/**
 * The minimum time between two appends to a Raft log. An entry costs each replica about a
 * millisecond however small it is, so a busy leader waits and batches its writes; an idle one
 * appends at once.
 */
public final class MinAppendInterval {
  public static final long SHARD_MILLIS = 60;

  /** Every question waits for a round of the controller, and every shard's report goes into one. */
  static final long CONTROLLER_MILLIS = 25;

  private MinAppendInterval() {}

  /**
   * Each reply brings that shard's next report. So after a round of many requests, the controller
   * waits long enough to keep them to 400 a second, on up to 160 shards.
   */
  static long afterRoundMillis(int requests) {
    return Math.min(requests * 5L / 2, 400);
  }
}
