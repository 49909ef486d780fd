package io.ringstream.shard.write;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.ringstream.KnownBug;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.ReportShardProgress;
import io.ringstream.controller.protocol.ControllerMessages.ShardProgressResponse;
import io.ringstream.controller.protocol.DiskCredit;
import io.ringstream.controller.protocol.DiskDemand;
import io.ringstream.controller.protocol.WatermarkRange;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Batch;
import io.ringstream.model.Chunks;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.config.Configs;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.ManualLog;
import io.ringstream.platform.raft.RaftReplicaHandle;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.FencingToken;
import io.ringstream.shard.dedup.DedupSettings;
import io.ringstream.shard.protocol.BatchFragment;
import io.ringstream.shard.protocol.ShardMessages.Save;
import io.ringstream.shard.protocol.ShardMessages.Saved;
import io.ringstream.shard.protocol.ShardTimes;
import io.ringstream.shard.state.AppendResult;
import io.ringstream.shard.state.ShardStateMachine;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shard's leader with a real state machine. The test plays its log and the controller. */
class ShardLeaderTest {
  private static final long PACE_MILLIS = 10;
  private static final long TIMEOUT_MILLIS = 3_000;
  private static final long AMPLE_CREDIT = 100_000;

  /** Too many links for the {@link SmallBatchAllowance}. */
  private static final int LARGE = 1_000;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private final LoopRpc endpoint = new LoopRpc(peers, loop);
  private ShardStateMachine machine;
  private ManualLog<List<AppendResult>> log;
  private ControllerClient controller;
  private ShardLeader leader;
  private final FencingToken fence = new FencingToken("progress", 1, 1);
  private final Map<Integer, FollowerHealth> health = new HashMap<>();
  private long batchesSent;
  private int routingVersion;
  private long memoryBytes = 1 << 20;
  private DiskCredit room = DiskCredit.UNLIMITED;
  private DiskCredit greatestRoom = DiskCredit.UNLIMITED;

  @BeforeEach
  void open(@TempDir Path data) {
    machine = new ShardStateMachine(data.resolve("shard"), 1);
    machine.open(null);
    log = new ManualLog<>(machine);
    knowOf(TestMetadata.founding(1), data);
    beginTerm();
  }

  private void knowOf(ClusterMetadata metadata, Path data) {
    controller =
        new ControllerClient(
            Configs.of("c", 0, TestMetadata.members(1), data, Duration.ZERO, Duration.ZERO),
            endpoint,
            TestMetadata.metadataCache(data, metadata));
  }

  @AfterEach
  void close() {
    machine.close();
  }

  @Test
  void aBatchIsAcknowledgedOnlyOnceAWatermarkCoversIt() {
    grantCredit(AMPLE_CREDIT);
    var first = save("a", 2);
    assertThat(peers.waiting(ReportShardProgress.class)).isEmpty();
    commit();
    var second = save("b", 3);
    commit();
    assertThat(machine.store().end()).isEqualTo(5);
    assertThat(List.of(first, second)).noneMatch(CompletableFuture::isDone);

    cover(new WatermarkRange(0, 2, 7));
    assertThat(first.resultNow().watermark()).isEqualTo(7);
    assertThat(second).isNotDone();

    cover(new WatermarkRange(0, 2, 7), new WatermarkRange(2, 5, 9));
    assertThat(second.resultNow().watermark()).isEqualTo(9);
  }

  @Test
  void anAcknowledgementSaysWhereTheTimeWent() {
    grantCredit(AMPLE_CREDIT);
    log.catchUp(2);
    var reply = save("a", 2);
    loop.runFor(20);
    log.commit();
    loop.runFor(300);
    log.catchUp(2);
    loop.runFor(40);
    cover(new WatermarkRange(0, 2, 7));

    assertThat(reply.resultNow().times()).isEqualTo(new ShardTimes(0, PACE_MILLIS + 20, 300, 40));
  }

