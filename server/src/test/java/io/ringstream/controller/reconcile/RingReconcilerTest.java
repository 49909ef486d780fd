package io.ringstream.controller.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.watch.WatchState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RingReconcilerTest {
  private long nowMillis;
  private final NodeLiveness liveness = new NodeLiveness(() -> nowMillis);
  private final RingReconciler reconciler =
      new RingReconciler(
          liveness,
          new HeadReportTracker(() -> nowMillis),
          new DirectoryReconciler(liveness, Duration.ofDays(1)));
  private final NextControllerState pendingState =
      new NextControllerState(
          new ControllerState(
              1,
              TestMetadata.laidOut(5, 3),
              ControllerState.Ledger.empty(5),
              List.of(),
              WatchState.EMPTY));

  @Test
  void aSenderWhoseMessageWasTooSlowLosesItsStageAndGetsNoNewOne() {
    beat();
    reconciler.broken(pendingState, pendingState.metadata().serving().ringEpochId(), 0, 3);

    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration serving = metadata.serving();
    assertThat(List.of(serving.head(), serving.ring().assignment(0).host())).doesNotContain(0, 3);

    nowMillis += 60_000;
    beat();
    assertThat(StagePlacer.host(metadata, liveness, serving, 1).orElseThrow().host()).isNotIn(0, 3);
  }

  private void beat() {
    var disk = new NodeReport.Disk(0, false);
    for (int node = 0; node < 5; node++) {
      liveness.heard(
          node,
          new NodeReport(1, 1, disk, 4, 0, List.of(), List.of(), List.of(), Status.Delays.NONE));
    }
  }
}
