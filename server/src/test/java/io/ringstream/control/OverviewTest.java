package io.ringstream.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.config.Member;
import io.ringstream.config.Security;
import io.ringstream.forest.Extent;
import io.ringstream.forest.Label;
import io.ringstream.forest.Tally;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Generation;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Post;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverviewTest {
  private static final int BLOCKS = 40;
  private static final int CAPACITY = 100;

  private final Roster roster = new Roster(() -> 0);

  @Test
  void aLeaderThatHasHeardFromNobodyDoesNotCallTheRingFull() {
    assertThat(fill()).isZero();
  }

  @Test
  void oneHeartbeatTellsHowFullTheRingIs() {
    roster.heard(0, new Vitals(1, 1, new Vitals.Disk(0, false), CAPACITY, 0, List.of(), List.of()));

    assertThat(fill()).isEqualTo(0.4);
  }

  private double fill() {
    var stage = new Tally(new Extent(100, 7), BLOCKS, CAPACITY, BLOCKS, 2, 3);
    Plan founded = Plan.founding(List.of(new Member(0, "a", 1, 2)), new Label(1, 2));
    Generation serving =
        founded
            .serving()
            .restartedFrom(new Checkpoint(5, new long[] {9}, 9, 0, List.of(stage)))
            .withPosts(List.of(new Post(0, 1, List.of())));
    var state = new ControlState(1, founded.with(serving), ControlState.Ledger.empty(1), List.of());
    var security = new Security(null, null, false);
    return new Overview(state, roster, new RingWatch(() -> 0), new Throttle(1), security)
        .describe(0, new ControlMessages.AskStatus(0, 1))
        .generations()
        .getFirst()
        .fill();
  }
}