  @Test
  void aBatchIsReportedOnlyOnceTheThirdReplicaHasIt() {
    commitWithoutFollower2("a");
    loop.runFor(800);
    assertThat(peers.waiting(ReportShardProgress.class)).isEmpty();

    log.catchUp(2);
    loop.runFor(50);

    assertReports(2, null);
  }

  @Test
  void aReplicaThatStallsHoldsBatchesOnceAndIsNamedUntilItHasCaughtUp() {
    commitWithoutFollower2("a");
    loop.runFor(1_400);
    assertReports(2, List.of(2));
    cover(new WatermarkRange(0, 2, 7));
    commit();

    save("b", 2);
    commit();
    log.catchUp(1);
    loop.runFor(PACE_MILLIS);
    assertReports(4, List.of(2));
    cover(new WatermarkRange(2, 4, 8));
    tickAfter(600);
    assertReports(4, List.of(2));
    cover(new WatermarkRange(2, 4, 8));

    log.catchUp(2);
    tickAfter(1);
    assertReports(4, null);
  }

  @Test
  void aReplicaThatHasCaughtUpByASnapshotIsNamedUntilItHasTheLinks() {
    commitWithoutFollower2("a");
    loop.runFor(1_400);
    cover(new WatermarkRange(0, 2, 7));

    log.setIncomplete(List.of(2));
    log.catchUp(2);
    tickAfter(1);
    assertThat(peers.waiting(ReportShardProgress.class))
        .extracting(ReportShardProgress::behind, ReportShardProgress::incomplete)
        .containsExactly(tuple(null, List.of(2)));
    assertThat(leader.uncounted()).containsExactly(2);
    cover(new WatermarkRange(0, 2, 7));

    log.setIncomplete(List.of());
    tickAfter(1);
    assertThat(peers.waiting(ReportShardProgress.class))
        .singleElement()
        .matches(report -> report.incomplete() == null);
  }

  /** Only a leader keeps its log for a stalled replica, so the next one may have trimmed it. */
  @Test
  @ExpectedToFail(
      value = "A snapshot ends the wait, though it has no links",
      withExceptions = KnownBug.class)
  void aNewLeaderWaitsForAStalledReplicaThatItCouldSendOnlyASnapshot() {
    commitWithoutFollower2("a");
    leader.end();
    beginTerm();
    log.catchUp(1);
    var retry = save("a", 2);
    loop.runFor(100);
    assertThat(peers.waiting(ReportShardProgress.class)).isEmpty();

    log.setIncomplete(List.of(2));
    log.catchUp(2);
    loop.runFor(100);
    if (!peers.waiting(ReportShardProgress.class).isEmpty()) {
      cover(new WatermarkRange(0, 2, 7));
    }

    assertThat(retry.isCompletedExceptionally()).isFalse();
    KnownBug.showsIn(() -> assertThat(retry).isNotDone());
  }

  @Test
  void aMarkedReplicaIsWaitedForUntilAReportHasNamedIt() {
    health.put(2, FollowerHealth.SLOW);
    commitWithoutFollower2("a");
    loop.runFor(800);
    assertThat(peers.waiting(ReportShardProgress.class)).isEmpty();
    log.catchUp(2);
    loop.runFor(0);
    assertReports(2, List.of(2));
    cover(new WatermarkRange(0, 2, 7));
    commit();
    log.catchUp(2);

    save("b", 2);
    commit();
    log.catchUp(1);
    loop.runFor(ReplicaWait.SHORT_PATIENCE_MILLIS);

    assertReports(4, List.of(2));
  }

  @Test
  void aReplicaThatIsAwayIsHardlyWaitedForAndStaysNamedUntilItIsWell() {
    health.put(2, FollowerHealth.AWAY);
    commitWithoutFollower2("a");
    loop.runFor(PACE_MILLIS);
    assertReports(2, List.of(2));
    cover(new WatermarkRange(0, 2, 7));

    log.catchUp(2);
    tickAfter(1);
    assertThat(peers.waiting(ReportShardProgress.class)).isEmpty();
    health.clear();
    tickAfter(1);

    assertReports(2, null);
  }

