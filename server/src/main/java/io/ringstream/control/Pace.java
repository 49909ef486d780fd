package io.ringstream.control;

/** How often a shard or control writes to its log, at most. */
public final class Pace {
  private Pace() {}

  /**
   * A log costs by the entry, and control hears of every shard's; so more shards go more slowly.
   */
  public static long millis(int shards) {
    return 15L + shards / 3;
  }
}
