package io.ringstream.controller.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import io.ringstream.api.Status;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.forest.ForestTotals;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestBase;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.SlowNode;
import io.ringstream.metadata.TestMetadata;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A directory of one partition, on nodes 0 to 2 of four, with five stages sealed and two retired.
 */
class DirectoryReconcilerTest {
  private static final Duration REPLACE_AFTER = Duration.ofSeconds(60);

  private long nowMillis;
  private List<Integer> outOfRoom = List.of();
  private long freeBytes = 1_000_000;
  private final NodeLiveness liveness = new NodeLiveness(() -> nowMillis);
  private final DirectoryReconciler reconciler = new DirectoryReconciler(liveness, REPLACE_AFTER);
  private ClusterMetadata metadata = TestMetadata.laidOut(4, 0);
  private DirectoryAssignment directory = new DirectoryAssignment(List.of(List.of(0, 1, 2)), 5, 2);

  @Test
  void aStageRetiresWhenEveryReplicaThatKeepsUpHasIt() {
    report(5, 4, 3);

    assertThat(reconcile().retired()).isEqualTo(3);
  }

  @Test
  void retiringDoesNotWaitForAWipedReplica() {
    report(5, 5, 0);

    assertThat(reconcile().retired()).isEqualTo(5);
  }

  @Test
  void retiringDoesNotWaitForASlowReplica() {
    metadata = metadata.withSlow(List.of(new SlowNode(1, SlowNode.Cause.DISK)));
    report(5, 2, 5);

    assertThat(reconcile().retired()).isEqualTo(5);
  }

  @Test
  void nothingRetiresWhileOnlyOneReplicaReports() {
    report(5, -1, -1);

    assertThat(reconcile().retired()).isEqualTo(2);
  }

  @Test
  void retiringDoesNotWaitForAReplicaThatIsOutOfRoom() {
    outOfRoom = List.of(1);
    report(5, 2, 5);

    assertThat(reconcile().retired()).isEqualTo(5);
  }

  @Test
  void nothingRetiresWhileNoReplicaHasAllEarlierStages() {
    report(1, 0, 1);

    assertThat(reconcile().retired()).isEqualTo(2);
    assertThat(reconciler.isAvailable(metadata.forests().serving().with(directory))).isFalse();
  }

  @Test
  void aLostReplicaIsGivenUpOnlyWhenItsReplacementIsComplete() {
    report(5, 5, 5);
    nowMillis += REPLACE_AFTER.toMillis();
    report(-1, 5, 5, 0);
    assertThat(reconcile().replicas(0)).containsExactly(3, 1, 2, 0);
    assertThat(reconcile().replicas(0)).containsExactly(3, 1, 2, 0);

    report(-1, 5, 5, 5);

    assertThat(reconcile().replicas(0)).containsExactly(3, 1, 2);
  }

  @Test
  void aLeavingReplicaStaysWhileItAloneHasTheStagesThatRetire() {

    directory = directory.withReplicas(0, List.of(0, 1, 2, 3));
    outOfRoom = List.of(0, 1, 2);
    report(2, 2, 2, 5);

    assertThat(reconcile()).isEqualTo(new DirectoryAssignment(List.of(List.of(0, 1, 2, 3)), 5, 5));
  }

  @Test
  void neitherARepairNorACutGivesALostNodesShareToADiskWithoutRoom() {
    metadata = metadata.with(metadata.forests().serving().with(directory));
    nowMillis += REPLACE_AFTER.toMillis();
    freeBytes = 2_000;
    report(-1, 2, 2, 0);
    assertThat(reconcile().replicas(0)).containsExactly(0, 1, 2);
    assertThat(reconciler.initial(metadata).partitions()).containsExactly(List.of(0, 1, 2));

    freeBytes = 3_000;
    report(-1, 2, 2, 0);
    assertThat(reconcile().replicas(0)).as("it fits, but could not grow").containsExactly(0, 1, 2);

    freeBytes = 4_500;
    report(-1, 2, 2, 0);
    assertThat(reconciler.initial(metadata).partitions()).allMatch(nodes -> nodes.contains(3));
    assertThat(reconcile().replicas(0)).containsExactly(3, 1, 2, 0);
  }