  private void commitWithoutFollower2(String producer) {
    grantCredit(AMPLE_CREDIT);
    log.catchUp(2);
    save(producer, 2);
    log.commit();
    log.catchUp(1);
    loop.runFor(PACE_MILLIS);
  }

  private void assertReports(long end, List<Integer> behind) {
    assertThat(peers.waiting(ReportShardProgress.class))
        .extracting(ReportShardProgress::end, ReportShardProgress::behind)
        .containsExactly(tuple(end, behind));
  }

  @Test
  void aReportThatDidNotCountIsMadeAgainWithTheNewToken() {
    var response =
        new ShardProgressResponse(
            0, List.of(), 0, false, room, greatestRoom, fence, routingVersion, List.of());
    peers.reply(ReportShardProgress.class, _ -> true, response);
    loop.runFor(PACE_MILLIS);

    assertThat(peers.waiting(ReportShardProgress.class))
        .extracting(ReportShardProgress::fence)
        .containsExactly(fence);
  }

  @Test
  void aRetryGetsTheFirstWatermarkAndIsNotStoredAgain() {
    grantCredit(AMPLE_CREDIT);
    var first = save("a", 2);
    commit();
    var earlyRetry = save("a", 2);
    assertThat(earlyRetry).isNotDone();

    cover(new WatermarkRange(0, 2, 7));

    assertThat(first.resultNow().watermark()).isEqualTo(7);
    assertThat(earlyRetry.resultNow().watermark()).isEqualTo(7);
    assertThat(save("a", 2).resultNow().watermark()).isEqualTo(7);
    assertThat(log.waitingAppends()).isZero();
    assertThat(machine.store().end()).isEqualTo(2);
  }

  @Test
  void theNextLeaderFindsTheWatermarkOfARetryInTheLog() {
    grantCredit(AMPLE_CREDIT);
    var first = save("a", 2);
    commit();
    cover(new WatermarkRange(0, 2, 7));
    assertThat(first).isCompleted();
    tickAfter(1_000);
    commit();

    leader.end();
    beginTerm();

    assertThat(save("a", 2).resultNow().watermark()).isEqualTo(7);
  }

  @Test
  void aBatchWaitsUntilTheControllerGrantsCredit() {
    var batch = save("a", LARGE);
    grantCredit(0);
    assertThat(batch).isNotDone();
    assertThat(log.waitingAppends()).isZero();
    assertThat(peers.waiting(ReportShardProgress.class))
        .extracting(ReportShardProgress::waitingLinks)
        .containsExactly((long) LARGE);

    grantCredit(1);
    commit();

    assertThat(machine.store().end()).isEqualTo(LARGE);
  }

  @Test
  void withoutCreditASmallBatchIsStoredAndALargeOneIsRefusedInTime() {
    var large = save("a", LARGE);
    grantCredit(0);
    tickAfter(TIMEOUT_MILLIS - 500);
    assertRefused(large, Code.BACKPRESSURE);

    var small = save("b", 2);
    grantCredit(0);
    commit();

    assertThat(small).isNotDone();
    assertThat(machine.store().end()).isEqualTo(2);
  }

  @Test
  void aBatchIsRefusedInTimeThoughAnEarlierOneOfItsSenderMayWaitLonger() {
    var sender = new ClientKey("t", "client");
    var patient = save(sender, "a", LARGE, 2 * TIMEOUT_MILLIS);
    var hurried = save(sender, "b", LARGE, TIMEOUT_MILLIS);
    grantCredit(0);

    tickAfter(TIMEOUT_MILLIS - 500);

    assertRefused(hurried, Code.BACKPRESSURE);
    assertThat(patient).isNotDone();
  }

