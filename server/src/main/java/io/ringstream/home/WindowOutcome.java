package io.ringstream.home;

import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What became of a window.
 *
 * @param failed some of its names may stay reserved, so the attempt must be abandoned
 * @param bundle for the ring; empty if the window changes nothing
 * @param blocks the most that its bundles add to the builder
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
    @Since(FeatureLevels.THIRD) @Nullable Straggler straggler,
    @Since(FeatureLevels.THIRD) @Nullable Sums sums) {
  /** How long a window took to claim its names, to bind them, and to resolve the remaining sets. */
  public record StepMillis(long claim, long bind, long resolve) {}

  /**
   * What the homes made of a round's growths, as far as one window knows.
   *
   * @param taken how many of its own growths they took
   * @param blocks the most that the bundles add to the builder
   * @param bundles some homes' sums, of the growths of all windows
   */
  public record Sums(int taken, int blocks, List<byte[]> bundles) {}

  /** All that it brings for the ring. */
  public List<byte[]> bundles() {
    return Stream.concat(Stream.of(bundle), sums == null ? Stream.empty() : sums.bundles().stream())
        .filter(bytes -> bytes.length > 0)
        .toList();
  }

  public long bundleBytes() {
    return bundles().stream().mapToLong(bytes -> bytes.length).sum();
  }

  static WindowOutcome failedAt(int node) {
    return new WindowOutcome(
        true, new byte[0], 0, 0, 0, 0, false, node, 0, new StepMillis(0, 0, 0), null, null);
  }
}
