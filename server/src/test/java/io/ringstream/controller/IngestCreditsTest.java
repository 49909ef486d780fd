package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class IngestCreditsTest {
  private static final long ROUND_MILLIS = 20;

  private IngestCredits throttle = new IngestCredits(8);
  private long saved;
  private long fed;
  private long nowMillis;

  @Test
  void aRingThatKeepsUpHoldsNobodyBack() {
    run(10, 900_000, 1_000_000);
    assertThat(saved).isEqualTo(9_000_000);
  }

  @Test
  void aSlowRingFallsAboutASecondBehindAndNoFurther() {
    run(60, 5_000_000, 1_000_000);
    assertThat(saved - fed).isBetween(500_000L, 1_100_000L);
    assertThat(fed).isGreaterThan(55_000_000);
  }

  @Test
  void aVerySlowRingFallsOnlyTwoSecondsBehindAndStaysBusy() {
    run(60, 100_000, 25_000);

    assertThat(saved - fed).isBetween(25_000L, 55_000L);
    assertThat(fed).isEqualTo(60 * 25_000);
  }

  @Test
  @ExpectedToFail(
      value = "After a change of the controller, a slow ring falls too far behind to answer",
      withExceptions = KnownBug.class)
  void aSlowRingNeverLagsForLongerThanAQuestionWaits() {
    long ringPerSecond = 25_000;
    for (int second = 0; second < 30; second++) {
      run(1, 100_000, ringPerSecond);

      KnownBug.showsIn(() -> assertThat((saved - fed) * 1_000 / ringPerSecond).isLessThan(4_500));
    }
  }

  @Test
  void aRingThatWasSlowIsTrustedAgainOnceItHasProvedFast() {
    run(60, 100_000, 25_000);
    run(60, 1_000, 1_000_000);
    assertThat(throttle.credit()).isLessThan(150_000);

    run(1, 5_000_000, 1_000_000);
    run(60, 1_000, 1_000_000);

    assertThat(throttle.credit()).isEqualTo(250_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {3_000, 5_000})
  void aDelayThatDoesNotComeFromTheBacklogKeepsMostOfTheThroughput(long delayMillis) {
    var savedEarlier = new ArrayDeque<Long>();
    for (; nowMillis < 300_000; nowMillis += ROUND_MILLIS) {
      saved += Math.min(throttle.credit(), 100_000 * ROUND_MILLIS / 1_000);
      savedEarlier.add(saved);
      fed = nowMillis < delayMillis ? 0 : savedEarlier.remove();
      throttle.ringMoves(fed, saved, nowMillis);
    }

    assertThat(saved).isGreaterThan(250_000 * nowMillis / delayMillis * 6 / 10);
  }

  @Test
  void manyShardsMayBeFurtherAheadButNotSoFarThatQuestionsGiveUp() {
    throttle = new IngestCredits(64);
    run(60, 5_000_000, 400_000);

    assertThat(saved - fed).isBetween(500_000L, 700_000L);
  }

  @Test
  void afterARepairTheRingGainsWhileIngestGoesOn() {
    saved = 10_000_000;
    run(10, 5_000_000, 1_000_000);
    assertThat(saved - 10_000_000).isBetween(2_000_000L, 3_000_000L);
    run(40, 5_000_000, 1_000_000);
    assertThat(saved - fed).isLessThan(1_100_000);
  }

  @Test
  void aRingThatStandsStillThrottlesNobody() {
    run(5, 1_000_000, 0);
    assertThat(throttle.credit()).isZero();
    throttle.ringStands();
    assertThat(throttle.credit()).isEqualTo(IngestCredits.UNLIMITED);
  }

  @Test
  void aShardWithALongQueueGetsMostOfTheCreditAndAnIdleOneSome() {
    throttle.ringMoves(0, 0, 0);
    throttle.waiting(3, 200_000);

    assertThat(throttle.creditOf(3)).isBetween(throttle.credit() * 3 / 4, throttle.credit());
    assertThat(throttle.creditOf(4)).isPositive();
  }

  private void run(int seconds, long offeredPerSecond, long ringPerSecond) {
    for (long end = nowMillis + 1_000L * seconds; nowMillis < end; nowMillis += ROUND_MILLIS) {
      saved += Math.min(throttle.credit(), offeredPerSecond * ROUND_MILLIS / 1_000);
      fed = Math.min(saved, fed + ringPerSecond * ROUND_MILLIS / 1_000);
      throttle.ringMoves(fed, saved, nowMillis);
    }
  }
}
