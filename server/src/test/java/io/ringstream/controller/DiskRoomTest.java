package io.ringstream.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ringstream.api.Policy;
import io.ringstream.api.Restore;
import io.ringstream.api.Status;
import io.ringstream.api.Token;
import io.ringstream.controller.protocol.ControllerMessages;
import io.ringstream.controller.protocol.DiskCredit;
import io.ringstream.controller.protocol.DiskDemand;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.reconcile.ReplicaReconciler;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.DiskRoom;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.LargeBatches;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.config.SecurityConfig;
import io.ringstream.watch.WatchState;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four nodes, each with three shards of 1,000 MB and a margin of 100 MB. */
class DiskRoomTest {
  private static final long MB = 1_000_000;
  private static final long POSITIONS = 1_000;

  private double fill = 0.5;
  private long nowMillis;
  private final NodeLiveness liveness = new NodeLiveness(() -> nowMillis);
  private final HeadReportTracker ring = new HeadReportTracker(() -> nowMillis);
  private ClusterMetadata metadata = TestMetadata.founding(4);
  private long savedLinks;

  private int largestShard = -1;
  private long shardBytes = 1_000 * MB;

  @Test
  void aLostReplicaThatFitsNowhereWaitsAndTheStatusSaysSo() {
    loseNode3(900 * MB);

    assertThat(shardsOf(3)).hasSize(3);
    assertThat(warnings())
        .contains("Node 3 is down: start it again.")
        .anyMatch(it -> it.startsWith("No other disk has room for node 3's replicas of shards"));
  }

  @Test
  void aLostReplicaWaitsIfItWouldLeaveNoRoomForNewLinks() {
    loseNode3(2_000 * MB);

    assertThat(shardsOf(3)).hasSize(3);
    assertThat(warnings()).anyMatch(it -> it.startsWith("No other disk has room"));
    assertThat(room().credit(0, DiskCredit.NONE).covers(300 * MB, 0)).isTrue();
  }

  @Test
  void aSecondCopyMayTakeTheRoomForNewLinks() {
    int shard = shardsOf(3).getFirst();
    List<Integer> holders = metadata.placements().placement(shard).holders();
    int other = IntStream.range(0, 3).filter(it -> !holders.contains(it)).findAny().orElseThrow();
    loseNode3(1_200 * MB);
    assertThat(room().fitsShard(other, shard)).isFalse();

    nowMillis += 60_000;
    beat(1_200 * MB, other, holders.getFirst());

    assertThat(room().fitsShard(other, shard)).isTrue();
  }

  @Test
  void aLostReplicaThatFitsIsMadeElsewhere() {
    loseNode3(2_200 * MB);

    assertThat(shardsOf(3)).isEmpty();
    assertThat(warnings()).noneMatch(it -> it.contains("room"));
  }

  /** Each node has 3,000 MB, so a loss gives each of the others a third more. */
  @ParameterizedTest
  @CsvSource({"0.59, false", "0.61, true", "0.85, false"})
  void theStatusWarnsBeforeALossThatWouldLeaveTooLittle(double itsFill, boolean warns) {
    fill = itsFill;
    beat((long) (3_000 * MB / fill * (1 - fill)), 0, 1, 2, 3);

    assertThat(warnings().stream().anyMatch(it -> it.startsWith("If node"))).isEqualTo(warns);
  }

  @Test
  void aCopyUnderWayLeavesOnlyTheRestOfTheDiskToBatches() {
    beat(2_200 * MB, 0, 1, 2, 3);
    assertThat(room().credit(0, DiskCredit.NONE).covers(300 * MB, 0)).isTrue();

    loseNode3(2_200 * MB);

    assertThat(room().credit(0, DiskCredit.NONE).covers(150 * MB, 0)).isFalse();
    assertThat(room().credit(0, DiskCredit.NONE).covers(MB, 0)).isTrue();
  }

  @Test
  void bytesThatALeaderHasStoredCountBeforeAnyDiskIsMeasuredAgain() {
    beat(200 * MB, 0, 1, 2, 3);
    assertThat(room().credit(1, DiskCredit.NONE).covers(MB, 0)).isTrue();

    liveness.noteSize(new NodeReport.ShardSize(0, POSITIONS + 1, 1_140 * MB, 0));

    assertThat(room().credit(1, DiskCredit.NONE).covers(MB, 0)).isFalse();
    assertThat(room().greatestCredit(1).covers(MB, 0)).isTrue();
  }

