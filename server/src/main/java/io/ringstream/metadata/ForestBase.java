package io.ringstream.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import io.ringstream.forest.ForestTotals;
import java.util.List;

/**
 * What a bulk build found in the links before some positions. A base is stage 0 of its generation.
 *
 * @param totals those of one stage, or of none until the base is built
 * @param digest identifies the outputs of the build that belong to this result
 */
public record ForestBase(
    long[] positions, long links, JobMatchCounts counts, ForestTotals totals, long digest) {
  public static final int STAGE = 0;

  public ForestBase {
    checkArgument(totals.stages() <= 1, "a base is one stage");
  }

  /** A base whose files have yet to be written. */
  public static ForestBase unbuilt(long[] positions) {
    return new ForestBase(positions, 0, JobMatchCounts.NONE, ForestTotals.EMPTY, 0);
  }

  public boolean isBuilt() {
    return totals.stages() == 1;
  }

  /** The point from which the live forest starts. */
  public RingCheckpoint checkpoint() {
    return new RingCheckpoint(
        RingCheckpoint.BETWEEN_WATERMARKS, positions, links, counts, totals, List.of());
  }
}
