package io.ringstream.platform.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class TimeToFullEstimatorTest {
  private final TimeToFullEstimator trend = new TimeToFullEstimator();

  @Test
  void whatDoesNotGrowIsNeverFull() {
    assertThat(trend.secondsUntilFull(0, 0.5)).isInfinite();
    assertThat(trend.secondsUntilFull(60, 0.5)).isInfinite();
  }

  @Test
  void aDiskThatOnlyItsForestMayFillIsFull() {
    assertThat(trend.secondsUntilFull(0, Math.nextDown(1.0))).isZero();
  }

  @Test
  void steadyGrowthGoesOn() {
    trend.secondsUntilFull(0, 0.4);
    assertThat(trend.secondsUntilFull(600, 0.5)).isCloseTo(3_000, within(1.0));
  }

  @Test
  void aCutDoesNotHideTheGrowthAfterIt() {
    trend.secondsUntilFull(0, 0.9);
    trend.secondsUntilFull(60, 0.4);
    assertThat(trend.secondsUntilFull(660, 0.5)).isCloseTo(3_000, within(1.0));
  }

  @Test
  void aBurstIsForgottenAfterAnHour() {
    trend.secondsUntilFull(0, 0.1);
    trend.secondsUntilFull(60, 0.5);
    assertThat(trend.secondsUntilFull(3_650, 0.5)).isInfinite();
  }
}
