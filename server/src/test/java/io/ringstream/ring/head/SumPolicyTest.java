package io.ringstream.ring.head;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.home.WindowOutcome;
import io.ringstream.home.WindowOutcome.StepMillis;
import io.ringstream.home.WindowOutcome.Sums;
import java.util.List;
import org.junit.jupiter.api.Test;

class SumPolicyTest {
  private final SumPolicy policy = new SumPolicy();

  @Test
  void aScanOfFewSitesIsNotSummed() {
    feed(20, null);

    assertThat(policy.sumsGrowths()).isFalse();
  }

  @Test
  void aMixedScanIsSummedAlsoOnceThatHasMadeItsBlocksFew() {
    feed(1_500, null);
    assertThat(policy.sumsGrowths()).isTrue();

    feed(40, new Sums(750, 40, List.of()));
    assertThat(policy.sumsGrowths()).isTrue();
  }

  @Test
  void growthsOfDifferentSetsAreTriedOnlyNowAndThen() {
    int trials = 0;
    for (int round = 0; round < 100; round++) {
      trials += policy.sumsGrowths() ? 1 : 0;
      feed(1_500, policy.sumsGrowths() ? new Sums(750, 1_500, List.of()) : null);
    }

    assertThat(trials).isBetween(2, 10);
  }

  private void feed(int blocks, Sums sums) {
    var steps = new StepMillis(0, 0, 0);
    policy.windowEnded(
        1_000,
        new WindowOutcome(false, new byte[0], 0, blocks, 0, 0, false, 0, 0, steps, null, sums));
    policy.roundEnded();
  }
}