  @Test
  void linksThatTheRingHasYetToTakeInCountWithTheirForest() {
    metadata =
        metadata.with(
            metadata
                .forests()
                .serving()
                .with(new DirectoryAssignment(List.of(List.of(0, 1, 2)), 0, 0)));
    beat(200 * MB, 0, 1, 2, 3);
    assertThat(room().credit(0, DiskCredit.NONE).covers(0, 50_000)).isTrue();
    assertThat(room().greatestCredit(0).covers(0, 2_400_000)).isFalse();

    savedLinks = 500_000;

    assertThat(room().credit(0, DiskCredit.NONE).covers(0, 1)).isFalse();
    assertThat(warnings()).anyMatch(it -> it.contains("so batches wait"));
  }

  @Test
  void sensorsDoNotGetTheRoomThatARestoreStillNeeds() {
    beginRestore(20 * MB);
    assertThat(room().credit(0, DiskCredit.NONE).covers(0, 10_000)).isTrue();

    savedLinks = 300_000;

    assertThat(room().greatestCredit(0).covers(0, 1)).as("a sensor's link").isFalse();
    assertThat(room().credit(0, DiskCredit.NONE).covers(4 * MB, 0)).as("a page").isTrue();
  }

  @Test
  void aBackupWithLongNamesLeavesSensorsLessRoom() {
    beginRestore(300 * MB);

    assertThat(room().greatestCredit(0).covers(0, 1)).isFalse();
  }

  @Test
  void sensorsWithLongNamesGetFewerLinksIntoARestore() {
    beginRestore(20 * MB);
    savedLinks = 80_000;
    assertThat(room().greatestCredit(0).covers(0, 1)).isTrue();

    shardBytes = 20 * MB;
    beat(200 * MB, 0, 1, 2, 3);
    IntStream.range(0, 4)
        .forEach(
            it -> liveness.noteSize(new NodeReport.ShardSize(it, POSITIONS + 1, shardBytes, 0)));

    assertThat(room().greatestCredit(0).covers(0, 1)).isFalse();
  }

  @Test
  void aForestThatIsBuiltAgainIsChargedOnlyForTheLinksThatCameSince() {
    var directory = new DirectoryAssignment(List.of(List.of(0, 1, 2)), 0, 0);
    savedLinks = 30_000_000;
    metadata = metadata.with(metadata.forests().serving().with(directory).begunAt(savedLinks));
    beat(200 * MB, 0, 1, 2, 3);
    assertThat(room().credit(0, DiskCredit.NONE).covers(0, 50_000)).isTrue();

    savedLinks += 500_000;

    assertThat(room().credit(0, DiskCredit.NONE).covers(0, 1)).isFalse();
  }

  @Test
  void anEmptyDiskWithRoomForItsReplicasStopsNoShard() {
    beat(9_000 * MB, 0, 1, 2);
    shardsOf(3)
        .forEach(it -> liveness.noteSize(new NodeReport.ShardSize(it, 100 * MB, 1_000 * MB, 0)));

    returnNode3Empty(3_100 * MB);

    assertThat(shardsOf(3)).allMatch(it -> room().credit(it, DiskCredit.NONE).covers(MB, 1_000));
  }

  @Test
  void aBatchBeyondItsShardsShareGetsRoomOneAtATimeAndARefusalIsShown() {
    metadata =
        metadata.with(
            metadata
                .forests()
                .serving()
                .with(new DirectoryAssignment(List.of(List.of(0, 1, 2)), 0, 0)));
    beat(200 * MB, 0, 1, 2, 3);
    var demand = new DiskDemand(MB, 300_000, 0, 0);
    LargeBatches large = liveness.largeBatches();
    assertThat(room().greatestCredit(0).covers(MB, 300_000)).isTrue();

    assertThat(large.credit(room(), 0, 0, demand).covers(MB, 300_000)).isTrue();
    assertThat(large.credit(room(), 1, 0, demand).covers(MB, 300_000)).isFalse();
    large.credit(room(), 0, 1, DiskDemand.NONE);
    assertThat(large.credit(room(), 1, 0, demand).covers(MB, 300_000)).isTrue();

    large.credit(room(), 2, 0, new DiskDemand(0, 0, 900_000, 0));
    assertThat(warnings()).anyMatch(it -> it.startsWith("A batch of 900000 links is refused"));
  }

  /** A shard with its log takes 43% or 86% of the new one. */
  @ParameterizedTest
  @CsvSource({"2400, 0.5, 1", "1200, 0.5, 0", "1200, 0.9, 1"})
  void noReplicaIsMovedForBalanceToWhereItSetsOffAging(long freeMb, double othersFill, int moved) {
    fill = othersFill;
    addNode4UnderAging();

    for (int second = 0; second < 120; second++) {
      nowMillis += 1_000;
      beat(3_000 * MB, 0, 1, 2, 3);
      beatOfEmptyNode4(freeMb);
      reconcile(Duration.ofHours(1));
    }

    assertThat(shardsOf(4)).hasSize(moved);
  }

