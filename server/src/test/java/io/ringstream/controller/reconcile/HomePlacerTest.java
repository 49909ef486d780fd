package io.ringstream.controller.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Status;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.FeatureLevels;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Three nodes, each of which is the first replica of one partition. The homes have no standbys
 * unless a test gives them some.
 */
class HomePlacerTest {
  private static final int RETIRED = 5;

  private long nowMillis;
  private final NodeLiveness liveness = new NodeLiveness(() -> nowMillis);
  private final HomePlacer placer = new HomePlacer(liveness, () -> nowMillis);
  private ClusterMetadata metadata =
      TestMetadata.laidOut(3, 0).withFeatureLevel(FeatureLevels.THIRD - 1);
  private ForestGeneration generation =
      metadata
          .forests()
          .serving()
          .with(
              new DirectoryAssignment(
                      List.of(List.of(0, 1, 2), List.of(1, 2, 0), List.of(2, 0, 1)),
                      RETIRED,
                      RETIRED)
                  .withEras());

  @BeforeEach
  void placeEvenly() {
    pass(0, 0, 1, 2);
    assertThat(place()).containsExactly(0, 1, 2);
  }

  @Test
  void aHomeLeavesASilentNodeBeforeThatCountsAsDownAndReturnsOnceItHasSettled() {
    pass(HomePlacer.SILENT_MILLIS, 0, 2);
    assertThat(liveness.isDown(1)).isFalse();
    assertThat(placer.whyMove(metadata, generation, true)).contains("a home has fallen silent");
    assertThat(place()).containsExactly(0, 2, 2);

    pass(1_000, 0, 1, 2);
    assertThat(placer.whyMove(metadata, generation, true)).isEmpty();
    pass(HomePlacer.SETTLE_MILLIS, 0, 1, 2);
    assertThat(placer.whyMove(metadata, generation, false)).isEmpty();
    assertThat(placer.whyMove(metadata, generation, true)).isPresent();
    assertThat(place()).containsExactly(0, 1, 2);
  }

  @Test
  void postponingDelaysOnlyAMoveThatEvensOutTheLoad() {
    pass(HomePlacer.SILENT_MILLIS, 0, 2);
    placer.postponeBalancing(generation);
    assertThat(placer.whyMove(metadata, generation, true)).isPresent();
    place();
    pass(1_000, 0, 1, 2);
    assertThat(placer.whyMove(metadata, generation, true)).isEmpty();

    pass(HomePlacer.SETTLE_MILLIS, 0, 1, 2);
    placer.postponeBalancing(generation);
    assertThat(placer.whyMove(metadata, generation, true)).isEmpty();
    pass(HomePlacer.SETTLE_MILLIS, 0, 1, 2);
    assertThat(placer.whyMove(metadata, generation, true)).isPresent();
  }

  @Test
  void aBusyNodeThatAnswersProbesKeepsItsHome() {
    pass(HomePlacer.SILENT_MILLIS, 0, 2);
    liveness.answered(1, 1);

    assertThat(placer.whyMove(metadata, generation, true)).isEmpty();
  }

  @Test
  void aRestartEndsTheEpochAndAWipedNodeIsNoHome() {
    beat(1, 2, 0);

    assertThat(placer.whyMove(metadata, generation, true)).contains("a home has left the ring");
    assertThat(place()).containsExactly(0, 2, 2);
  }

  @Test
  void aNodeThatHeldUpRoundsIsAvoidedUntilItHasIdleTime() {
    placer.heldUp(0);
    pass(10 * HomePlacer.MIN_AVOID_MILLIS, 0, 1, 2);

    liveness.heard(0, BusyNodeDetectorTest.report(60));
    assertThat(placer.avoided(metadata)).containsExactly(0);

    liveness.heard(0, BusyNodeDetectorTest.report(20));
    assertThat(placer.avoided(metadata)).isEmpty();
  }

  @Test
  void aNodeThatHoldsUpRoundsAgainIsAvoidedForLonger() {
    placer.heldUp(0);
    assertThat(placer.whyMove(metadata, generation, true)).contains("a home is slow");
    assertThat(place()).containsExactly(1, 1, 2);
    pass(HomePlacer.MIN_AVOID_MILLIS, 0, 1, 2);
    assertThat(placer.avoided(metadata)).isEmpty();

    placer.heldUp(0);
    pass(2 * HomePlacer.MIN_AVOID_MILLIS, 0, 1, 2);
    assertThat(placer.avoided(metadata)).containsExactly(0);
  }

