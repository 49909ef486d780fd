package io.ringstream.ring.head;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.forest.ForestTotals;
import io.ringstream.forest.StageStats;
import io.ringstream.forest.journal.JournalOffset;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.RingCheckpoint;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckpointTrackerTest {
  private final CheckpointTracker progress = new CheckpointTracker(RingCheckpoint.empty(1));

  /** Otherwise a ring message that needs more stages than fit in memory would wait for ever. */
  @Test
  void stagesThatAWaitingRingMessageHasSealedCountThoughItsLinksDoNot() {
    progress.returned(0, point(10, 0, 1));

    progress.passed(1, point(500, 0, 3));

    assertThat(progress.point().fed()).isEqualTo(10);
    assertThat(progress.point().endStage()).isEqualTo(3);
  }

  @Test
  void nothingGoesBackWhenReportsOvertakeEachOther() {
    progress.passed(5, point(500, 2, 4));
    progress.returned(3, point(300, 0, 5));
    progress.returned(2, point(200, 0, 4));
    progress.passed(6, point(600, 3, 4));

    assertThat(progress.point().fed()).isEqualTo(300);
    assertThat(progress.point().firstStage()).isEqualTo(3);
    assertThat(progress.point().endStage()).isEqualTo(5);
    assertThat(progress.point().totals().entities()).isEqualTo(5 * 4);
  }

  private static RingCheckpoint point(long position, int firstStage, int endStage) {
    var stage = new StageStats(new JournalOffset(100, 7), 4, 4, 4, 2, 3, List.of());
    return new RingCheckpoint(
            RingCheckpoint.BETWEEN_WATERMARKS,
            new long[] {position},
            position,
            JobMatchCounts.NONE,
            ForestTotals.EMPTY,
            Collections.nCopies(endStage, stage))
        .startingAt(firstStage);
  }
}
