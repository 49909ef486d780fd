package io.ringstream.control;

import static io.ringstream.control.SlowNodes.CLEAR_AFTER_SECONDS;
import static io.ringstream.control.SlowNodes.MARK_AFTER_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status.Delays;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Plans;
import io.ringstream.plan.SlowNode;
import io.ringstream.plan.SlowNode.Cause;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class SlowNodesTest {
  private static final Delays WELL = new Delays(0, 2, 1);
  private static final Delays SLOW_DISK = new Delays(0, 450, 1);

  private long nowMillis;
  private final Roster roster = new Roster(() -> nowMillis);
  private final SlowNodes slowNodes = new SlowNodes(roster, () -> nowMillis);
  private Plan plan = Plans.founding(8);

  @Test
  void aNodeIsMarkedOnlyAfterItHasLaggedWithoutABreak() {
    pass(MARK_AFTER_SECONDS - 1, Map.of(3, SLOW_DISK));
    pass(1, Map.of());
    assertThat(pass(MARK_AFTER_SECONDS - 1, Map.of(3, SLOW_DISK))).isEmpty();

    assertThat(pass(1, Map.of(3, SLOW_DISK))).containsExactly(new SlowNode(3, Cause.DISK));
    assertThat(SlowNodes.describe(plan, roster, plan.slow().getFirst()))
        .startsWith("Node 3 is slow because of its disk: a sync takes 450 ms, against 2 ms");
  }

  @Test
  void aNodeThatLacksCpuIsNotBlamedForItsOtherDelays() {
    assertThat(pass(10, Map.of(3, new Delays(700, 400, 400))))
        .containsExactly(new SlowNode(3, Cause.CPU));
  }

  @Test
  void aBurstThatSlowsEveryNodeMarksNone() {
    assertThat(pass(60, node -> new Delays(300, 200 + 50 * node, node == 0 ? 700 : 200))).isEmpty();
  }

  @Test
  void aLargeRatioOfSmallDelaysMarksNone() {
    assertThat(pass(60, Map.of(3, new Delays(150, 80, 80)))).isEmpty();
  }

  @Test
  void atMostAQuarterAreMarkedAndOneAtATime() {
    assertThat(pass(60, Map.of(1, SLOW_DISK, 2, SLOW_DISK, 3, SLOW_DISK))).isEmpty();
    assertThat(pass(1, Map.of(1, SLOW_DISK, 2, SLOW_DISK))).hasSize(1);
    assertThat(pass(1, Map.of(1, SLOW_DISK, 2, SLOW_DISK))).hasSize(2);
  }

  @Test
  void aNodeNearTheThresholdStaysMarked() {
    pass(10, Map.of(3, SLOW_DISK));
    assertThat(pass(10 * CLEAR_AFTER_SECONDS, Map.of(3, new Delays(0, 80, 1)))).hasSize(1);
  }

  @Test
  void eachRelapseDoublesTheTimeForWhichANodeMustBeWell() {
    for (int wellFor = CLEAR_AFTER_SECONDS; wellFor <= 4 * CLEAR_AFTER_SECONDS; wellFor *= 2) {
      pass(10, Map.of(3, SLOW_DISK));
      assertThat(pass(wellFor - 1, Map.of())).hasSize(1);
      assertThat(pass(1, Map.of())).isEmpty();
    }
  }

  @Test
  void ofTwoNodesNeitherIsMarked() {
    plan = Plans.founding(2);
    assertThat(pass(60, Map.of(1, SLOW_DISK))).isEmpty();
  }

  private List<SlowNode> pass(int seconds, Map<Integer, Delays> unusual) {
    return pass(seconds, node -> unusual.getOrDefault(node, WELL));
  }

  private List<SlowNode> pass(int seconds, IntFunction<Delays> delays) {
    for (int second = 0; second < seconds; second++) {
      nowMillis += 1_000;
      for (int node : plan.memberIds()) {
        var disk = new Vitals.Disk(0, false);
        roster.heard(
            node,
            new Vitals(1, 1, disk, 4, 0, List.of(), List.of(), List.of(), delays.apply(node)));
      }
      plan = plan.withSlow(slowNodes.judge(plan));
    }
    return plan.slow();
  }
}
