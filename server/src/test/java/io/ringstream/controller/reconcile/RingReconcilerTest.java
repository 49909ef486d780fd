package io.ringstream.controller.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.controller.protocol.ControllerMessages.ReportRingFailure;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.metadata.SlowNode;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.watch.WatchState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RingReconcilerTest {
  private long nowMillis;
  private final NodeLiveness liveness = new NodeLiveness(() -> nowMillis);
  private final HeadReportTracker ringProgress = new HeadReportTracker(() -> nowMillis);
  private final RingReconciler reconciler =
      new RingReconciler(
          liveness,
          ringProgress,
          new DirectoryReconciler(liveness, Duration.ofDays(1)),
          () -> nowMillis);
  private final NextControllerState pendingState =
      new NextControllerState(
          new ControllerState(
              1,
              TestMetadata.laidOutWithHome(5, 3),
              ControllerState.Ledger.empty(5),
              List.of(),
              WatchState.EMPTY));

  @Test
  void aSenderWhoseMessageWasTooSlowLosesItsStageAndGetsNoNewOne() {
    beat();
    reconciler.broken(
        pendingState,
        new ReportRingFailure(
            pendingState.metadata().forests().serving().ringEpochId(), 0, 3, 0, true));

    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration serving = metadata.forests().serving();
    assertThat(List.of(serving.head(), serving.ring().assignment(0).host())).doesNotContain(0, 3);

    nowMillis += 60_000;
    beat();
    assertThat(StagePlacer.host(metadata, liveness, serving, 1).orElseThrow().host()).isNotIn(0, 3);
  }

  @Test
  void aStageThatHadToGoToASlowNodeDoesNotRollTheRingBackAtOnce() {
    beat();
    pendingState.revise(
        pendingState.metadata().withSlow(List.of(new SlowNode(4, SlowNode.Cause.CPU))));
    List.of(0, 1, 2, 3).forEach(liveness::suspect);
    RingEpochId epoch = pendingState.metadata().forests().serving().ringEpochId();
    reconciler.extend(pendingState, epoch, 1);
    assertThat(pendingState.metadata().forests().serving().ring().assignment(1).host())
        .isEqualTo(4);

    nowMillis += 6_000;
    beat();
    reconciler.reconcile(pendingState);
    assertThat(pendingState.metadata().forests().serving().ringEpochId()).isEqualTo(epoch);

    nowMillis += RingReconciler.KEEP_SLOW_HOST_MILLIS;
    beat();
    reconciler.reconcile(pendingState);
    assertThat(pendingState.metadata().forests().serving().ringEpochId()).isNotEqualTo(epoch);
  }

  @Test
  void aSlowNodeThatNobodyCanTakeOverYetCostsOnlyASmallClusterAReplay() {
    assertThat(replaysForASlowNode(ClusterMetadata.LARGE_FROM_WORKERS - 1)).isTrue();
    assertThat(replaysForASlowNode(ClusterMetadata.LARGE_FROM_WORKERS)).isFalse();
  }

  private boolean replaysForASlowNode(int nodes) {
    ClusterMetadata metadata =
        TestMetadata.laidOutWithHome(nodes, 3)
            .withSlow(List.of(new SlowNode(3, SlowNode.Cause.DISK)));
    var next =
        new NextControllerState(
            new ControllerState(
                1, metadata, ControllerState.Ledger.empty(nodes), List.of(), WatchState.EMPTY));
    beat(nodes);

    reconciler.reconcile(next);

    return next.metadata().forests().serving().ringEpoch()
        > metadata.forests().serving().ringEpoch();
  }

  @Test
  void aLostStageAndALostHeadEachCostATerm() {
    putHeadOn(4);
    long ringEpoch = serving().ringEpoch();

    lose(3, 0);
    assertThat(serving().builder()).isNotIn(3, 4);
    lose(4, 1);

    assertThat(serving().head()).isNotIn(3, 4);
    assertThat(serving().ring().term()).isEqualTo(2);
    assertThat(serving().ringEpoch()).isEqualTo(ringEpoch);
  }

  @Test
  void aHeadThatIsLostTogetherWithAStageCostsARingEpoch() {
    putHeadOn(3);
    long ringEpoch = serving().ringEpoch();

    lose(3, 0);

    assertThat(serving().ringEpoch()).isEqualTo(ringEpoch + 1);
  }

  @Test
  void whatAReplacedHeadReportsChangesNothing() {
    putHeadOn(4);
    lose(4, 0);
    ForestGeneration before = serving();

    lose(3, 0);
    reconciler.broken(pendingState, new ReportRingFailure(before.ringEpochId(), 3, -1, 0, false));

    assertThat(serving()).isSameAs(before);
  }

  @Test
  void aRingThatNoTermCuresStartsAgain() {
    putHeadOn(4);
    long ringEpoch = serving().ringEpoch();

    for (int term = 0; term <= 6; term++) {
      assertThat(serving().ringEpoch()).isEqualTo(ringEpoch);
      lose(0, term);
    }

    assertThat(serving().ringEpoch()).isEqualTo(ringEpoch + 1);
    assertThat(serving().ring().term()).isZero();
  }

  @Test
  void slownessThatFollowsTheRingMovesItOnlyAFewTimesUntilItKeepsUp() {
    putHeadOn(4);
    assertThat(movesWhileTheHeadIsSlow(30)).isEqualTo(MoveBudget.MAX_MOVES);

    pendingState.revise(pendingState.metadata().withSlow(List.of()));
    for (int second = 0; second < 10; second++) {
      ringProgress.heard(serving().ringEpochId(), serving().base(), pendingState.ringWatermark());
      passASecond();
    }
    assertThat(movesWhileTheHeadIsSlow(10)).isEqualTo(2);
    assertThat(movesWhileTheHeadIsSlow(60)).isEqualTo(1);
  }

  @Test
  void aDeadHeadIsReplacedThoughNoMoveIsLeft() {
    putHeadOn(4);
    movesWhileTheHeadIsSlow(30);
    int head = serving().head();

    liveness.refused(head);
    reconciler.reconcile(pendingState);

    assertThat(serving().head()).isNotEqualTo(head);
  }

  private int movesWhileTheHeadIsSlow(int seconds) {
    int moves = 0;
    for (int second = 0; second < seconds; second++) {
      int head = serving().head();
      pendingState.revise(
          pendingState.metadata().withSlow(List.of(new SlowNode(head, SlowNode.Cause.CPU))));
      passASecond();
      moves += serving().head() == head ? 0 : 1;
    }
    return moves;
  }

  private void passASecond() {
    nowMillis += 1_000;
    beat();
    reconciler.reconcile(pendingState);
  }

  private void putHeadOn(int node) {
    beat();
    pendingState.revise(
        pendingState
            .metadata()
            .with(serving().with(serving().ring().withHead(new StageAssignment(node, 1)))));
  }

  private void lose(int suspect, long term) {
    reconciler.broken(
        pendingState, new ReportRingFailure(serving().ringEpochId(), suspect, -1, term, true));
  }

  private ForestGeneration serving() {
    return pendingState.metadata().forests().serving();
  }

  private void beat() {
    beat(5);
  }

  private void beat(int nodes) {
    var disk = new NodeReport.Disk(0, false);
    for (int node = 0; node < nodes; node++) {
      liveness.heard(
          node,
          new NodeReport(1, 1, disk, 4, 0, List.of(), List.of(), List.of(), Status.Delays.NONE));
    }
  }
}
