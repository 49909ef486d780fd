package io.ringstream.platform.codec;

import io.ringstream.platform.disk.NewerFormatException;

/**
 * A range of feature levels. A level stands for one set of messages and stored formats, like
 * Kafka's metadata version. The controller commits the cluster's level, and every node writes and
 * sends only what that level has. So releases whose ranges include it can run side by side, and
 * open each other's folders.
 */
public record FeatureLevels(int oldest, int newest) {
  /**
   * The level of version 0.3.0, and of earlier folders. The controller leaves it in its first
   * round.
   */
  public static final int FIRST = 1;

  /** The level of version 0.3.1. */
  public static final int SECOND = 2;

  /** The level of version 0.4.0. */
  public static final int THIRD = 3;

  /** The level of version 0.4.1. */
  public static final int FOURTH = 4;

  /** The levels at which this release can run. */
  public static final FeatureLevels SUPPORTED = new FeatureLevels(SECOND, FOURTH);

  public boolean includes(int level) {
    return oldest <= level && level <= newest;
  }

  /** Refuses the data of a cluster that a later release has finalized. */
  public void requireReadable(int level) {
    if (level > newest) {
      throw new NewerFormatException(
          "The cluster is at feature level %d, and this release runs only at %s: run a later release."
              .formatted(level, this));
    }
  }

  public boolean overlaps(FeatureLevels other) {
    return oldest <= other.newest && other.oldest <= newest;
  }

  /** The levels that remain once a cluster has reached that one, since it never goes back. */
  public FeatureLevels from(int reached) {
    return new FeatureLevels(Math.max(oldest, reached), newest);
  }

  @Override
  public String toString() {
    return oldest == newest ? "level " + oldest : "levels " + oldest + " to " + newest;
  }
}