  @ParameterizedTest
  @CsvSource({"0.85, 3", "0.5, 0"})
  void aNodeThatIsShortOfRoomGivesUpItsLargestReplica(double itsFill, int moved) {
    fill = itsFill;
    addNode4UnderAging();
    largestShard = 3;

    beat(9_000 * MB, 0, 1, 2, 3);
    beatOfEmptyNode4(9_000);
    reconcile(Duration.ofHours(1));

    assertThat(shardsOf(4)).containsExactly(moved);
  }

  @Test
  void aNodeThatIsUpIsNotReplacedHoweverShortTheSetting() {
    beat(9_000 * MB, 0, 1, 2, 3);

    reconcile(Duration.ZERO);

    assertThat(metadata.placements().groups())
        .allMatch(group -> metadata.placements().placement(group).isAtRest());
  }

  @Test
  void aNodeThatCannotHoldWhatItLacksStopsOnlyItsOwnShards() {
    metadata =
        metadata.with(
            metadata
                .forests()
                .serving()
                .with(new DirectoryAssignment(List.of(List.of(1, 2, 3)), 0, 0)));
    beat(9_000 * MB, 0, 1, 2);
    returnNode3Empty(500 * MB);

    for (int shard = 0; shard < 4; shard++) {
      assertThat(room().credit(shard, DiskCredit.NONE).covers(MB, 1_000))
          .isEqualTo(!shardsOf(3).contains(shard));
    }
  }

  @Test
  void theLinksThatFitAreThoseThatTakeTheFullestDiskToFourFifths() {
    beat(3_000 * MB, 0, 1, 2, 3);
    long bytes = shardsOf(0).stream().mapToLong(room()::shardBytes).sum();

    assertThat((double) room().linksThatFit(1_000_000))
        .isCloseTo(1e6 * (bytes + 1_800 * MB) / bytes, within(2.0));
    assertThat(room().linksThatFit(100)).isZero();
  }

  private void addNode4UnderAging() {
    var five = TestMetadata.founding(5);
    var aging = new StoredPolicy(new Policy.Aging(50, List.of(), 0L), "desk", 0, 0);
    metadata =
        metadata
            .withMembers(five.membership().members(), five.membership().draining())
            .withPolicies(Map.of("safety", aging));
  }

  private void beatOfEmptyNode4(long freeMb) {
    var empty = new NodeReport.Disk(0, false, freeMb * MB, 100 * MB, List.of());
    liveness.heard(
        4, new NodeReport(4, 1, empty, 1, 0, List.of(), List.of(), List.of(), Status.Delays.NONE));
  }

  private void beginRestore(long backupBytes) {
    shardBytes = MB;
    var source = new StoredRestore.Source("manifests/c/1", "monday", 1, 1_000_000);
    var options = new Restore.Options("s3://bucket", null, false, false, false);
    var request = new StoredRestore.Request(source, options, "ann", 0, backupBytes);
    metadata =
        metadata
            .withFeatureLevel(FeatureLevels.SECOND)
            .withDiscardedForest()
            .withRestore(
                new StoredRestore(request, StoredRestore.Progress.NONE.at(Restore.Step.LINKS)));
    beat(200 * MB, 0, 1, 2, 3);
  }

  private void returnNode3Empty(long freeBytes) {
    var disk = new NodeReport.Disk(0, false, freeBytes, 100 * MB, List.of());
    liveness.heard(
        3, new NodeReport(3, 1, disk, 1, 0, List.of(), List.of(), List.of(), Status.Delays.NONE));
  }

  private void loseNode3(long freeBytes) {
    nowMillis += 60_000;
    beat(freeBytes, 0, 1, 2);
    reconcile(Duration.ofSeconds(10));
  }

  private void reconcile(Duration replaceAfter) {
    var next = new NextControllerState(state());
    new ReplicaReconciler(liveness, replaceAfter).reconcile(next);
    metadata = next.metadata();
  }

  @Test
  void aFloodGetsHalfOfTheLastRoomAndTheOtherTokensGoOn() {
    addTokens(Token.Role.SENSOR, "flood", "steady");
    take("flood", 100_000_000);
    take("steady", 1_000);

    assertThat(spentAt(0.89)).isEmpty();
    assertThat(spentAt(0.91)).containsExactly("flood");
    assertThat(warnings()).anyMatch(it -> it.contains("the others can go on: flood."));
    assertThat(spentAt(0.989)).containsExactly("flood");
    assertThat(spentAt(0.7)).isEmpty();
  }

