package io.ringstream.controller;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.api.Restore;
import io.ringstream.api.Status;
import io.ringstream.api.Token;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.protocol.ControllerMessages.AddNode;
import io.ringstream.controller.protocol.ControllerMessages.ClockReading;
import io.ringstream.controller.protocol.ControllerMessages.GetJobs;
import io.ringstream.controller.protocol.ControllerMessages.Heartbeat;
import io.ringstream.controller.protocol.ControllerMessages.OfferToken;
import io.ringstream.controller.protocol.ControllerMessages.ReadFloor;
import io.ringstream.controller.protocol.ControllerMessages.ReportShardProgress;
import io.ringstream.controller.protocol.ControllerMessages.RevokeToken;
import io.ringstream.controller.protocol.ControllerMessages.ShardProgressResponse;
import io.ringstream.controller.protocol.DiskDemand;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.protocol.RestoreMessages.ReportRestore;
import io.ringstream.controller.protocol.WatermarkRange;
import io.ringstream.controller.protocol.WitnessMessages.Testimony;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.ingest.Renamings;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.ManualLog;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.service.Author;
import io.ringstream.service.FencingToken;
import io.ringstream.watch.WatchEnvironment;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How the active controller turns the reports of three shards into watermarks. */
class ActiveControllerTest {
  private static final int SHARDS = 3;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ControllerStateMachine machine = CommitBatcherTest.founded(SHARDS);
  private final ManualLog<Boolean> log = new ManualLog<>(machine);
  private final List<FencingToken> fences = new ArrayList<>();
  private ActiveController controller;

  @BeforeEach
  void lead(@TempDir Path data) {
    Duration day = Duration.ofDays(1);
    controller =
        new ActiveController(
            new LoopRpc(new ManualRpc(), loop),
            log,
            machine,
            Configs.of("c", 0, TestMetadata.members(SHARDS), data, day, day),
            0,
            new ClusterClock(InstantSource.fixed(Instant.EPOCH), loop::nowMillis),
            (_, _) -> {},
            new WatchEnvironment(
                null, null, null, null, new Random(1), new Renamings(), null, null));
    for (int shard = 0; shard < SHARDS; shard++) {
      var first = report(shard, new LogEntryId(1, 0), 0, null);
      commitFor(100);
      fences.add(first.resultNow().fence());
    }
    loop.runFor(1);
  }

  @Test
  void reportsThatArriveTogetherShareOneCommitAndOneWatermark() {
    var first = report(0, 5);
    var second = report(2, 8);
    runRound();
    assertThat(List.of(first, second)).noneMatch(CompletableFuture::isDone);

    commit();

    assertThat(first.resultNow().stamps()).containsExactly(new WatermarkRange(0, 5, 1));
    assertThat(second.resultNow().stamps()).containsExactly(new WatermarkRange(0, 8, 1));
  }

  @Test
  void aReportThatArrivesDuringACommitGetsTheNextWatermark() {
    var first = report(0, 5);
    runRound();
    var second = report(0, 9);

    commit();
    assertThat(first.resultNow().end()).isEqualTo(5);
    assertThat(second).isNotDone();

    commit();
    assertThat(second.resultNow().stamps())
        .containsExactly(new WatermarkRange(0, 5, 1), new WatermarkRange(5, 9, 2));
  }

  /** Both disks with the dead leader's last links went back before anyone had heard of them. */
  @Test
  void aReportThatArrivesAfterAReplicaHasReadTheFloorClaimsNoPositions() {
    controller.shardReports().floor(new ReadFloor(0, 1, 7));
    var late = report(0, 500);
    commitFor(100);
    assertThat(late.resultNow().end()).isZero();

    controller.shardReports().floor(new ReadFloor(0, 1, 7));
    var successor = report(0, new LogEntryId(2, 6), 100, late.resultNow().fence());
    commitFor(100);
    assertThat(successor.resultNow().end()).isEqualTo(100);
  }

  @Test
  void theFloorIncludesAReportThatIsStillBeingCommitted() {
    report(0, 5);
    var floor = controller.shardReports().floor(new ReadFloor(0, 1, 7));
    runRound();
    while (log.waitingConfirmations() > 0) {
      log.confirm();
      runRound();
    }
    commitFor(100);

    assertThat(floor.resultNow()).isEqualTo(new LogEntryId(1, 5));
  }

