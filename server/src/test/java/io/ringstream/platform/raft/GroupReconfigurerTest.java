package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.GroupReconfigurer.nextStep;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 0 leads. */
class GroupReconfigurerTest {
  @Test
  void replacesOneMemberAtATimeAndTheSilentOneFirst() {
    assertThat(nextStep(0, List.of(2, 1), List.of(0, 3, 4))).containsExactlyInAnyOrder(0, 1, 3);
  }

  @Test
  void shrinksToTheWantedSizeBeforeItReplacesAMember() {
    assertThat(nextStep(0, List.of(3, 2, 1), List.of(0, 1, 4))).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void aGroupOfOneOrTwoGrowsBeforeItLosesAMember() {
    assertThat(nextStep(0, List.of(), List.of(1))).containsExactlyInAnyOrder(0, 1);
    assertThat(nextStep(0, List.of(1), List.of(0, 2))).containsExactlyInAnyOrder(0, 1, 2);
    assertThat(nextStep(0, List.of(2, 1), List.of(0, 2))).containsExactlyInAnyOrder(0, 2);
  }
}
