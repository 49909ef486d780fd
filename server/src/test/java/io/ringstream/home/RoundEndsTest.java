package io.ringstream.home;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundEndsTest {
  private final RoundEnds rounds = new RoundEnds();

  @Test
  void aRoundEndsOnlyWhenAllItsWindowsHaveClaimedAndBound() {
    var end = rounds.await(1);

    rounds.claimed(1, 2, 3);
    rounds.allBound();
    assertThat(end).isNotDone();
    rounds.claimed(1, 1, 3);
    assertThat(end).isNotDone();
    rounds.allBound();

    assertThat(end).isCompleted();
    assertThat(rounds.await(2)).isNotDone();
  }

  @Test
  void aRoundThatLostAWindowEndsWithTheNext() {
    rounds.claimed(1, 2, 3);
    var end = rounds.await(1);

    rounds.claimed(2, 1, 3);
    rounds.allBound();
    assertThat(end).isNotDone();
    rounds.claimed(2, 2, 3);
    rounds.allBound();

    assertThat(end).isCompleted();
  }

  @Test
  void aWaitThatIsGivenUpFails() {
    var end = rounds.await(1);

    rounds.giveUp(1);

    assertThat(end).isCompletedExceptionally();
  }
}
