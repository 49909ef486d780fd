package io.ringstream.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import io.ringstream.forest.ForestTotals;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a bulk build found in the links before some positions. A base is stage 0 of its generation.
 *
 * @param totals those of one stage, or of none until the base is built
 * @param digest identifies the outputs of the build that belong to this result
 * @param fold null unless the base has a table of pairs
 */
public record ForestBase(
    long[] positions,
    long links,
    JobMatchCounts counts,
    ForestTotals totals,
    long digest,
    @Since(FeatureLevels.THIRD) @Nullable TableFold fold) {
  public static final int STAGE = 0;

  public ForestBase {
    checkArgument(totals.stages() <= 1, "a base is one stage");
  }

  /** A base without a table of pairs. */
  public ForestBase(
      long[] positions, long links, JobMatchCounts counts, ForestTotals totals, long digest) {
    this(positions, links, counts, totals, digest, null);
  }

  /** A base whose files have yet to be written. */
  public static ForestBase unbuilt(long[] positions) {
    return unbuilt(positions, null);
  }

  public static ForestBase unbuilt(long[] positions, @Nullable TableFold fold) {
    return new ForestBase(positions, 0, JobMatchCounts.NONE, ForestTotals.EMPTY, 0, fold);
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
