package io.ringstream.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.forest.Extent;
import io.ringstream.forest.Tally;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GenerationTest {
  private static final Tally STAGE = new Tally(new Extent(100, 7), 4, 4, 4, 2, 3);

  private final Generation before = Generation.empty(1, 0, 1).restartedFrom(Checkpoint.empty(1));
  private final Generation repaired =
      before.restartedFrom(
          new Checkpoint(5, new long[] {9}, 9, OrderCounts.NONE, List.of(STAGE, STAGE)));

  @Test
  void onlyTheCheckpointsBuilderMayBeAheadOfIt() {
    assertThat(IntStream.range(0, 3).filter(stage -> repaired.mayBeAhead(stage, before.layout())))
        .containsExactly(1);
  }

  @Test
  void aFullRingStandsExactlyAtItsCheckpoint() {
    assertThat(repaired.withFullAt(8).mayBeAhead(1, before.layout())).isFalse();
  }

  @Test
  void aStageThatMissedALayoutCannotKnowWhatLiesUpstream() {
    assertThat(repaired.restartedFrom(repaired.base()).mayBeAhead(1, before.layout())).isFalse();
  }
}
