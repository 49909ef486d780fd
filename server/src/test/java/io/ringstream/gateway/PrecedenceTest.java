package io.ringstream.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PrecedenceTest {
  private int claimsInForce;
  private final Precedence precedence =
      new Precedence(
          () -> {
            claimsInForce++;
            return () -> claimsInForce--;
          });

  @Test
  void itEndsSoonAfterTheStartAndReturnsForACrowd() {
    precedence.started();
    precedence.crowded();
    assertThat(ticksFirstOutOf(100, () -> {})).isEqualTo(Precedence.COLD_TICKS);

    precedence.crowded();
    assertThat(ticksFirstOutOf(100, () -> {})).isEqualTo(Precedence.CROWD_TICKS);
  }

  @Test
  void aCrowdThatNeverLeavesGetsItForTwoMinutesAndThenAFifthOfTheTime() {
    assertThat(ticksFirstOutOf(120, precedence::crowded)).isEqualTo(120);
    assertThat(ticksFirstOutOf(1_000, precedence::crowded)).isEqualTo(200);
  }

  private int ticksFirstOutOf(int ticks, Runnable beforeEach) {
    int first = 0;
    for (int tick = 0; tick < ticks; tick++) {
      beforeEach.run();
      first += claimsInForce;
      precedence.tick();
    }
    return first;
  }
}
