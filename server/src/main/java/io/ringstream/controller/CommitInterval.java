package io.ringstream.controller;

/**
 * How often a log is written to, at most. An entry costs each replica about a millisecond however
 * small it is, so a busy log waits and gathers; one that has been idle writes at once.
 */
public final class CommitInterval {
  public static final long SHARD_MILLIS = 60;

  private CommitInterval() {}

  /** Every question waits for a round, and every shard's report goes into one. */
  static long controlMillis(int shards) {
    return 25L + shards / 8;
  }
}