  @Test
  void linksAreAcknowledgedWhileTheRingsAreFrozenForAJobsSwitch() {
    report(0, 5);
    commitFor(100);
    // The freeze is made after this round's reconciliation, and the next comes 80 ms later.
    controller.decide(
        Author.cluster("test"),
        state -> state.freezeRings(state.metadata().forests().serving().id(), 1));
    runRound();
    log.commit();
    var during = report(0, 9);
    runRound();
    log.commit();
    loop.runFor(0);

    assertThat(machine.state().ledger().freeze()).isNotNull();
    assertThat(machine.state().ledger().ringPositions()[0]).isEqualTo(5);
    assertThat(during.resultNow().stamps()).contains(new WatermarkRange(5, 9, 3));
  }

  @Test
  void aBatchWithoutLinksIsCountedOnceHoweverOftenItIsReported() {
    long[] empty = {1, 5, 9};
    for (long end : new long[] {5, 5, 8}) {
      controller
          .shardReports()
          .reached(
              new ReportShardProgress(
                  0,
                  0,
                  end,
                  0,
                  new LogEntryId(1, end),
                  0,
                  0,
                  DiskDemand.NONE,
                  empty,
                  fences.getFirst(),
                  null,
                  null,
                  null,
                  null));
      commitFor(200);
    }

    assertThat(machine.state().ledger().emptyBatches()).isEqualTo(2);
  }

  @Test
  void aChangeIsRefusedIfItsSecretWasRevokedEarlierInTheSameRound() {
    Author cluster = Author.cluster("test");
    controller.decide(
        cluster,
        state -> {
          AccessTokenUpdater.set(state, admin("root"));
          AccessTokenUpdater.set(state, admin("thief"));
        });
    runRound();
    commit();

    controller.decide(
        cluster, state -> AccessTokenUpdater.revoke(state, new RevokeToken("thief", cluster)));
    var late =
        controller.decide(
            new Author("thief", Token.Role.ADMIN, "thief's"),
            state -> AccessTokenUpdater.set(state, admin("backdoor")));
    var posing = controller.decide(new Author("root", Token.Role.ADMIN, "thief's"), _ -> {});
    var honest = controller.decide(new Author("root", Token.Role.ADMIN, "root's"), _ -> {});
    runRound();
    commit();

    assertThat(List.of(late, posing)).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(machine.state().metadata().access().tokens().tokens())
        .extracting(Token::name)
        .containsExactly("root");
  }

  @Test
  void aNodeThatMissedItsRemovalIsNotSentLaterTokens() {
    List<NodeAddress> members = TestMetadata.members(SHARDS);
    Author cluster = Author.cluster("test");
    long known = machine.state().metadata().version();
    controller.decide(
        cluster,
        state -> state.revise(state.metadata().withMembers(members.subList(0, 2), List.of())));
    commitFor(100);
    controller.decide(cluster, state -> AccessTokenUpdater.set(state, admin("later")));
    commitFor(100);

    ClusterMetadata told = newsFor(members.get(2), known);
    assertThat(told.membership().removed()).containsExactly(members.get(2).id());
    assertThat(told.access().tokens().tokens()).isEmpty();
    assertThat(newsFor(members.get(1), known).access().tokens().named("later")).isPresent();
  }

  @Test
  void aNodeThatWaitsToBeAddedIsNotSentTokens() {
    controller.decide(
        Author.cluster("test"), state -> AccessTokenUpdater.set(state, admin("root")));
    commitFor(100);

    assertThat(newsFor(new NodeAddress(9, "new", 1, 2), 0).access().tokens().tokens()).isEmpty();
  }

  private ClusterMetadata newsFor(NodeAddress node, long knownVersion) {
    var reply = controller.heartbeat(beat(node, knownVersion));
    commitFor(100);
    return TestMetadata.wholeIn(requireNonNull(reply.resultNow().news()));
  }

  @Test
  void aNodeThatIsNoMemberCannotOfferAnAdminSecret() {
    var offer =
        controller.decide(
            Author.cluster("node 9"),
            state -> AccessTokenUpdater.offer(state, new OfferToken(9, admin("admin"))));
    commitFor(100);

    assertThat(offer).isCompletedExceptionally();
  }