  @Test
  void aReportSaysWhatEachTokenHasAdded() {
    grantCredit(AMPLE_CREDIT);
    save(new ClientKey("flood", "a"), "a", 7, TIMEOUT_MILLIS);
    commit();

    assertThat(peers.waiting(ReportShardProgress.class).getFirst().taken())
        .hasEntrySatisfying("flood", taken -> assertThat(taken.links()).isEqualTo(7));
  }

  @Test
  void aTokenThatIsRefusedLosesItsWaitingBatchesToo() {
    var flood = save(new ClientKey("flood", "a"), "a", LARGE, TIMEOUT_MILLIS);
    save("b", 2);

    respond(
        new ShardProgressResponse(
            0,
            List.of(),
            AMPLE_CREDIT,
            false,
            room,
            greatestRoom,
            fence,
            routingVersion,
            List.of("flood")));
    commit();

    assertRefused(flood, Code.DISK_FULL);
    assertThat(machine.store().end()).isEqualTo(2);
  }

  @Test
  void aFullDiskRefusesEvenASmallBatchThatHasCredit() {
    var batch = save("a", 2);
    respond(
        new ShardProgressResponse(
            0,
            List.of(),
            AMPLE_CREDIT,
            true,
            room,
            greatestRoom,
            fence,
            routingVersion,
            List.of()));

    tickAfter(TIMEOUT_MILLIS - 500);

    assertRefused(batch, Code.DISK_FULL);
    assertThat(log.waitingAppends()).isZero();
  }

  @Test
  void aStoredBatchThatGetsNoWatermarkInTimeIsInDoubt() {
    grantCredit(AMPLE_CREDIT);
    var batch = save("a", 2);
    commit();

    tickAfter(TIMEOUT_MILLIS);

    assertFailed(batch, RpcException.Kind.UNKNOWN);
  }

  @Test
  void whenLeadershipEndsAllThatReachedTheLogIsInDoubtAndTheRestIsDeclined() {
    grantCredit(AMPLE_CREDIT);
    var stored = save("a", 2);
    commit();
    var appended = save("b", 2);
    var queued = save("c", 2);

    leader.end();
    commit();

    assertFailed(stored, RpcException.Kind.UNKNOWN);
    assertFailed(appended, RpcException.Kind.UNKNOWN);
    assertFailed(queued, RpcException.Kind.DECLINED);
    assertThat(log.waitingAppends()).isZero();
  }

  @Test
  void aBatchWaitsUntilTheDisksHaveRoomForAllOfItsForest() {
    room = new DiskCredit(1 << 20, 3 * LARGE / 2);
    grantCredit(AMPLE_CREDIT);
    save("a", LARGE);
    var second = save("b", LARGE);
    commit();
    assertThat(log.waitingAppends()).isZero();

    loop.runFor(TIMEOUT_MILLIS);
    leader.tick();
    assertRefused(second, Code.BACKPRESSURE);
    assertThat(machine.store().end()).isEqualTo(LARGE);
  }

  @Test
  void aBatchThatCanNeverFitIsRefusedAndASmallerOneGoesOn() {
    room = new DiskCredit(1 << 20, LARGE / 2);
    greatestRoom = room;
    grantCredit(AMPLE_CREDIT);
    var large = save("a", LARGE);
    save("b", LARGE / 3);
    grantCredit(AMPLE_CREDIT);
    commit();

    assertRefused(large, Code.DISK_FULL);
    assertThat(machine.store().end()).isEqualTo(LARGE / 3);
  }

  @Test
  void theBytesOfARefusedBatchAreReported() {
    room = new DiskCredit(1, LARGE);
    greatestRoom = room;
    grantCredit(AMPLE_CREDIT);

    var large = save("a", LARGE);
    grantCredit(AMPLE_CREDIT);
    assertRefused(large, Code.DISK_FULL);

    save("a", LARGE);
    tickAfter(PACE_MILLIS);

    DiskDemand demand = peers.waiting(ReportShardProgress.class).getFirst().demand();
    assertThat(demand.refusedLinks()).isEqualTo(LARGE);
    assertThat(demand.refusedBytes()).isPositive();
  }

