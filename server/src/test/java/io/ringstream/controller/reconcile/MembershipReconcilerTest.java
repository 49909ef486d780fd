package io.ringstream.controller.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Status;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.watch.WatchState;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MembershipReconcilerTest {
  private final NodeLiveness liveness = new NodeLiveness(() -> 0);
  private final MembershipReconciler reconciler = new MembershipReconciler(liveness);
  private final NextControllerState pendingState =
      new NextControllerState(
          new ControllerState(
              1,
              TestMetadata.laidOut(4, 0),
              ControllerState.Ledger.empty(4),
              List.of(),
              WatchState.EMPTY));

  @Test
  void aNodeIsNotDrainedOntoAFullDiskButTheFullNodeItselfMayBe() {
    var full = new NodeReport.Disk(0.99, true);
    liveness.heard(
        1, new NodeReport(1, 1, full, 4, 0, List.of(), List.of(), List.of(), Status.Delays.NONE));

    assertThatThrownBy(() -> reconciler.drain(pendingState, 3)).hasMessageContaining("A full disk");
    reconciler.drain(pendingState, 1);

    assertThat(pendingState.metadata().membership().draining()).containsExactly(1);
  }

  @Test
  void nothingIsDrainedUntilANodeThatWasJustAddedIsUp() {
    NodeAddress fresh = TestMetadata.members(5).getLast();
    liveness.announce(fresh);
    reconciler.admit(pendingState, fresh.id(), Optional.of(fresh));
    assertThatThrownBy(() -> reconciler.drain(pendingState, 2)).hasMessageContaining("just been");

    var disk = new NodeReport.Disk(0, false);
    liveness.heard(
        fresh.id(),
        new NodeReport(1, 1, disk, 4, 0, List.of(), List.of(), List.of(), Status.Delays.NONE));
    reconciler.drain(pendingState, 2);

    assertThat(pendingState.metadata().membership().draining()).containsExactly(2);
  }

  @Test
  void aClusterOfOneTakesNoSecondNodeButMayMove() {
    pendingState.revise(pendingState.metadata().withMembers(TestMetadata.members(1), List.of()));
    NodeAddress second = TestMetadata.members(5).getLast();
    var moved = new NodeAddress(0, "elsewhere", 1, 2);

    assertThatThrownBy(() -> reconciler.admit(pendingState, second.id(), Optional.of(second)))
        .hasMessageContaining("does not grow");
    reconciler.admit(pendingState, 0, Optional.of(moved));

    assertThat(pendingState.metadata().membership().members()).containsExactly(moved);
  }

  @Test
  void addingADrainedNodeWaitsUntilItsAddressIsHeard() {
    pendingState.revise(pendingState.metadata().withMembers(TestMetadata.members(5), List.of(4)));

    assertThatThrownBy(() -> reconciler.admit(pendingState, 4, Optional.empty()))
        .hasMessageContaining("has not contacted");
  }

  @Test
  void theDrainOfASilentNodeThatStillHoldsReplicasCanBeCalledOff() {
    pendingState.revise(pendingState.metadata().withMembers(TestMetadata.members(4), List.of(3)));

    reconciler.admit(pendingState, 3, Optional.empty());

    assertThat(pendingState.metadata().membership().draining()).isEmpty();
  }

  @Test
  void aNodeIsNotRemovedUntilTheOthersHaveCopiedItsAuditLog() {
    ClusterMetadata metadata = pendingState.metadata();
    pendingState.revise(metadata.withMembers(TestMetadata.members(5), List.of(4)));
    liveness.archives().noteArchived(0, 1_500);
    liveness.archives().noteSaved(4, 0, 1_500);
    List.of(0, 1, 2, 3)
        .forEach(node -> liveness.archives().noteSaved(node, 0, node < 2 ? 1_500 : 300));

    assertThatThrownBy(() -> reconciler.remove(pendingState, 4))
        .hasMessageContaining("still holds");
    assertThat(liveness.archives().isComplete(2)).isFalse();

    liveness.archives().noteSaved(2, 0, 1_500);
    reconciler.remove(pendingState, 4);
    assertThat(pendingState.metadata().membership().removed()).containsExactly(4);
  }

  @Test
  void aRunningNodeIsNotDrainedOntoNodesThatAreDownButALostOneMayBe() {
    liveness.refused(3);

    assertThatThrownBy(() -> reconciler.drain(pendingState, 2)).hasMessageContaining("are running");
    reconciler.drain(pendingState, 3);
    assertThat(pendingState.metadata().membership().draining()).containsExactly(3);
  }

  @Test
  void aLostNodeMayBeDrainedBesideAFullDisk() {
    var full = new NodeReport.Disk(0.99, true);
    liveness.heard(
        1, new NodeReport(1, 1, full, 4, 0, List.of(), List.of(), List.of(), Status.Delays.NONE));
    liveness.refused(3);

    reconciler.drain(pendingState, 3);
    assertThat(pendingState.metadata().membership().draining()).containsExactly(3);
  }
}
