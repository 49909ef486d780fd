package io.ringstream.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.forest.Extent;
import io.ringstream.forest.ForestTotals;
import io.ringstream.forest.Tally;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GenerationTest {
  private static final Tally STAGE = new Tally(new Extent(100, 7), 4, 4, 4, 2, 3, List.of());

  private final Generation before = Generation.empty(1, 0, 1).restartedFrom(Checkpoint.empty(1));
  private final Generation repaired =
      before.restartedFrom(
          new Checkpoint(
              5, new long[] {9}, 9, OrderCounts.NONE, ForestTotals.EMPTY, List.of(STAGE, STAGE)));

  @Test
  void onlyTheCheckpointsBuilderMayBeAheadOfIt() {
    assertThat(IntStream.range(0, 3).filter(stage -> repaired.mayBeAhead(stage, before.layout())))
        .containsExactly(1);
  }

  @Test
  void aNewLayoutLeavesOutTheRetiredStagesAndKeepsTheirTotals() {
    var post = new Post(0, 1, List.of());
    Generation next =
        repaired
            .with(new RingLayout(post, 0, List.of(post, post, post)))
            .with(new DirectoryLayout(List.of(List.of(0)), 1, 1))
            .restartedFrom(repaired.base());

    assertThat(next.ring().stageNumbers()).containsExactly(1);
    assertThat(next.base().stages()).hasSize(1);
    assertThat(next.base().totals()).isEqualTo(repaired.base().totals());
  }

  @Test
  void aStageThatMissedALayoutCannotKnowWhatLiesUpstream() {
    assertThat(repaired.restartedFrom(repaired.base()).mayBeAhead(1, before.layout())).isFalse();
  }
}