  @Test
  void aSlowHomeWaitsForAShortReplayButNotForLong() {
    placer.heldUp(0);
    assertThat(placer.whyMove(metadata, generation, false)).isEmpty();
    pass(HomePlacer.SLOW_PATIENCE_MILLIS, 0, 1, 2);
    assertThat(placer.whyMove(metadata, generation, false)).contains("a home is slow");
  }

  @Test
  void aSlowHomeIsLeftForItsStandbyAndTheThirdReplicaStandsByInstead() {
    giveStandbys();
    placer.heldUp(0);

    assertThat(steer()).containsExactly(List.of(1, 2), List.of(1, 2), List.of(2, 1));
    assertThat(placer.whyMove(metadata, generation, true)).isEmpty();
  }

  @Test
  void aHeadThatDoesNotSwitchLosesItsRingEpoch() {
    giveStandbys();
    pass(HomePlacer.SILENT_MILLIS, 0, 2);
    steer();
    assertThat(placer.whyMove(metadata, generation, true)).isEmpty();

    pass(HomePlacer.SLOW_PATIENCE_MILLIS, 0, 2);
    assertThat(placer.whyMove(metadata, generation, false)).isPresent();
  }

  @Test
  void theLossOfAHomeAndItsStandbyEndsTheRingEpochAtOnce() {
    giveStandbys();
    pass(HomePlacer.SILENT_MILLIS, 2);
    steer();

    assertThat(placer.whyMove(metadata, generation, false)).contains("a home has fallen silent");
  }

  @Test
  void aNodeThatHasReturnedGetsItsHomeBackOnceItHasSettled() {
    giveStandbys();
    pass(HomePlacer.SILENT_MILLIS, 0, 2);
    steer();
    pass(1_000, 0, 1, 2);
    assertThat(steer()).containsExactly(List.of(0, 2), List.of(2, 0), List.of(2, 0));

    pass(HomePlacer.SETTLE_MILLIS, 0, 1, 2);
    assertThat(steer()).containsExactly(List.of(0, 1), List.of(1, 2), List.of(2, 0));
  }

  @Test
  void aLargeClusterWaitsLongerForTheHeadToReplaceASlowHome() {
    giveStandbys();
    metadata = TestMetadata.laidOut(ClusterMetadata.LARGE_FROM_WORKERS, 0);
    placer.heldUp(0);
    assertThat(placer.whyMove(metadata, generation, true)).isEmpty();

    pass(HomePlacer.LARGE_PATIENCE_MILLIS - 1, 0, 1, 2);
    assertThat(placer.whyMove(metadata, generation, true)).isEmpty();
    pass(1, 0, 1, 2);
    assertThat(placer.whyMove(metadata, generation, false)).contains("a home is slow");
  }

  private void giveStandbys() {
    metadata = metadata.withFeatureLevel(FeatureLevels.THIRD);
    place();
    assertThat(steer()).containsExactly(List.of(0, 1), List.of(1, 2), List.of(2, 0));
  }

  private List<List<Integer>> steer() {
    HomeAssignment homes = placer.steer(metadata, generation);
    generation = generation.with(generation.ring().with(homes));
    return homes.wanted().stream()
        .map(pair -> pair.stream().map(HomeAssignment.Host::node).toList())
        .toList();
  }

  private List<Integer> place() {
    HomeAssignment homes = placer.place(metadata, generation);
    generation = generation.with(generation.ring().with(homes));
    return homes.nodesByPartition();
  }

  private void pass(long millis, int... beating) {
    nowMillis += millis;
    IntStream.of(beating).forEach(node -> beat(node, 1, RETIRED));
  }

  private void beat(int node, long incarnation, int stages) {
    List<NodeReport.Partition> partitions =
        IntStream.range(0, 3)
            .mapToObj(
                partition -> new NodeReport.Partition(generation.id(), partition, stages, 0, false))
            .toList();
    liveness.heard(
        node,
        new NodeReport(
            incarnation,
            1,
            new NodeReport.Disk(0, false),
            4,
            0,
            List.of(),
            List.of(),
            partitions,
            Status.Delays.NONE));
  }
}