  @Test
  void aTokenIsNotRefusedForRoomThatItCannotHaveTaken() {
    addTokens(Token.Role.SENSOR, "flood", "steady");
    take("steady", 1_000);

    assertThat(spentAt(0.98)).isEmpty();
  }

  @Test
  void steadyTokensAreNotRefusedInTheEndForRoomThatSomethingElseTook() {
    addTokens(Token.Role.SENSOR, "one", "other");
    spentAt(0.96);
    liveness.tokenShares().age(room(), metadata);

    take("one", 100_000_000);
    take("other", 100_000_000);
    liveness.tokenShares().age(room(), metadata);

    assertThat(spentAt(0.961)).isEmpty();
    assertThat(spentAt(0.985)).containsExactlyInAnyOrder("one", "other");
  }

  @Test
  void aTokenWithinItsQuotaIsRefusedOnlyWhenAllAre() {
    addTokens(Token.Role.SENSOR, "main", "idle");
    var aging = new Policy.Aging(150_000_000, List.of(), 3_600L);
    metadata = metadata.withPolicies(Map.of("safety", new StoredPolicy(aging, "desk", 0, 0)));

    take("main", 100_000_000);
    assertThat(spentAt(0.98)).isEmpty();

    take("main", 100_000_000);
    assertThat(spentAt(0.98)).containsExactly("main");
  }

  @Test
  void whatATokenSentWhileThereWasPlentyOfRoomIsForgotten() {
    addTokens(Token.Role.SENSOR, "flood", "steady");
    take("steady", 10_000_000_000L);
    for (int i = 0; i < 30; i++) {
      nowMillis += 10_000;
      spentAt(0.5);
      liveness.tokenShares().age(room(), metadata);
    }
    take("flood", 100_000_000);

    assertThat(spentAt(0.95)).containsExactly("flood");
  }

  @Test
  void anOnlySenderAndAnAdminMayFillTheDisks() {
    addTokens(Token.Role.SENSOR, "only");
    addTokens(Token.Role.ADMIN, "root");
    take("only", 100_000_000);
    assertThat(spentAt(0.98)).isEmpty();

    take("root", 100_000_000);
    assertThat(spentAt(0.98)).containsExactly("only");
  }

  private void addTokens(Token.Role role, String... names) {
    for (String name : names) {
      var token = new Token(name, role, name + "'s", null, "test", Instant.EPOCH);
      metadata = metadata.withAccessTokens(metadata.access().tokens().with(token));
    }
  }

  private void take(String token, long links) {
    liveness.tokenShares().note(Map.of(token, new DiskCredit(30 * links, links)));
  }

  /** The disks have 10,000 MB, and so are full at 99%. */
  private List<String> spentAt(double nextFill) {
    fill = nextFill;
    beat(Math.round((1 - fill) * 10_000 * MB), 0, 1, 2, 3);
    return liveness.tokenShares().spent(room().lastRoom(0), metadata);
  }

  private void beat(long freeBytes, int... nodes) {
    for (int node : nodes) {
      List<Integer> shards = shardsOf(node);
      var sizes =
          shards.stream()
              .map(
                  it ->
                      new NodeReport.ShardSize(
                          it, POSITIONS, shardBytes + (it == largestShard ? MB : 0), 0))
              .toList();
      var replicas =
          shards.stream()
              .map(it -> new NodeReport.ReplicaStatus(it, true, true, Set.of(), null))
              .toList();
      var disk = new NodeReport.Disk(fill, false, freeBytes, 100 * MB, freeBytes, 0, sizes);
      liveness.heard(
          node,
          new NodeReport(node, 1, disk, 1, 0, replicas, List.of(), List.of(), Status.Delays.NONE));
    }
  }

  private List<Integer> shardsOf(int node) {
    return IntStream.range(0, 4)
        .filter(shard -> metadata.placements().placement(shard).target().contains(node))
        .boxed()
        .toList();
  }

  private DiskRoom room() {
    return DiskRoom.of(liveness, state(), ring);
  }

  private List<String> warnings() {
    var security = new SecurityConfig(null, null, false, null);
    return new StatusBuilder(state(), liveness, ring, new IngestCredits(4), security)
        .describe(0, new ControllerMessages.GetStatus(0, 0), List.of())
        .warnings();
  }

  private ControllerState state() {
    var ledger =
        new ControllerState.Ledger(
            1,
            new long[] {savedLinks, 0, 0, 0},
            Collections.nCopies(4, List.of()),
            Map.of(),
            List.of(),
            null);
    return new ControllerState(1, metadata, ledger, List.of(), WatchState.EMPTY);
  }
}
