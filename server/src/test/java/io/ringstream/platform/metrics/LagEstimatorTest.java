package io.ringstream.platform.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class LagEstimatorTest {
  private final LagEstimator lag = new LagEstimator();

  @Test
  void aRingThatHasTakenEveryLinkHasNoLag() {
    assertThat(lag.seconds(0, 100, 0)).isZero();
    assertThat(lag.seconds(60, 100, 0)).isZero();
    assertThat(lag.seconds(120, 900, 0)).isZero();
  }

  @Test
  void atASteadyRateTheLagIsExactThoughScrapesAreRare() {
    lag.seconds(0, 0, 0);
    assertThat(lag.seconds(15, 15_000, 200)).isCloseTo(0.2, within(1e-9));
    assertThat(lag.seconds(30, 30_000, 15_100)).isCloseTo(15.1, within(1e-9));
  }

  @Test
  void theLagOfAStoppedRingGrowsThoughNoLinksArrive() {
    lag.seconds(0, 100, 0);
    for (int second = 1; second <= 5_000; second++) {
      assertThat(lag.seconds(second, 101, 1)).isEqualTo(second);
    }
    assertThat(lag.seconds(5_001, 101, 0)).isZero();
  }

  @Test
  void linksFromBeforeTheFirstScrapeAgeFromThen() {
    assertThat(lag.seconds(10, 500, 400)).isZero();
    assertThat(lag.seconds(40, 600, 300)).isEqualTo(30);
  }
}