  @Test
  void aMemberIsAddedOnlyAtAnAddressThatItGivesAfterTheRequest() {
    var moved = new NodeAddress(1, "elsewhere", 1, 2);
    heartbeat(TestMetadata.members(SHARDS).get(1));
    var whileSilent = controller.members().addNode(new AddNode(1, Author.cluster("test")));
    commitFor(2_000);
    assertThat(whileSilent.exceptionNow()).hasMessageContaining("has not contacted");

    var added = controller.members().addNode(new AddNode(1, Author.cluster("test")));
    commitFor(100);
    heartbeat(moved);
    commitFor(500);
    assertThat(added.resultNow().node(1).orElseThrow().address()).isEqualTo(moved.address());
  }

  @Test
  void noWatermarkIsGivenOutForReadingPartOfARestore() {
    var report =
        new Restore.Report("monday", 1_000, Restore.Step.PREPARING, false, false, null, false);
    var begin = new ReportRestore(report, 0, Author.cluster("test"));
    controller.restore(begin.author(), state -> SentRestoreUpdater.report(state, begin));
    commitFor(100);

    var read = RingRequests.readFinal(controller);
    commitFor(100);

    assertThat(read.exceptionNow()).hasMessageContaining("monday has not finished");
  }

  @Test
  void theUpgradeIsDatedByMostClocks() {
    commitFor(1_000);
    assertThat(machine.state().metadata().inheritance().upgradedMillis()).isZero();

    for (NodeAddress node : TestMetadata.members(SHARDS)) {
      controller.heartbeat(beat(node, 1, node.id() == 0 ? 0 : 9_000_000));
    }
    commitFor(1_000);

    assertThat(machine.state().metadata().inheritance().upgradedMillis())
        .isBetween(9_000_000L, 9_001_000L);
  }

  private void heartbeat(NodeAddress node) {
    controller.heartbeat(beat(node, 1));
  }

  private static Heartbeat beat(NodeAddress node, long metadataVersion) {
    return beat(node, metadataVersion, 0);
  }

  private static Heartbeat beat(NodeAddress node, long metadataVersion, long clockMillis) {
    var disk = new NodeReport.Disk(0, false);
    return new Heartbeat(
        node,
        0,
        new NodeReport(
            1, metadataVersion, disk, 4, 0, List.of(), List.of(), List.of(), Status.Delays.NONE),
        new ClockReading(clockMillis, clockMillis, true),
        false,
        Testimony.NONE,
        "",
        false,
        0);
  }

  private void commitFor(long millis) {
    for (long end = loop.nowMillis() + millis; loop.nowMillis() < end; runRound()) {
      if (log.waitingAppends() > 0) {
        log.commit();
      }
      if (log.waitingConfirmations() > 0) {
        log.confirm();
      }
    }
  }

  @Test
  void aListOfJobsThatIsCutShortIsNotJoinedToTheRetiredOnes() {
    controller.decide(
        Author.cluster("test"),
        state -> {
          ClusterMetadata metadata = state.metadata();
          for (int number = 1; number <= 50; number++) {
            JobSpec spec = TestMetadata.largeCut(number);
            metadata =
                metadata.with(
                    new JobRecord(
                        number, spec, number, new long[SHARDS], new JobRecord.Cancelled()));
          }
          state.revise(metadata.retiring(1));
        });
    runRound();
    commit();

    var list =
        JobRequests.get(
            controller, new GetJobs(Job.Kind.CUT, null, JobAndAuditArchive.Lookup.NOTHING));
    runRound();
    while (log.waitingConfirmations() > 0) {
      log.confirm();
      runRound();
    }

    assertThat(list.resultNow().jobs().getFirst().number()).isGreaterThan(2);
    assertThat(list.resultNow().retired()).isZero();
  }

  private static Token admin(String name) {
    return new Token(name, Token.Role.ADMIN, name + "'s", null, "test", Instant.EPOCH);
  }

  private CompletableFuture<ShardProgressResponse> report(int shard, long end) {
    return report(shard, new LogEntryId(1, end), end, fences.get(shard));
  }

  private CompletableFuture<ShardProgressResponse> report(
      int shard, LogEntryId entry, long end, FencingToken fence) {
    return controller
        .shardReports()
        .reached(
            new ReportShardProgress(shard, shard, end, 0, entry, 0, 0, DiskDemand.NONE, fence));
  }

  private void commit() {
    log.commit();
    runRound();
  }

  private void runRound() {
    loop.runFor(MinAppendInterval.CONTROLLER_MILLIS);
  }
}
