package io.ringstream.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Policy;
import io.ringstream.api.Status;
import io.ringstream.config.Security;
import io.ringstream.forest.Extent;
import io.ringstream.forest.Tally;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Plans;
import io.ringstream.plan.Post;
import io.ringstream.plan.StandingPolicy;
import java.util.List;
import java.util.Map;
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
  void aLeaderThatHasHeardFromNobodyYetDoesNotCallAnythingLost() {
    assertThat(describe(founded()).warnings())
        .noneMatch(warning -> warning.contains("is down") || warning.contains("trust-disk"));
  }

  @Test
  void oneHeartbeatTellsHowFullTheRingIs() {
    roster.heard(0, new Vitals(1, 1, new Vitals.Disk(0, false), CAPACITY, 0, List.of(), List.of()));

    assertThat(fill()).isEqualTo(0.4);
  }

  @Test
  void anAgingPolicyThatHasGivenUpIsReported() {
    assertThat(warningsAfterFailedCuts(3)).noneMatch(warning -> warning.contains("given up"));
    assertThat(warningsAfterFailedCuts(4))
        .anyMatch(warning -> warning.startsWith("The policy aging has given up"));
  }

  private List<String> warningsAfterFailedCuts(int failures) {
    var policy = new StandingPolicy(new Policy.Aging(0.8, 0.5, List.of()), "desk", 0, 0);
    Plan plan = founded().withPolicies(Map.of("aging", policy));
    for (int number = 1; number <= failures; number++) {
      plan = plan.with(Plans.failedAging(number, 0));
    }
    return describe(plan).warnings();
  }

  private double fill() {
    return describe(founded()).generations().getFirst().fill();
  }

  private static Plan founded() {
    var stage = new Tally(new Extent(100, 7), BLOCKS, CAPACITY, BLOCKS, 2, 3);
    Plan plan = Plans.founding(1);
    return plan.with(
        plan.serving()
            .restartedFrom(new Checkpoint(5, new long[] {9}, 9, 0, List.of(stage)))
            .withPosts(List.of(new Post(0, 1, List.of()))));
  }

  private Status describe(Plan plan) {
    var state = new ControlState(1, plan, ControlState.Ledger.empty(1), List.of());
    var security = new Security(null, null, false);
    return new Overview(state, roster, new RingWatch(() -> 0), new Throttle(1), security)
        .describe(0, new ControlMessages.AskStatus(0, 1));
  }
}
