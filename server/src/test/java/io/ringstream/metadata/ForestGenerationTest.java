package io.ringstream.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.forest.ForestTotals;
import io.ringstream.forest.StageStats;
import io.ringstream.forest.journal.JournalOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForestGenerationTest {
  private static final StageStats STAGE =
      new StageStats(new JournalOffset(100, 7), 4, 4, 4, 2, 3, List.of());

  private final ForestGeneration before =
      ForestGeneration.empty(1, 0, 1).restartedFrom(RingCheckpoint.empty(1));
  private final ForestGeneration repaired =
      before.restartedFrom(
          new RingCheckpoint(
              5,
              new long[] {9},
              9,
              JobMatchCounts.NONE,
              ForestTotals.EMPTY,
              List.of(STAGE, STAGE)));

  @Test
  void aNewRingEpochLeavesOutTheRetiredStagesAndKeepsTheirTotals() {
    var assignment = new StageAssignment(0, 1);
    ForestGeneration next =
        repaired
            .with(new RingAssignment(assignment, 0, List.of(assignment, assignment, assignment)))
            .with(new DirectoryAssignment(List.of(List.of(0)), 1, 1))
            .restartedFrom(repaired.base());

    assertThat(next.ring().stageNumbers()).containsExactly(1);
    assertThat(next.base().stages()).hasSize(1);
    assertThat(next.base().totals()).isEqualTo(repaired.base().totals());
  }
}
