package io.ringstream.controller;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Policy;
import io.ringstream.api.Restore;
import io.ringstream.api.SiteNames;
import io.ringstream.api.Status;
import io.ringstream.api.Token;
import io.ringstream.controller.protocol.ControllerMessages;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.forest.ForestTotals;
import io.ringstream.forest.StageStats;
import io.ringstream.forest.journal.JournalOffset;
import io.ringstream.metadata.AccessTokens;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.RingAssignment;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.SecurityConfig;
import io.ringstream.watch.WatchState;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StatusBuilderTest {
  private static final int BLOCKS = 40;
  private static final int CAPACITY = 100;

  private long nowMillis;
  private final NodeLiveness liveness = new NodeLiveness(() -> nowMillis);
  private final HeadReportTracker watch = new HeadReportTracker(() -> nowMillis);

  @Test
  void oneLateReportFromADeposedLeaderIsNotCalledALossOfLinks() {
    liveness.noteShort(0, true);
    assertThat(describe(founded()).warnings())
        .noneMatch(text -> text.contains("lost acknowledged"));

    nowMillis += 5_000;
    liveness.noteShort(0, true);
    assertThat(describe(founded()).warnings()).anyMatch(text -> text.contains("lost acknowledged"));
  }

  @Test
  void aReplicaIsNoCopyWhileAReportOrALeadersHeartbeatSaysThatItLacksLinks() {
    var complete = new NodeReport.ReplicaStatus(0, true, true, Set.of(0), null);
    hear(complete.withShortfalls(List.of(0), null));
    assertThat(describe(founded()).shards().getFirst().copies()).isZero();

    hear(complete);
    assertThat(describe(founded()).shards().getFirst().copies()).isOne();

    liveness.lagging().note(0, List.of(), List.of(0));
    assertThat(describe(founded()).shards().getFirst().copies()).isZero();
  }

  private void hear(NodeReport.ReplicaStatus replica) {
    var disk = new NodeReport.Disk(0, false);
    liveness.heard(
        0,
        new NodeReport(
            1, 1, disk, CAPACITY, 0, List.of(replica), List.of(), List.of(), Status.Delays.NONE));
  }

  @Test
  void aTokenOfAnEarlierReleaseThatAwaitsItsSiteIsNamedUntilItHasOne() {
    var token = new Token("further", Token.Role.SENSOR, "", null, "admin", Instant.EPOCH);
    AccessTokens tokens = AccessTokens.EMPTY.with(token.withSite(SiteNames.AWAITED));

    assertThat(describe(founded().withAccessTokens(tokens)).warnings())
        .anyMatch(text -> text.contains("token site further"));
    assertThat(describe(founded().withAccessTokens(tokens.withSite("further", ""))).warnings())
        .noneMatch(text -> text.contains("token site further"));
  }

  @Test
  void aLeaderThatHasHeardFromNobodyYetDoesNotCallAnythingLost() {
    assertThat(describe(founded()).warnings())
        .noneMatch(warning -> warning.contains("is down") || warning.contains("trust-disk"));
  }

  @Test
  void theClusterIsNotWholeWhileAReplicaOfTheDirectoryLacksARetiredStage() {
    var stage =
        new StageStats(new JournalOffset(100, 7), BLOCKS, CAPACITY, BLOCKS, 2, 3, List.of());
    ForestGeneration first = founded().forests().serving();
    ForestGeneration serving =
        first
            .with(new DirectoryAssignment(List.of(List.of(0)), 1, 1))
            .with(first.ring().with(1, first.ring().assignment(0)))
            .restartedFrom(first.base().withStages(List.of(stage, stage)));
    ClusterMetadata metadata = running(founded().with(serving));

    for (int stages = 0; stages <= 1; stages++) {
      NodeReport healthy = nodeReport(1, 0);
      liveness.heard(
          0,
          new NodeReport(
              1,
              1,
              healthy.disk(),
              CAPACITY,
              0,
              healthy.copies(),
              List.of(new NodeReport.JournalStatus(serving.ringEpochId(), 1, false)),
              List.of(new NodeReport.Partition(serving.id(), 0, stages, 500, false)),
              Status.Delays.NONE));

      assertThat(describe(metadata).whole()).isEqualTo(stages == 1);
      assertThat(describe(metadata).generations().getFirst().directory())
          .isEqualTo(new Status.Directory(1, BLOCKS, BLOCKS, 500, 1, 1 - stages));
    }
  }

  @Test
  void anAgingPolicyThatHasGivenUpIsReported() {
    assertThat(warningsAfterFailedCuts(3)).noneMatch(warning -> warning.contains("given up"));
    assertThat(warningsAfterFailedCuts(4))
        .anyMatch(warning -> warning.startsWith("The policy aging has given up"));
  }

  @Test
  void aNodeOnAnOlderDiskKeepsTheClusterFromBeingWholeUntilItHasPurged() {
    ClusterMetadata metadata = running(founded().with(cut(1, true)));
    beat(7, 1);
    beat(1, 0);

    assertThat(describe(metadata).nodes()).noneMatch(Status.Node::caughtUp);
    assertThat(describe(metadata).whole()).isFalse();

    beat(1, 1);

    assertThat(describe(metadata).whole()).isTrue();
  }

  @Test
  void theClusterStaysWholeWhileACutIsPurgedAndWhileANodeTakesUpNewMetadata() {
    ClusterMetadata metadata = running(founded().with(cut(1, true)).with(cut(2, false)));

    beat(1, 1);
    assertThat(describe(metadata).whole()).isTrue();

    beat(1, 0);
    assertThat(describe(metadata).whole()).isTrue();
  }

  @Test
  void aRingThatTakesOverAtACutIsNotRecoveringUnlessItIsLaidOutAgain() {
    ForestGeneration built = founded().forests().serving();
    watch.committed(state(founded().withGenerations(ForestGeneration.empty(0, 0, 1), built)));
    ForestGeneration serving = built.withFloor(built.base().watermark() + 1);

    assertThat(stateOf(serving)).isEqualTo(Status.RingState.RUNNING);
    assertThat(stateOf(serving.restartedFrom(serving.base())))
        .isEqualTo(Status.RingState.RECOVERING);
  }

  @Test
  void copiesAreSaidToBeMadeElsewhereOnlyIfThereIsANodeForThem() {
    assertThat(warningsWithoutTheLastOf(3)).contains("Node 2 is down: start it again.");
    assertThat(warningsWithoutTheLastOf(4))
        .contains(
            "Node 3 is down: start it again. If it stays away, its replicas are made elsewhere.");
  }

  private List<String> warningsWithoutTheLastOf(int nodes) {
    nowMillis += NodeLiveness.SILENCE_MILLIS;
    for (int node = 0; node < nodes - 1; node++) {
      liveness.heard(node, nodeReport(1, 0));
    }
    return describe(TestMetadata.founding(nodes)).warnings();
  }

  private Status.RingState stateOf(ForestGeneration serving) {
    return describe(running(founded().with(serving))).generations().getFirst().state();
  }

  /** Its ring stands at its base. */
  private ClusterMetadata running(ClusterMetadata metadata) {
    ForestGeneration serving = metadata.forests().serving();
    watch.committed(state(metadata));
    watch.heard(serving.ringEpochId(), serving.base(), serving.base().watermark());
    return metadata;
  }

  private void beat(long incarnation, int purgedThrough) {
    liveness.heard(0, nodeReport(incarnation, purgedThrough));
  }

  /** Those of a node that holds all that it should. */
  private static NodeReport nodeReport(long incarnation, int purgedThrough) {
    return new NodeReport(
        incarnation,
        1,
        new NodeReport.Disk(0, false),
        CAPACITY,
        purgedThrough,
        founded().placements().groups().stream()
            .map(group -> new NodeReport.ReplicaStatus(group, true, true, Set.of(0), null))
            .toList(),
        List.of(
            new NodeReport.JournalStatus(founded().forests().serving().ringEpochId(), 0, false)),
        List.of(),
        Status.Delays.NONE);
  }

  @Test
  void anAgingPolicyOfAnEarlierReleaseIsShownAsWaiting() {
    var aging =
        new StoredPolicy(new Policy.Aging(0, Map.of(), List.of(), 0L, 0, 0.8, 0.5), "desk", 0, 0);
    var weekly = new StoredPolicy(new Policy.Schedule("false", 60), "desk", 0, 0, false, false);

    Status status = describe(founded().withPolicies(Map.of("safety", aging, "weekly", weekly)));

    assertThat(status.waitingPolicies()).containsExactly("safety");
    assertThat(status.warnings()).anyMatch(text -> text.contains("policy aging safety"));
  }

  @Test
  void aRestoreWhoseForestDoesNotFitSaysWhatItWaitsFor() {
    var request =
        new StoredRestore.Request(
            new StoredRestore.Source("manifests/c/1", "monday", 1, 9),
            new Restore.Options("s3://bucket", null, false, false, false),
            "ann",
            0);
    ClusterMetadata begun = founded().withDiscardedForest().building(0);
    ForestGeneration forest =
        requireNonNull(begun.forests().building()).with(founded().forests().serving().ring());
    ClusterMetadata restoring =
        begun
            .with(forest)
            .withRestore(
                new StoredRestore(request, StoredRestore.Progress.NONE.at(Restore.Step.FOREST)));
    beat(1, 0);
    assertThat(describe(restoring).warnings()).noneMatch(text -> text.contains("waits for room"));

    var paused = List.of(new NodeReport.JournalStatus(forest.ringEpochId(), 0, true));
    var disk = new NodeReport.Disk(1, true);
    liveness.heard(
        0,
        new NodeReport(1, 1, disk, CAPACITY, 0, List.of(), paused, List.of(), Status.Delays.NONE));

    assertThat(describe(restoring).warnings())
        .anyMatch(text -> text.contains("monday. Its forest waits for room on node 0"));
  }

  private static JobRecord cut(int number, boolean purged) {
    return TestMetadata.failedAging(number, 0).in(new JobRecord.Done(number, 1, 1, purged));
  }

  private List<String> warningsAfterFailedCuts(int failures) {
    var policy = new StoredPolicy(new Policy.Aging(50, List.of(), 604_800L), "desk", 0, 0);
    ClusterMetadata metadata = founded().withPolicies(Map.of("aging", policy));
    for (int number = 1; number <= failures; number++) {
      metadata = metadata.with(TestMetadata.failedAging(number, 0));
    }
    return describe(metadata).warnings();
  }

  private static ClusterMetadata founded() {
    var stage =
        new StageStats(new JournalOffset(100, 7), BLOCKS, CAPACITY, BLOCKS, 2, 3, List.of());
    var assignment = new StageAssignment(0, 1);
    ClusterMetadata metadata = TestMetadata.founding(1);
    return metadata.with(
        metadata
            .forests()
            .serving()
            .restartedFrom(
                new RingCheckpoint(
                    5, new long[] {9}, 9, JobMatchCounts.NONE, ForestTotals.EMPTY, List.of(stage)))
            .with(new RingAssignment(assignment, 0, List.of(assignment))));
  }

  private static ControllerState state(ClusterMetadata metadata) {
    return new ControllerState(
        1,
        metadata,
        ControllerState.Ledger.empty(metadata.placements().shards().size()),
        List.of(),
        WatchState.EMPTY);
  }

  private Status describe(ClusterMetadata metadata) {
    var security = new SecurityConfig(null, null, false, null);
    return new StatusBuilder(state(metadata), liveness, watch, new IngestCredits(1), security)
        .describe(0, new ControllerMessages.GetStatus(0, 1), List.of());
  }
}
