package io.ringstream.controller.reconcile;

import static io.ringstream.controller.reconcile.BusyNodeDetector.RETURN_AFTER_SECONDS;
import static io.ringstream.controller.reconcile.BusyNodeDetector.SPARE_AFTER_SECONDS;
import static io.ringstream.controller.reconcile.BusyNodeDetector.STEADY_FOR_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.BusyNode;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.os.CoreLoad;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class BusyNodeDetectorTest {
  private static final int NODES = 40;

  private long nowMillis;
  private final NodeLiveness liveness = new NodeLiveness(() -> nowMillis);
  private final BusyNodeDetector detector = new BusyNodeDetector(liveness, () -> nowMillis);
  private ClusterMetadata metadata = TestMetadata.founding(NODES);

  @Test
  void nobodyIsSparedWhenAllAreFull() {
    assertThat(after(60, node -> node == 20 ? 100 : 85)).isEmpty();
  }

  @Test
  void aShortPeakIsNotEnough() {
    after(SPARE_AFTER_SECONDS - 1, node -> node == 20 ? 90 : 50);
    after(1, _ -> 50);

    assertThat(after(SPARE_AFTER_SECONDS - 1, node -> node == 20 ? 90 : 50)).isEmpty();
    assertThat(after(1, node -> node == 20 ? 90 : 50)).containsExactly(new BusyNode(20, true));
  }

  @Test
  void workDoesNotMoveToANeighbourThatIsBusierThanMost() {
    assertThat(after(60, node -> node == 20 ? 90 : node == 22 ? 60 : 50)).isEmpty();
  }

  @Test
  void twoNodesThatShareAShardAreNeverBothSpared() {
    after(SPARE_AFTER_SECONDS, node -> node == 20 ? 90 : 50);

    assertThat(after(120, node -> node == 22 ? 90 : 50)).containsExactly(new BusyNode(20, true));
  }

  @Test
  void homesStayIfANeighbourHasFilledMeanwhile() {
    after(SPARE_AFTER_SECONDS, node -> node == 20 ? 90 : 50);

    assertThat(after(120, node -> node == 20 ? 90 : node == 22 ? 80 : 50))
        .containsExactly(new BusyNode(20, true));
  }

  @Test
  void atMostAnEighthIsSpared() {
    assertThat(after(120, node -> node % 5 == 4 ? 90 : 50)).hasSize(NODES / 8);
  }

  @Test
  void aNodeThatWasRelievedEnoughKeepsItsHomesAndItsMark() {
    after(SPARE_AFTER_SECONDS, node -> node == 20 ? 90 : 50);

    assertThat(after(600, node -> node == 20 ? 60 : 50)).containsExactly(new BusyNode(20, true));
  }

  @Test
  void weakNodesShedTheirShardsAtOnceAndGetThemBackSoonAfterTheirHostsLetGo() {
    assertThat(after(1, _ -> 50, node -> node == 20 ? 30 : node == 21 ? 40 : 2))
        .containsExactly(new BusyNode(21, true), new BusyNode(20, true));

    assertThat(after(STEADY_FOR_SECONDS - 1, _ -> 50, node -> node == 20 ? 15 : 2)).hasSize(2);
    assertThat(after(60, _ -> 50, node -> node == 20 ? 15 : 2))
        .containsExactly(new BusyNode(20, true));
  }

  @Test
  void homesLeaveANodeThatStaysWeakAndReturnLater() {
    assertThat(after(10, _ -> 50, node -> node == 20 ? 30 : 2))
        .containsExactly(new BusyNode(20, true));
    assertThat(after(10, _ -> 50, node -> node == 20 ? 30 : 2))
        .containsExactly(new BusyNode(20, false));

    assertThat(after(RETURN_AFTER_SECONDS - 1, _ -> 50)).containsExactly(new BusyNode(20, false));
    assertThat(after(1 + STEADY_FOR_SECONDS, _ -> 50)).isEmpty();
  }

  @Test
  void eachShardKeepsAReplicaThatIsNotSparedAndNoNodeGetsTheHomesOfTwo() {
    assertThat(after(60, _ -> 50, node -> node >= 20 && node <= 22 ? 20 + node : 2))
        .containsExactly(new BusyNode(22, true), new BusyNode(21, true));
  }

  @Test
  void aWeakNodeKeepsItsWorkIfOnlyFullOnesCouldTakeIt() {
    assertThat(after(1, node -> node > 20 ? 85 : 70, node -> node == 20 ? 40 : 2)).isEmpty();
  }

  @Test
  void theWeakestQuarterIsSparedAtMost() {
    assertThat(after(5, _ -> 50, node -> node % 3 == 0 ? 20 + node : 2))
        .hasSize(NODES / 4)
        .contains(new BusyNode(36, true));
  }

  @Test
  void nobodyIsWeakWhenAllLoseMuch() {
    assertThat(after(60, _ -> 50, node -> node == 20 ? 40 : 25)).isEmpty();
  }

  private List<BusyNode> after(int seconds, IntUnaryOperator percent) {
    return after(seconds, percent, _ -> 0);
  }

  private List<BusyNode> after(int seconds, IntUnaryOperator busy, IntUnaryOperator stolen) {
    for (int second = 0; second < seconds; second++) {
      nowMillis += 1_000;
      for (int node = 0; node < NODES; node++) {
        liveness.heard(node, report(busy.applyAsInt(node), stolen.applyAsInt(node)));
      }
      metadata = metadata.withBusy(detector.judge(metadata));
    }
    return metadata.membership().busy();
  }

  static NodeReport report(int busyPercent) {
    return report(busyPercent, 0);
  }

  private static NodeReport report(int busyPercent, int stolenPercent) {
    var disk = new NodeReport.Disk(0, false);
    return new NodeReport(
        1,
        1,
        disk,
        100,
        0,
        List.of(),
        List.of(),
        List.of(),
        Status.Delays.NONE,
        new CoreLoad.Shares(busyPercent, stolenPercent));
  }
}
