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
  void aGenerationThatGainsCostsIngestNothing() {
    run(11_000, 1_200);

    assertThat(fed).isEqualTo(saved);
    assertThat(refused).isZero();
  }

  @Test
  void aGenerationThatStandsStillThrottlesNobody() {
    run(8_000, 150);
    assertThat(refused).isPositive();

    run(0, 40);
    assertThat(credits.credit()).isEqualTo(IngestCredits.UNLIMITED);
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