  @Test
  void aFailedAppendEndsTheLeadershipAndIsInDoubt() {
    grantCredit(AMPLE_CREDIT);
    var batch = save("a", 2);

    log.failAppend();
    loop.runFor(0);

    assertFailed(batch, RpcException.Kind.UNKNOWN);
    assertThat(leader.hasEnded()).isTrue();
  }

  @Test
  void aLeaderThatIsBehindTheControllerTakesNoLinksAndResigns() {
    var batch = save("a", 2);

    cover(new WatermarkRange(0, 10, 7));
    tickAfter(1_000);
    assertThat(log.waitingAppends()).isZero();
    assertThat(peers.waiting(ReportShardProgress.class)).isEmpty();
    assertThat(leader.hasEnded()).isFalse();

    loop.runFor(5_000);
    assertThat(leader.hasEnded()).isTrue();
    assertFailed(batch, RpcException.Kind.DECLINED);
  }

  @Test
  void aProbeFindsABatchWhoseEntryWasUnderWayWhenTheRoutingChanged() {
    grantCredit(AMPLE_CREDIT);
    var first = save("a", 2);
    var probe = probe("a", 2);
    commit();
    commit();
    assertThat(probe).isNotDone();

    cover(new WatermarkRange(0, 2, 7));

    assertThat(first.resultNow().watermark()).isEqualTo(7);
    assertThat(probe.resultNow().watermark()).isEqualTo(7);
  }

  @Test
  void aBatchThatAProbeWasDeniedIsNeverSavedUnderTheOldRouting() {
    grantCredit(0);
    var queued = save("a", LARGE);
    var probe = probe("a", LARGE);
    assertThat(probe).as("a deposed leader must not deny it").isNotDone();
    commit();
    grantCredit(AMPLE_CREDIT);

    assertThat(probe).isCompletedWithValue(Saved.NONE_FROM_HERE);
    assertThat(queued).isCompletedWithValue(Saved.MISROUTED);
    assertThat(save("a", LARGE)).isCompletedWithValue(Saved.MISROUTED);
    assertThat(machine.store().end()).isZero();
  }

  @Test
  void aNewLeaderLearnsTheRoutingBeforeItSavesAnything() {
    var batch = save("a", 2);
    routingVersion = 1;

    grantCredit(AMPLE_CREDIT);

    assertThat(batch).isCompletedWithValue(Saved.MISROUTED);
  }

  @Test
  void aLateResponseDoesNotReviveALeaderThatHasEnded() {
    leader.end();

    cover(new WatermarkRange(0, 10, 7));

    assertThat(leader.hasEnded()).isTrue();
  }

  /** The new leader has committed its empty entry, and waits for a response to its first report. */
  private void beginTerm() {
    var limits =
        new ShardLeader.Limits(
            PACE_MILLIS,
            DedupSettings.standard(loop::nowMillis),
            () -> 1 << 20,
            new AppendQueue.MemoryPool(memoryBytes));
    leader =
        new ShardLeader(
            0,
            endpoint,
            new RaftReplicaHandle.Open<>(log, machine),
            controller,
            node -> health.getOrDefault(node, FollowerHealth.WELL),
            null,
            limits);
    commit();
  }

