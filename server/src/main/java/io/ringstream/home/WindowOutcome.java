package io.ringstream.home;

import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * What became of a window.
 *
 * @param failed some of its names may stay reserved for good, so the ring epoch must end
 * @param bundle for the ring; empty if the window changes nothing
 * @param blocks the most that the bundle adds to the builder
 * @param requests how many it sent to homes
 * @param lastHome the node whose reply failed, or else the one that was last to answer the claims;
 *     or {@code NOBODY}
 * @param lateMillis how long after all other homes that one answered
 * @param straggler the node that held it up longest in any step, if its round had a plan
 */
public record WindowOutcome(
    boolean failed,
    byte[] bundle,
    int newNames,
    int blocks,
    int joins,
    int requests,
    boolean boundTwice,
    int lastHome,
    long lateMillis,
    StepMillis steps,
    @Since(FeatureLevels.THIRD) @Nullable Straggler straggler) {
  /** How long a window took to claim its names, to bind them, and to resolve the remaining sets. */
  public record StepMillis(long claim, long bind, long resolve) {}

  static WindowOutcome failedAt(int node) {
    return new WindowOutcome(
        true, new byte[0], 0, 0, 0, 0, false, node, 0, new StepMillis(0, 0, 0), null);
  }
}
