package io.ringstream.ring.head;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpPaceTest {
  private static final int HOMES = 10;

  private final CatchUpPace pace = new CatchUpPace(HOMES);
  private long saved = 1_000_000_000;

  @Test
  void roundsAreSmallWhileFewLinksArrive() {
    assertThat(after(1, 0)).isEqualTo(HOMES * CatchUpPace.MIN_LINKS_PER_HOME);
    assertThat(after(20, 1_000)).isEqualTo(HOMES * CatchUpPace.MIN_LINKS_PER_HOME);
  }

  @Test
  void roundsGrowUntilTheyGainOnTheLinksThatArrive() {
    assertThat(after(20, 200_000)).isBetween(490_000L, 500_000L);
  }

  @Test
  void nothingLimitsThemWhenNoLinksArrive() {
    assertThat(after(2, 0)).isEqualTo(Long.MAX_VALUE);
  }

  private long after(int rounds, long arrivalsEach) {
    long links = 0;
    for (int round = 0; round < rounds; round++) {
      saved += arrivalsEach;
      pace.noteSaved(saved);
      links = pace.beginRound();
    }
    return links;
  }
}
