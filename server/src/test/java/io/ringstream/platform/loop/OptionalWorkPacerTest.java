package io.ringstream.platform.loop;

import static io.ringstream.platform.loop.OptionalWorkPacer.restNanos;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OptionalWorkPacerTest {
  @Test
  void workIsFreeWhileTheOtherThreadsLeaveMostOfTheNodeIdle() {
    assertThat(restNanos(1_000, 0.06)).isZero();
    assertThat(restNanos(1_000, 0.4)).isZero();
  }

  @Test
  void theRestGrowsWithTheOthersUseUpToALimit() {
    assertThat(restNanos(1_000, 0.55)).isBetween(19_000L, 21_000L);
    assertThat(restNanos(1_000, 0.9)).isEqualTo(40_000);
    assertThat(restNanos(1_000, Double.POSITIVE_INFINITY)).isEqualTo(40_000);
  }
}
