package io.ringstream.controller.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.watch.WatchState;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplicaReconcilerTest {
  private static final int CONTROLLER = ClusterMetadata.CONTROLLER_GROUP;

  private final NodeLiveness liveness = new NodeLiveness(() -> 0);
  private final ReplicaReconciler reconciler = new ReplicaReconciler(liveness, Duration.ofDays(1));
  private final NextControllerState pendingState =
      new NextControllerState(
          new ControllerState(
              1,
              TestMetadata.founding(5)
                  .withPlacement(CONTROLLER, ReplicaPlacement.at(List.of(0, 1, 2, 3))),
              ControllerState.Ledger.empty(5),
              List.of(),
              WatchState.EMPTY));

  @Test
  void aNodeJoinsAGroupAgainOnlyOnceItHasDeletedItsOldLog() {
    beat(0, List.of(new NodeReport.ReplicaStatus(CONTROLLER, true, true, Set.of(), null)));
    beat(4, List.of(NodeReport.ReplicaStatus.closed(CONTROLLER)));
    reconciler.reconcile(pendingState);
    assertThat(pendingState.metadata().control().target()).doesNotContain(4);

    beat(4, List.of());
    reconciler.reconcile(pendingState);
    assertThat(pendingState.metadata().control().target()).contains(4);
  }

  private void beat(int node, List<NodeReport.ReplicaStatus> replicas) {
    var disk = new NodeReport.Disk(0, false);
    liveness.heard(
        node, new NodeReport(1, 1, disk, 4, 0, replicas, List.of(), List.of(), Status.Delays.NONE));
  }
}
