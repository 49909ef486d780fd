package io.ringstream.controller.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ringstream.KnownBug;
import io.ringstream.api.Policy;
import io.ringstream.api.Status;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.metadata.Zones;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FreedSpaceTest extends JobQueueFixture {
  @Test
  void replicasThatStandInForAbsentMembersAreNoReasonForAging() {
    standInForFourMembersAt(90);

    assertThat(scheduler.usage(state()).diskFill()).isCloseTo(0.45, within(0.01));
  }

  @Test
  void aDiskThatTheyFillCountsOnlyOnceTheMembersHaveStayedAwayForHours() {
    standInForFourMembersAt(97);
    assertThat(scheduler.usage(state()).diskFull()).isFalse();

    reportFor(6 * 3_600, 97);

    assertThat(scheduler.usage(state()).diskFull()).isTrue();
  }

  @Test
  void theyDoNotCountUntilTheNodeHasHadTimeToDeleteThem() {
    standInForFourMembersAt(97);
    reconcile();

    giveBackTheShards();
    reportFor(10, 97);
    assertThat(scheduler.usage(state()).diskFull()).isFalse();

    reportFor(60, 97);
    assertThat(scheduler.usage(state()).diskFull()).isTrue();
  }

  @Test
  void thoseOfTheForestDoNotCountThoughTheShardsHaveMovedBack() {
    standInForFourMembersAt(97);
    var directory = new DirectoryAssignment(Collections.nCopies(4, List.of(0, 1)), 0, 0);
    commit(next -> next.revise(next.metadata().with(next.metadata().serving().with(directory))));

    giveBackTheShards();
    reportFor(300, 97);

    assertThat(scheduler.usage(state()).diskFull()).isFalse();
  }

  /** The node holds twice its share of the partitions, which take three times their bytes. */
  @ParameterizedTest
  @CsvSource({"1, 0.97, true", "2500, 0.73, false"})
  void thoseOfTheForestAreWeighedByTheirBytes(long bytes, double fill, boolean isFull) {
    var six = TestMetadata.founding(6);
    var directory = new DirectoryAssignment(Collections.nCopies(4, List.of(0, 1)), 0, 0);
    commit(next -> next.revise(next.metadata().withMembers(six.members(), six.draining())));
    commit(next -> next.revise(next.metadata().with(next.metadata().serving().with(directory))));
    giveBackTheShards();
    var disk =
        new NodeReport.Disk(0.97, true, 3, 5, List.of(new NodeReport.ShardSize(0, 1, 7_500, 0)));
    var partition = new NodeReport.Partition(state().metadata().serving().id(), 0, 1, bytes, false);

    for (int second = 0; second < 300; second++) {
      nowMillis += 1_000;
      liveness.heard(
          0,
          new NodeReport(
              1,
              Long.MAX_VALUE,
              disk,
              4,
              0,
              List.of(),
              List.of(),
              List.of(partition),
              Status.Delays.NONE));
    }

    assertThat(scheduler.usage(state()).diskFill()).isCloseTo(fill, within(0.01));
    assertThat(scheduler.usage(state()).diskFull()).isEqualTo(isFull);
  }

  @Test
  void theyDoNotCountThoughThisControllerHasSeenNobodyDown() {
    var six = TestMetadata.founding(6);
    commit(next -> next.revise(next.metadata().withMembers(six.members(), six.draining())));

    for (int second = 0; second < 300; second++) {
      nowMillis += 1_000;
      IntStream.range(0, 6).forEach(node -> reportDisk(node, node < 2 ? 90 : 10, 0, 0));
    }

    assertThat(scheduler.usage(state()).diskFill()).isCloseTo(0.45, within(0.01));
  }

  @Test
  @ExpectedToFail(
      value = "A member without room for replicas looks like one that is getting them back",
      withExceptions = KnownBug.class)
  void replicasThatStayAfterAllMembersHaveReturnedCount() {
    standInForFourMembersAt(97);
    reconcile();

    boolean isFull = isFullAfterAllHaveReportedFor(3_600);

    KnownBug.showsIn(() -> assertThat(isFull).isTrue());
  }

  @Test
  void theStatusSaysWhyAgingLeavesSuchADiskFull() {
    var aging = new StoredPolicy(new Policy.Aging(0.8, 0.5, List.of(), 0L), "desk", 0, 0);
    commit(next -> next.revise(next.metadata().withPolicies(Map.of("safety", aging))));

    standInForFourMembersAt(97);
    reconcile();

    assertThat(scheduler.warnings(state().metadata()))
        .singleElement()
        .asString()
        .contains("[0, 1]", "aging drops no link");
  }

  @Test
  void aNodeThatHoldsMoreBecauseItsZoneIsSmallStandsInForNobody() {
    var zones = new Zones(Map.of(0, "a", 1, "b", 2, "c", 3, "c", 4, "c", 5, "c"));
    var six = TestMetadata.founding(6);
    commit(
        next ->
            next.revise(
                next.metadata().withMembers(six.members(), six.draining()).withZones(zones)));
    IntStream.range(0, state().metadata().shards().size())
        .forEach(shard -> commit(next -> placeOn(next, shard, List.of(0, 1, 2 + shard % 2))));

    reportFor(300, 97);

    assertThat(scheduler.usage(state()).diskFill()).isEqualTo(0.97);
    assertThat(scheduler.usage(state()).diskFull()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Aging goes by the fullest disk, though replicas could move off it",
      withExceptions = KnownBug.class)
  void oneSmallDiskAmongEmptyOnesIsNoReasonForAging() {
    var six = TestMetadata.founding(6);
    commit(next -> next.revise(next.metadata().withMembers(six.members(), six.draining())));
    giveBackTheShards();
    IntStream.range(0, 6).forEach(node -> reportDisk(node, node == 0 ? 90 : 10, 0, 0));

    KnownBug.showsIn(() -> assertThat(scheduler.usage(state()).diskFill()).isLessThan(0.85));
  }

  private boolean isFullAfterAllHaveReportedFor(int seconds) {
    boolean isFull = false;
    for (int second = 0; second < seconds; second++) {
      nowMillis += 1_000;
      IntStream.range(0, 6).forEach(node -> reportDisk(node, node < 2 ? 97 : 10, 0, 0));
      isFull = scheduler.usage(state()).diskFull();
    }
    return isFull;
  }

  private void giveBackTheShards() {
    commit(next -> placeOn(next, 0, List.of(0, 2, 3)));
    commit(next -> placeOn(next, 1, List.of(1, 4, 5)));
  }

  private static void placeOn(NextControllerState next, int shard, List<Integer> nodes) {
    ClusterMetadata metadata = next.metadata();
    next.revise(metadata.withPlacement(shard, metadata.placement(shard).towards(nodes).arrived()));
  }

  private void standInForFourMembersAt(long usedBytes) {
    var six = TestMetadata.founding(6);
    commit(next -> next.revise(next.metadata().withMembers(six.members(), six.draining())));
    reportFor(300, usedBytes);
  }

  private void reportFor(int seconds, long usedBytes) {
    for (int second = 0; second < seconds; second++) {
      nowMillis += 1_000;
      IntStream.range(0, 2).forEach(node -> reportDisk(node, usedBytes, 0, 0));
    }
  }
}
