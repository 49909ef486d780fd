package io.ringstream.controller;

/**
 * The minimum time between two appends to a Raft log. An entry costs each replica about a
 * millisecond however small it is, so a busy leader waits and batches its writes; an idle one
 * appends at once.
 */
public final class MinAppendInterval {
  public static final long SHARD_MILLIS = 60;

  private MinAppendInterval() {}

  /**
   * The controller's interval. Every question waits for a round, and every shard's report goes into
   * one.
   */
  static long controllerMillis(int shards) {
    return 25L + shards / 8;
  }
}
