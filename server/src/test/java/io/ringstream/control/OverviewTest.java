package io.ringstream.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Policy;
import io.ringstream.api.Status;
import io.ringstream.config.Security;
import io.ringstream.forest.Extent;
import io.ringstream.forest.ForestTotals;
import io.ringstream.forest.Tally;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Directive;
import io.ringstream.plan.DirectoryLayout;
import io.ringstream.plan.Generation;
import io.ringstream.plan.OrderCounts;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Plans;
import io.ringstream.plan.Post;
import io.ringstream.plan.RingLayout;
import io.ringstream.plan.StandingPolicy;
import io.ringstream.watch.WatchState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class OverviewTest {
  private static final int BLOCKS = 40;
  private static final int CAPACITY = 100;

  private long nowMillis;
  private final Roster roster = new Roster(() -> nowMillis);
  private final RingWatch watch = new RingWatch(() -> nowMillis);

  @Test
  void oneLateReportFromADeposedLeaderIsNotCalledALossOfLinks() {
    roster.noteShort(0, true);
    assertThat(describe(founded()).warnings())
        .noneMatch(text -> text.contains("lost acknowledged"));

    nowMillis += 5_000;
    roster.noteShort(0, true);
    assertThat(describe(founded()).warnings()).anyMatch(text -> text.contains("lost acknowledged"));
  }

  @Test
  void aLeaderThatHasHeardFromNobodyYetDoesNotCallAnythingLost() {
    assertThat(describe(founded()).warnings())
        .noneMatch(warning -> warning.contains("is down") || warning.contains("trust-disk"));
  }

  @Test
  void theClusterIsNotWholeWhileAReplicaOfTheDirectoryLacksARetiredStage() {
    var stage = new Tally(new Extent(100, 7), BLOCKS, CAPACITY, BLOCKS, 2, 3, List.of());
    Generation first = founded().serving();
    Generation serving =
        first
            .with(new DirectoryLayout(List.of(List.of(0)), 1, 1))
            .with(first.ring().with(1, first.ring().post(0)))
            .restartedFrom(first.base().withTallies(List.of(stage, stage)));
    Plan plan = running(founded().with(serving));

    for (int stages = 0; stages <= 1; stages++) {
      Vitals healthy = vitals(1, 0);
      roster.heard(
          0,
          new Vitals(
              1,
              1,
              healthy.disk(),
              CAPACITY,
              0,
              healthy.copies(),
              List.of(new Vitals.Kept(serving.layoutId(), 1, Long.MAX_VALUE)),
              List.of(new Vitals.Partition(serving.id(), 0, stages, 500, false)),
              Status.Delays.NONE));

      assertThat(describe(plan).whole()).isEqualTo(stages == 1);
      assertThat(describe(plan).generations().getFirst().directory())
          .isEqualTo(new Status.Directory(1, BLOCKS, BLOCKS, 500, 1, 1 - stages));
    }
  }

  @Test
  void anAgingPolicyThatHasGivenUpIsReported() {
    assertThat(warningsAfterFailedCuts(3)).noneMatch(warning -> warning.contains("given up"));
    assertThat(warningsAfterFailedCuts(4))
        .anyMatch(warning -> warning.startsWith("The policy aging has given up"));
  }

  @Test
  void aNodeOnAnOlderDiskKeepsTheClusterFromBeingWholeUntilItHasPurged() {
    Plan plan = running(founded().with(cut(1, true)));
    beat(7, 1);
    beat(1, 0);

    assertThat(describe(plan).nodes()).noneMatch(Status.Node::caughtUp);
    assertThat(describe(plan).whole()).isFalse();

    beat(1, 1);

    assertThat(describe(plan).whole()).isTrue();
  }

  @Test
  void theClusterStaysWholeWhileACutIsPurgedAndWhileANodeTakesUpANewPlan() {
    Plan plan = running(founded().with(cut(1, true)).with(cut(2, false)));

    beat(1, 1);
    assertThat(describe(plan).whole()).isTrue();

    beat(1, 0);
    assertThat(describe(plan).whole()).isTrue();
  }

  @Test
  void aRingThatTakesOverAtACutIsNotRecoveringUnlessItIsLaidOutAgain() {
    Generation built = founded().serving();
    watch.committed(state(founded().withGenerations(Generation.empty(0, 0, 1), built)));
    Generation serving = built.withFloor(built.base().watermark() + 1);

    assertThat(stateOf(serving)).isEqualTo(Status.RingState.RUNNING);
    assertThat(stateOf(serving.restartedFrom(serving.base())))
        .isEqualTo(Status.RingState.RECOVERING);
  }

  @Test
  void copiesAreSaidToBeMadeElsewhereOnlyIfThereIsANodeForThem() {
    assertThat(warningsWithoutTheLastOf(3)).contains("Node 2 is down: start it again.");
    assertThat(warningsWithoutTheLastOf(4))
        .contains(
            "Node 3 is down: start it again. If it stays away, its copies are made elsewhere.");
  }

  private List<String> warningsWithoutTheLastOf(int nodes) {
    nowMillis += Roster.SILENCE_MILLIS;
    for (int node = 0; node < nodes - 1; node++) {
      roster.heard(node, vitals(1, 0));
    }
    return describe(Plans.founding(nodes)).warnings();
  }

  private Status.RingState stateOf(Generation serving) {
    return describe(running(founded().with(serving))).generations().getFirst().state();
  }

  /** Its ring stands at its base. */
  private Plan running(Plan plan) {
    Generation serving = plan.serving();
    watch.committed(state(plan));
    watch.heard(serving.layoutId(), serving.base(), serving.base().watermark());
    return plan;
  }

  private void beat(long incarnation, int purgedThrough) {
    roster.heard(0, vitals(incarnation, purgedThrough));
  }

  /** Those of a node that holds all that it should. */
  private static Vitals vitals(long incarnation, int purgedThrough) {
    return new Vitals(
        incarnation,
        1,
        new Vitals.Disk(0, false),
        CAPACITY,
        purgedThrough,
        founded().groups().stream()
            .map(group -> new Vitals.Copy(group, true, true, Set.of(0), null))
            .toList(),
        List.of(new Vitals.Kept(founded().serving().layoutId(), 0, Long.MAX_VALUE)),
        List.of(),
        Status.Delays.NONE);
  }

  private static Directive cut(int number, boolean purged) {
    return Plans.failedAging(number, 0).in(new Directive.Done(number, 1, 1, purged));
  }

  private List<String> warningsAfterFailedCuts(int failures) {
    var policy = new StandingPolicy(new Policy.Aging(0.8, 0.5, List.of()), "desk", 0, 0);
    Plan plan = founded().withPolicies(Map.of("aging", policy));
    for (int number = 1; number <= failures; number++) {
      plan = plan.with(Plans.failedAging(number, 0));
    }
    return describe(plan).warnings();
  }

  private static Plan founded() {
    var stage = new Tally(new Extent(100, 7), BLOCKS, CAPACITY, BLOCKS, 2, 3, List.of());
    var post = new Post(0, 1, List.of());
    Plan plan = Plans.founding(1);
    return plan.with(
        plan.serving()
            .restartedFrom(
                new Checkpoint(
                    5, new long[] {9}, 9, OrderCounts.NONE, ForestTotals.EMPTY, List.of(stage)))
            .with(new RingLayout(post, 0, List.of(post))));
  }

  private static ControlState state(Plan plan) {
    return new ControlState(
        1, plan, ControlState.Ledger.empty(plan.shards().size()), List.of(), WatchState.EMPTY);
  }

  private Status describe(Plan plan) {
    var security = new Security(null, null, false);
    return new Overview(state(plan), roster, watch, new Throttle(1), security)
        .describe(0, new ControlMessages.AskStatus(0, 1), List.of());
  }
}
