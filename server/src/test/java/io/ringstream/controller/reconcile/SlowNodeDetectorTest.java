package io.ringstream.controller.reconcile;

import static io.ringstream.controller.reconcile.SlowNodeDetector.CLEAR_AFTER_SECONDS;
import static io.ringstream.controller.reconcile.SlowNodeDetector.MARK_AFTER_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.ringstream.api.Status.Delays;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.SlowNode;
import io.ringstream.metadata.SlowNode.Cause;
import io.ringstream.metadata.TestMetadata;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class SlowNodeDetectorTest {
  private static final Delays WELL = new Delays(0, 2, 1);
  private static final Delays SLOW_DISK = new Delays(0, 450, 1);

  private long nowMillis;
  private long millisEachReading;
  private long incarnation = 1;
  private final NodeLiveness liveness = new NodeLiveness(() -> nowMillis += millisEachReading);
  private final SlowNodeDetector slowNodes = new SlowNodeDetector(liveness, () -> nowMillis);
  private ClusterMetadata metadata = TestMetadata.founding(8);

  @Test
  void aNodeIsMarkedOnlyAfterItHasLaggedWithoutABreak() {
    pass(MARK_AFTER_SECONDS - 1, Map.of(3, SLOW_DISK));
    pass(1, Map.of());
    assertThat(pass(MARK_AFTER_SECONDS - 1, Map.of(3, SLOW_DISK))).isEmpty();

    assertThat(pass(1, Map.of(3, SLOW_DISK))).containsExactly(new SlowNode(3, Cause.DISK));
    assertThat(
            SlowNodeDetector.describe(metadata, liveness, metadata.membership().slow().getFirst()))
        .startsWith("Node 3 is slow because of its disk: a sync takes 450 ms, against 2 ms");
  }

  @Test
  void aNodeWhoseLineIsChokedIsMarkedSoonerUnlessAllAre() {
    var choked = new Delays(0, 2, SlowNode.CHOKED_MILLIS);
    assertThat(pass(60, _ -> choked)).isEmpty();

    assertThat(pass(SlowNodeDetector.MARK_CHOKED_AFTER_SECONDS, Map.of(3, choked)))
        .containsExactly(new SlowNode(3, Cause.NETWORK));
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

  /** These delays were measured on eight machines whose disks all had the same low limit. */
  @Test
  void theBusiestNodesAreNotMarkedWhenEveryDiskIsSlow() {
    int[] diskMillis = {85, 109, 2, 158, 28, 2, 14, 3};
    assertThat(pass(60, node -> new Delays(0, diskMillis[node], 1))).isEmpty();
  }

  @Test
  void aLargeRatioOfSmallDelaysMarksNone() {
    assertThat(pass(60, Map.of(3, new Delays(150, 80, 80)))).isEmpty();
  }

  @Test
  void atMostAQuarterAreMarkedAndOneAtATime() {
    assertThat(pass(60, Map.of(1, SLOW_DISK, 2, SLOW_DISK, 3, SLOW_DISK))).isEmpty();
    assertThat(pass(MARK_AFTER_SECONDS, Map.of(1, SLOW_DISK, 2, SLOW_DISK))).hasSize(1);
    assertThat(pass(1, Map.of(1, SLOW_DISK, 2, SLOW_DISK))).hasSize(2);
  }

  @Test
  void nodesThatAreStillMarkedCountTowardsTheQuarter() {
    List<SlowNode> marked = pass(10, Map.of(1, SLOW_DISK, 2, SLOW_DISK));
    assertThat(pass(CLEAR_AFTER_SECONDS - 1, Map.of(3, SLOW_DISK))).hasSize(2).isEqualTo(marked);
    assertThat(pass(1, Map.of(3, SLOW_DISK))).containsExactly(new SlowNode(3, Cause.DISK));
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
  void aNodeThatNobodyCanCallIsMarkedAtOnceAndBeyondTheQuarter() {
    var unreachable = new Delays(0, 2, SlowNode.UNREACHABLE_MILLIS);
    pass(10, Map.of(1, SLOW_DISK, 2, SLOW_DISK));

    assertThat(pass(1, Map.of(1, SLOW_DISK, 2, SLOW_DISK, 3, unreachable)))
        .contains(new SlowNode(3, Cause.NETWORK));
    assertThat(
            SlowNodeDetector.describe(metadata, liveness, metadata.membership().slow().getLast()))
        .contains("they cannot call it");
  }

  @Test
  void aNodeThatHasJustRestartedIsNotMarkedForSomewhatSlowRoundTrips() {
    var warmingUp = new Delays(0, 2, 150);
    pass(1, Map.of());
    incarnation++;

    assertThat(pass(SlowNodeDetector.WARM_UP_SECONDS, Map.of(3, warmingUp))).isEmpty();
    assertThat(pass(MARK_AFTER_SECONDS, Map.of(3, warmingUp))).hasSize(1);
  }

  @Test
  void ofTwoNodesNeitherIsMarked() {
    metadata = TestMetadata.founding(2);
    assertThat(pass(60, Map.of(1, SLOW_DISK))).isEmpty();
  }

  /** Each round begins a little earlier before the nodes count as down. */
  @Test
  void nodesMayGoDownAtAnyMomentOfARound() {
    var directory = new DirectoryAssignment(List.of(List.of(0, 1, 2)), 1, 1);
    metadata = metadata.with(metadata.forests().serving().with(directory));
    for (int millisLeft = 1; millisLeft < 1_000; millisLeft++) {
      for (Runnable check :
          List.<Runnable>of(
              () -> slowNodes.judge(metadata),
              () -> liveness.stalls().observe(metadata, liveness, nowMillis))) {
        millisEachReading = 0;
        pass(1, Map.of());
        nowMillis += NodeLiveness.SILENCE_MILLIS - millisLeft;
        millisEachReading = 1;

        assertThatCode(check::run).doesNotThrowAnyException();
      }
    }
  }

  private List<SlowNode> pass(int seconds, Map<Integer, Delays> unusual) {
    return pass(seconds, node -> unusual.getOrDefault(node, WELL));
  }

  private List<SlowNode> pass(int seconds, IntFunction<Delays> delays) {
    for (int second = 0; second < seconds; second++) {
      nowMillis += 1_000;
      for (int node : metadata.membership().memberIds()) {
        var disk = new NodeReport.Disk(0, false);
        liveness.heard(
            node,
            new NodeReport(
                incarnation, 1, disk, 4, 0, List.of(), List.of(), List.of(), delays.apply(node)));
      }
      metadata = metadata.withSlow(slowNodes.judge(metadata));
    }
    return metadata.membership().slow();
  }
}
