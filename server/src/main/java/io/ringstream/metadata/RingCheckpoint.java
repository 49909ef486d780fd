package io.ringstream.metadata;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonAlias;
import io.ringstream.forest.ForestTotals;
import io.ringstream.forest.StageStats;
import java.util.List;

/**
 * A consistent checkpoint, to which all stages can be rolled back together. The stages hold all
 * links before its positions, and may hold some later ones.
 *
 * @param watermark the watermark at exactly this point, or {@link #BETWEEN_WATERMARKS}
 * @param retired the totals of the stages before the first of {@code stages}
 * @param stages for each stage in memory; all but the last are sealed
 */
public record RingCheckpoint(
    long watermark,
    long[] positions,
    long links,
    @JsonAlias("dropped") JobMatchCounts counts,
    ForestTotals retired,
    List<StageStats> stages)
    implements ForestProgress {
  public static final long BETWEEN_WATERMARKS = -1;

  public RingCheckpoint {
    retired = requireNonNullElse(retired, ForestTotals.EMPTY);
  }

  public static RingCheckpoint empty(int shards) {
    return new RingCheckpoint(
        BETWEEN_WATERMARKS,
        new long[shards],
        0,
        JobMatchCounts.NONE,
        ForestTotals.EMPTY,
        List.of());
  }

  public int firstStage() {
    return retired.stages();
  }

  /** The number of all its stages, the retired ones included. */
  public int endStage() {
    return firstStage() + stages.size();
  }

  public int blocks(int stage) {
    return stage < endStage() ? (int) stages.get(stage - firstStage()).blocks() : 0;
  }

  /** The same point, with the stages before that one counted as retired. */
  public RingCheckpoint startingAt(int stage) {
    int count = Math.max(0, stage - firstStage());
    return startingAfter(retired.plus(stages.subList(0, count)))
        .withStages(List.copyOf(stages.subList(count, stages.size())));
  }

  /** The same positions, before any stage in memory has been passed. */
  public RingCheckpoint startingAfter(ForestTotals totals) {
    return new RingCheckpoint(watermark, positions, links, counts, totals, List.of());
  }

  public RingCheckpoint withStages(List<StageStats> newStages) {
    return new RingCheckpoint(watermark, positions, links, counts, retired, newStages);
  }

  public RingCheckpoint withStagesOf(RingCheckpoint other) {
    return startingAfter(other.retired).withStages(other.stages);
  }

  @Override
  public long blocks() {
    // With homes, a name takes no block.
    return Math.max(totals().blocks(), totals().entities());
  }

  public ForestTotals totals() {
    return retired.plus(stages);
  }
}
