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
   * waits long enough to keep them to 400 a second, on up to 160 shards. A gatherer's request
   * counts twice, since it has a row's reports. That is 40 ms on 64 nodes, and 80 on 256.
   */
  static long afterRoundMillis(int direct, int gathered) {
    return Math.min(Math.max(direct, 2L * gathered) * 5 / 2, 400);
  }
}
