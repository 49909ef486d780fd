package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Sensors offer 10,000 links a tick, and a job's generation begins a million links behind. */
class CatchUpCreditTest {
  private static final long TICK_MILLIS = 100;
  private static final long OFFERED = 10_000;

  private final IngestCredits credits = new IngestCredits(1);
  private long nowMillis;
  private long saved = 1_000_000;
  private long fed;
  private long refused;

  @Test
  void aGenerationThatIsSlowerThanIngestCatchesUpWhileIngestGoesOn() {
    run(8_000, 600);

    assertThat(fed).isEqualTo(saved);
    assertThat(saved).isGreaterThan(3_000_000);
  }

  @Test
  void aGenerationThatGainsWellCostsIngestNothing() {
    saved = 10_000_000;
    run(16_000, 2_000);

    assertThat(fed).isEqualTo(saved);
    assertThat(refused).isZero();
  }

  @Test
  void aGenerationThatBarelyGainsStillEnds() {
    saved = 10_000_000;
    run(10_100, 3_200);

    assertThat(fed).isEqualTo(saved);
  }

  @Test
  void neitherASlowStartNorLargeRoundsNorAFailureCostIngestAnything() {
    saved = 10_000_000;
    runInRounds(100_000, 13, 5);
    runInRounds(300_000, 13, 20);
    fed -= 1_000_000;
    run(0, 70);
    runInRounds(300_000, 13, 100);

    assertThat(fed).isEqualTo(saved);
    assertThat(refused).isZero();
  }

  @Test
  void sendersThatAreSlowedGetCreditBetweenTheRoundsToo() {
    saved = 10_000_000;
    runInRounds(156_000, 13, 40);
    long before = saved;

    run(0, 10);

    assertThat(saved - before).isBetween(75_000L, 85_000L);
  }

  @Test
  void aGenerationThatStandsStillThrottlesNobody() {
    run(8_000, 150);
    assertThat(refused).isPositive();

    run(0, 40);
    assertThat(credits.credit()).isEqualTo(IngestCredits.UNLIMITED);
  }

  private void runInRounds(long links, int ticksEach, int rounds) {
    for (int round = 0; round < rounds; round++) {
      run(0, ticksEach - 1);
      run(links, 1);
    }
  }

  private void run(long linksPerTick, int maxTicks) {
    for (int tick = 0; tick < maxTicks && fed < saved; tick++) {
      long admitted = Math.min(OFFERED, credits.credit());
      refused += OFFERED - admitted;
      saved += admitted;
      fed = Math.min(saved, fed + linksPerTick);
      nowMillis += TICK_MILLIS;
      credits.catchUp().observe(fed, saved, saved, nowMillis);
    }
  }
}
