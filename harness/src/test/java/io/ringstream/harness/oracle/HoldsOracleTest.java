package io.ringstream.harness.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.workload.Rule;
import io.ringstream.harness.workload.Tag;
import org.junit.jupiter.api.Test;

/** The story has four links, of which one is part of the incident. */
class HoldsOracleTest {
  private static final Rule ALL = Rule.seenBy(0);
  private static final Rule INCIDENT = Rule.tagged(Tag.INCIDENT);
  private static final Instruction CUT = Instruction.cut("all", ALL);

  private static Story story() {
    return new Story().acknowledged(0, 1).acknowledged(1, 2);
  }

  @Test
  void aCutMustSpareAndCountWhatAHoldKeeps() {
    assertThat(story().held("case", INCIDENT).done(CUT, 3, 4, 3, 1).broken()).isEmpty();
    assertThat(story().held("case", INCIDENT).done(CUT, 3, 4, 4, 1).broken())
        .containsExactly(Promise.DROPPED_IS_EXACT);
    assertThat(story().held("case", INCIDENT).done(CUT, 3, 4, 3, 0).broken())
        .containsExactly(Promise.COUNTS_ARE_EXACT);
  }

  @Test
  void onlyTheHoldsAtACutsScopeCount() {
    assertThat(story().held("case", INCIDENT).held("case", null).done(CUT, 3, 4, 4).broken())
        .isEmpty();
    assertThat(
            story()
                .held("case", INCIDENT)
                .queued(CUT, 3)
                .held("case", null)
                .done(CUT, 3, 4, 4)
                .broken())
        .contains(Promise.DROPPED_IS_EXACT);
  }

  @Test
  void aHoldMustCancelTheCutsUnderWayAndListThem() {
    assertThat(
            story()
                .queued(CUT, 3)
                .held("case", INCIDENT, "all")
                .ended(CUT, 3, "cancelled", "")
                .broken())
        .isEmpty();
    assertThat(
            story()
                .queued(CUT, 3)
                .held("case", INCIDENT)
                .queued(CUT, 3)
                .done(CUT, 3, 4, 4)
                .broken())
        .containsExactly(Promise.HOLDS_CANCEL_CUTS);
    assertThat(story().queued(CUT, 3).held("case", INCIDENT, "all").done(CUT, 3, 4, 4).broken())
        .containsExactly(Promise.HOLDS_CANCEL_CUTS);
  }

  @Test
  void aCutMustFailExactlyIfItWouldDropMoreThanItsLimit() {
    Instruction tight = Instruction.cut("tight", ALL, 3);
    Instruction enough = Instruction.cut("enough", ALL, 4);

    assertThat(story().ended(tight, 3, "failed", "max_dropped").done(enough, 4, 5, 4).broken())
        .isEmpty();
    assertThat(story().done(tight, 3, 4, 4).broken()).containsExactly(Promise.MAX_DROPPED);
    assertThat(story().ended(enough, 3, "failed", "max_dropped").broken())
        .containsExactly(Promise.MAX_DROPPED);
  }

  @Test
  void aMuteMustCountWhatItMatches() {
    Instruction mute = Instruction.mute("incident", INCIDENT);

    assertThat(story().done(mute, 3, 4, 1).broken()).isEmpty();
    assertThat(story().done(mute, 3, 4, 0).broken()).containsExactly(Promise.COUNTS_ARE_EXACT);
  }
}
