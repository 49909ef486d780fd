package io.ringstream.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EventLoopPriorityBoostTest {
  private int claimsInForce;
  private final EventLoopPriorityBoost priorityBoost =
      new EventLoopPriorityBoost(
          () -> {
            claimsInForce++;
            return () -> claimsInForce--;
          });

  @Test
  void itEndsSoonAfterTheStartAndReturnsForACrowd() {
    priorityBoost.started();
    priorityBoost.crowded();
    assertThat(ticksFirstOutOf(100, () -> {})).isEqualTo(EventLoopPriorityBoost.COLD_TICKS);

    priorityBoost.crowded();
    assertThat(ticksFirstOutOf(100, () -> {})).isEqualTo(EventLoopPriorityBoost.CROWD_TICKS);
  }

  @Test
  void aCrowdThatNeverLeavesGetsItForTwoMinutesAndThenAFifthOfTheTime() {
    assertThat(ticksFirstOutOf(120, priorityBoost::crowded)).isEqualTo(120);
    assertThat(ticksFirstOutOf(1_000, priorityBoost::crowded)).isEqualTo(200);
  }

  private int ticksFirstOutOf(int ticks, Runnable beforeEach) {
    int first = 0;
    for (int tick = 0; tick < ticks; tick++) {
      beforeEach.run();
      first += claimsInForce;
      priorityBoost.tick();
    }
    return first;
  }
}