  /** Sends the producer's first batch. To call it again is to retry. */
  @Test
  void howeverLargeBatchesFollowEachOtherSomeEntriesEndBetweenTwo() {
    memoryBytes = 64 << 20;
    grantCredit(0);
    leader.end();
    beginTerm();
    var random = new Random(1);
    List<Link> noise =
        Stream.generate(
                () -> random.ints(400, 'a', 'z').mapToObj(Character::toString).collect(joining()))
            .limit(800)
            .map(name -> new Link(name, "hub", Instant.EPOCH, "", List.of()))
            .toList();
    List<PackedChunk> full = List.of(Chunks.pack(noise), Chunks.pack(noise));
    List<PackedChunk> rest = List.of(Chunks.pack(noise.subList(0, 1)));
    var sender = new ClientKey("t", "import");
    for (int batch = 0; batch < 40; batch++) {
      leader.save(new Save(0, sender, new BatchFragment(batch, 0, false, null, full), 60_000));
      leader.save(new Save(0, sender, new BatchFragment(batch, 1, true, null, rest), 60_000));
    }
    loop.runFor(PACE_MILLIS);
    grantCredit(10 * AMPLE_CREDIT);

    var canSnapshot = new ArrayList<Boolean>();
    for (int entry = 0; entry < 10; entry++) {
      commit();
      canSnapshot.add(machine.canSnapshot());
    }

    assertThat(canSnapshot).contains(false, true);
  }

  private CompletableFuture<Saved> save(String producer, int count) {
    return save(new ClientKey("t", producer), producer, count, TIMEOUT_MILLIS);
  }

  private CompletableFuture<Saved> save(
      ClientKey sender, String producer, int count, long timeoutMillis) {
    List<Link> links =
        IntStream.range(0, count)
            .mapToObj(i -> new Link(producer, "host:" + i, Instant.EPOCH, producer, List.of()))
            .toList();
    var origin = new Batch.Origin(producer, 0, count);
    var fragment = new BatchFragment(++batchesSent, 0, true, origin, List.of(Chunks.pack(links)));
    var reply = leader.save(new Save(0, sender, fragment, timeoutMillis));
    loop.runFor(PACE_MILLIS);
    return reply;
  }

  private CompletableFuture<Saved> probe(String producer, int count) {
    var batch =
        new Batch(new Batch.Origin(producer, 0, count), new ClientKey("t", producer), List.of());
    var reply = leader.probe(Save.probe(0, batch, 1, TIMEOUT_MILLIS));
    loop.runFor(PACE_MILLIS);
    return reply;
  }

  private void commit() {
    log.commit();
    loop.runFor(PACE_MILLIS);
  }

  private void tickAfter(long millis) {
    loop.runFor(millis);
    leader.tick();
    loop.runFor(PACE_MILLIS);
  }

  private void grantCredit(long links) {
    respond(
        new ShardProgressResponse(
            0, List.of(), links, false, room, greatestRoom, fence, routingVersion, List.of()));
  }

  private void cover(WatermarkRange... ranges) {
    long end = ranges[ranges.length - 1].to();
    respond(
        new ShardProgressResponse(
            end,
            List.of(ranges),
            AMPLE_CREDIT,
            false,
            room,
            greatestRoom,
            fence,
            routingVersion,
            List.of()));
  }

  /** A leader's first report has no token, so it must report again. */
  private void respond(ShardProgressResponse response) {
    boolean isFirst = peers.waiting(ReportShardProgress.class).getFirst().fence() == null;
    peers.reply(ReportShardProgress.class, _ -> true, response);
    loop.runFor(PACE_MILLIS);
    if (isFirst && !peers.waiting(ReportShardProgress.class).isEmpty()) {
      respond(response);
    }
  }

  private static void assertRefused(CompletableFuture<Saved> reply, Code code) {
    assertThat(reply.exceptionNow())
        .isInstanceOfSatisfying(Refusal.class, it -> assertThat(it.code()).isEqualTo(code));
  }

  private static void assertFailed(CompletableFuture<Saved> reply, RpcException.Kind kind) {
    assertThat(reply.exceptionNow())
        .isInstanceOfSatisfying(RpcException.class, it -> assertThat(it.kind()).isEqualTo(kind));
  }
}
