package io.ringstream.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Status;
import io.ringstream.plan.Plans;
import io.ringstream.watch.WatchState;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemberStewardTest {
  private final Roster roster = new Roster(() -> 0);
  private final MemberSteward steward = new MemberSteward(roster);
  private final Draft draft =
      new Draft(
          new ControlState(
              1, Plans.laidOut(4, 0), ControlState.Ledger.empty(4), List.of(), WatchState.EMPTY));

  @Test
  void aNodeIsNotDrainedOntoAFullDiskButTheFullNodeItselfMayBe() {
    var full = new Vitals.Disk(0.99, true);
    roster.heard(
        1, new Vitals(1, 1, full, 4, 0, List.of(), List.of(), List.of(), Status.Delays.NONE));

    assertThatThrownBy(() -> steward.drain(draft, 3)).hasMessageContaining("A full disk");
    steward.drain(draft, 1);

    assertThat(draft.plan().draining()).containsExactly(1);
  }
}
