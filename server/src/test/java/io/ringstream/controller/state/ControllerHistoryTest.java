package io.ringstream.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.state.ControllerHistory.Tenure;
import org.junit.jupiter.api.Test;

class ControllerHistoryTest {
  @Test
  void aTenureEndsWhereTheNextBegins() {
    ControllerHistory history = ControllerHistory.FOUNDING.with(new Tenure(7, 10, false));

    assertThat(history.attributes(9, 0)).isTrue();
    assertThat(history.attributes(10, 0)).isFalse();
    assertThat(history.attributes(10, 7)).isTrue();
    assertThat(history.attributes(9, 7)).isFalse();
  }

  @Test
  void aNodeThatWasAwayForMoreElectionsThanAreRememberedRaisesNoAlarm() {
    ControllerHistory history = ControllerHistory.FOUNDING;
    for (int round = 2; round < ControllerHistory.MAX_TENURES + 10; round++) {
      history = history.with(new Tenure(-round, round, round == 2));
    }

    assertThat(history.tenures()).hasSize(ControllerHistory.MAX_TENURES);
    assertThat(history.attributes(2, -2)).isTrue();
    assertThat(history.vouches()).isEqualTo(1);
  }
}