  @Test
  @ExpectedToFail(
      value = "if no second copy can be made soon, a stage retires with one",
      withExceptions = KnownBug.class)
  void noStageRetiresWithOneCopy() {

    report(5, 0, 0);

    KnownBug.showsIn(() -> assertThat(reconcile().retired()).isEqualTo(2));
  }

  @Test
  void anEraWaitsForASecondCopyUnlessNoReplicaCanMakeOneSoon() {

    metadata = metadata.withSlow(List.of(new SlowNode(1, SlowNode.Cause.DISK)));
    report(5, 3, 0);
    assertThat(reconcile().retired()).isEqualTo(3);

    report(5, 0, 0);
    assertThat(reconcile().retired()).isEqualTo(5);
  }

  @Test
  void aBaseIsReadyOnlyWhenItIsBuiltAndCopied() {
    directory = directory.withBase(ForestBase.unbuilt(new long[] {7}));
    report(1, 1, 1);
    assertThat(reconcile().awaitsBase()).isTrue();

    var totals = new ForestTotals(1, 2, 2, 1, 2, List.of(0L, 1L));
    directory =
        directory.withBase(new ForestBase(new long[] {7}, 7, JobMatchCounts.NONE, totals, 0));
    report(0, 0, 0);
    assertThat(reconciler.partitionsLacking(metadata.forests().serving().with(directory), 0))
        .containsExactly(0);
    report(1, 0, 0);
    assertThat(reconciler.partitionsLacking(metadata.forests().serving().with(directory), 0))
        .isEmpty();
    assertThat(reconcile().awaitsBase()).isTrue();

    report(1, 1, 1);
    assertThat(reconcile().awaitsBase()).isFalse();
    assertThat(directory.start(1).totals()).isEqualTo(totals);
  }

  @Test
  void aBaseWithTwoCopiesDoesNotWaitForEverForAThird() {
    var totals = new ForestTotals(1, 2, 2, 1, 2, List.of(0L, 1L));
    directory =
        directory.withBase(new ForestBase(new long[] {7}, 7, JobMatchCounts.NONE, totals, 0));
    for (int second = 0; second < 600; second++) {
      nowMillis += 1_000;
      report(1, 1, 0);
      reconcile();
    }

    assertThat(directory.awaitsBase()).isFalse();
  }

  @Test
  void noPartitionMovesToAnEmptyNodeUntilTheBaseIsStored() {
    List<List<Integer>> uneven = List.of(List.of(0, 1, 2), List.of(0, 1, 2), List.of(0, 1, 2));
    directory = new DirectoryAssignment(uneven, 0, 0).withBase(ForestBase.unbuilt(new long[] {7}));
    metadata = metadata.with(metadata.forests().serving().with(directory));
    report(0, 0, 0, 0);
    assertThat(reconcile().partitions()).isEqualTo(uneven);

    directory = new DirectoryAssignment(uneven, 0, 0);
    assertThat(reconcile().partitions()).anyMatch(replicas -> replicas.contains(3));
  }

  private DirectoryAssignment reconcile() {
    directory = reconciler.reconcile(metadata, metadata.forests().serving().with(directory));
    return directory;
  }

  /** The stages that each node has; a node with a negative number is silent. */
  private void report(int... stages) {
    for (int node = 0; node < stages.length; node++) {
      if (stages[node] >= 0) {
        var replica =
            new NodeReport.Partition(
                metadata.forests().serving().id(),
                0,
                stages[node],
                1_000,
                outOfRoom.contains(node));
        var disk = new NodeReport.Disk(0, false, freeBytes, 0, List.of());
        liveness.heard(
            node,
            new NodeReport(
                1, 1, disk, 4, 0, List.of(), List.of(), List.of(replica), Status.Delays.NONE));
      }
    }
  }
}
