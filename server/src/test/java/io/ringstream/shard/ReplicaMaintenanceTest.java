package io.ringstream.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.KnownBug;
import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.forest.ForestTotals;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.migration.LocalMigrations;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.TestLedgers;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.RaftReplicaHandle;
import io.ringstream.platform.raft.RecoveryEpoch;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.raft.ReplicatedStateMachine;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.StringExpr;
import io.ringstream.shard.index.Indexer;
import io.ringstream.shard.protocol.ShardMessages.FetchRange;
import io.ringstream.shard.state.AppendResult;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.MissingLinksException;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import io.ringstream.shard.store.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A replica that has lost its log, and so has set aside links that the ring once took from it. */
class ReplicaMaintenanceTest {
  private static final long FED_LINKS = 100;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private DiskLedger ledger = DiskLedger.unlimited();
  @TempDir private Path folder;
  private RaftReplicaHandle<List<AppendResult>, ShardStateMachine> replicaHandle;
  private ShardStateMachine machine;
  private List<Integer> holders = List.of(0);
  private Formula drop = new Formula.Constant(true);
  private Runnable afterGapCheck = () -> {};

  @BeforeEach
  void startWithoutASnapshot() throws IOException {
    Files.createFile(Files.createDirectory(folder.resolve("links")).resolve("the-last-copy"));
    machine = new ShardStateMachine(folder, 1);
    replicaHandle =
        new RaftReplicaHandle<>(0, folder, Long.MAX_VALUE, this::open, loop, () -> machine);
    replicaHandle.take(List.of(0), RecoveryEpoch.FIRST);
    loop.runFor(0);
  }

  @AfterEach
  void close() {
    machine.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"TAGGING", "MUTE"})
  void whatWasSetAsideOutlastsAJobThatDeletesNothing(Job.Kind kind) {
    machine.store().skip();
    machine.store().commit();

    purgeAfter(kind, 1);

    assertThat(folder.resolve(RaftReplicaHandle.ASIDE)).isNotEmptyDirectory();
  }

  @Test
  void theScrubDeletesADamagedSegmentOnlyOnceItIsReplaced() throws IOException {
    Path kept = Path.of(saveDamagedSegment() + ".damaged");
    var scrubber = new ReplicaScrubber(0, machine, Duration.ofMillis(1), 0);
    LongStream.range(1, 5).forEach(scrubber::step);
    assertThat(kept).exists();

    PositionRange gap = machine.store().gaps().getFirst();
    machine.store().fill(gap, List.of(StoredChunk.vacant(gap)));
    LongStream.range(5, 9).forEach(scrubber::step);

    assertThat(kept).doesNotExist();
  }

  @Test
  void aNodeThatIsRestartedEveryHourScrubsToo() throws IOException {
    Path kept = Path.of(saveDamagedSegment() + ".damaged");
    var scrubber = new ReplicaScrubber(0, machine, Duration.ofHours(6), 0);

    LongStream.range(0, 60).forEach(minute -> scrubber.step(minute * 60_000));

    assertThat(kept).exists();
  }

  @Test
  @ExpectedToFail(
      value = "A cluster of one purges no cut while it keeps a damaged segment",
      withExceptions = KnownBug.class)
  void aCutOfAllLinksIsPurgedDespiteADamagedSegment() throws IOException {
    saveDamagedSegment();

    careAfter(Job.Kind.CUT, machine.store().end());

    KnownBug.showsIn(() -> assertThat(machine.purgedThrough()).isEqualTo(1));
  }

  @Test
  void aGapThatNoReplicaCanFillDoesNotKeepACutsOtherLinksOnDisk() {
    holders = List.of(0, 1, 2);
    Stores.save(machine.store(), 3, 1);
    machine.store().jumpTo(10);

    careAfter(Job.Kind.CUT, 10);
    for (int refusals = 0; refusals < 10; refusals++) {
      peers.fail(FetchRange.class, RpcException.declined("it lacks them too"));
      loop.runFor(1_000);
    }

    assertThat(machine.store().gaps()).isNotEmpty();
    assertThat(machine.store().segments()).isNotEmpty().allMatch(it -> it.links() == 0);
  }

  @Test
  void whatWasSetAsideGoesWithACutSinceItMayHoldDroppedLinks() {
    machine.store().skip();
    machine.store().commit();

    purgeAfter(Job.Kind.CUT, 1);

    assertThat(folder.resolve(RaftReplicaHandle.ASIDE)).doesNotExist();
  }

  @Test
  void whatWasSetAsideOutlastsACutIfASnapshotOpensAGapDuringThePurge() {
    holders = List.of(0, 1, 2);
    machine.store().skip();
    machine.store().commit();
    afterGapCheck =
        () -> {
          if (machine.store().closedEnd() == 1) {
            machine.store().jumpTo(5);
          }
        };

    careAfter(Job.Kind.CUT, 1);

    assertThat(machine.store().gaps()).isNotEmpty();
    assertThat(folder.resolve(RaftReplicaHandle.ASIDE)).isNotEmptyDirectory();
    assertThat(machine.purgedThrough()).isZero();
  }

  @Test
  void aCutIsNotPurgedWhileTheOnlyCopyOfADamagedSegmentIsKept() throws IOException {
    Path segment = saveDamagedSegment();
    byte[] bytes = Files.readAllBytes(segment);

    careAfter(Job.Kind.CUT, machine.store().end());

    Path kept = Path.of(segment + ".damaged");
    assertThat(kept).hasBinaryContent(bytes);
    assertThat(machine.purgedThrough()).isZero();

    Files.delete(kept);
    loop.runFor(1_000);
    assertThat(machine.purgedThrough()).isEqualTo(1);
  }

  /** A copied replica repeats such a cut, and serves none of its links until it is through. */
  @Test
  void aDamagedSegmentHoldsBackNoRetiredCut() throws IOException {
    Path segment = saveDamagedSegment();
    long[] scope = {machine.store().end()};
    var spec = new JobSpec(Job.Kind.CUT, "id", "true", drop, null, "desk", 0);
    var retired = new JobRecord(1, spec, 1, scope, new JobRecord.Done(2, 0, 0, true));
    var later = new JobRecord(2, spec, 3, scope, new JobRecord.Done(4, 0, 0, false));
    MetadataCache metadataCache =
        TestMetadata.metadataCache(
            folder, TestMetadata.founding(1).with(retired).with(later).retiring(1));
    metadataCache
        .archive()
        .jobs()
        .append(0, List.of(JobAndAuditArchive.entry(retired), JobAndAuditArchive.entry(later)));

    maintain(metadataCache);
    loop.runFor(2_000);

    assertThat(machine.purgedThrough()).isEqualTo(1);
    assertThat(Path.of(segment + ".damaged")).exists();
  }

  @Test
  void aPurgeWaitsForRoomForTheLinksThatStay() {
    var unusedBytes = new AtomicInteger();
    ledger = TestLedgers.of(unusedBytes::get);
    Stores.save(machine.store(), 3, 1);

    careAfter(Job.Kind.TAGGING, machine.store().end());
    assertThat(machine.purgedThrough()).isZero();

    unusedBytes.set(1 << 20);
    loop.runFor(2_000);
    assertThat(machine.purgedThrough()).isEqualTo(1);
  }

  @Test
  void aPurgeThatKeepsNothingNeedsNoRoom() {
    ledger = TestLedgers.of(() -> 0);
    Stores.save(machine.store(), 3, 1);

    purgeAfter(Job.Kind.CUT, machine.store().end());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4_000})
  void theSoundLinksBehindADamagedChunkAreNotCalledLost(int linksEach) throws IOException {
    saveDamagedSegment(linksEach);
    assertThatThrownBy(() -> machine.store().read(new PositionRange(0, 1), 1))
        .isInstanceOf(MissingLinksException.class);

    ReplicaMaintenance care =
        maintain(TestMetadata.metadataCache(folder, TestMetadata.founding(1)));

    assertThat(machine.store().gaps()).containsExactly(new PositionRange(0, 3L * linksEach));
    assertThat(care.stuckOn()).isEqualTo(new NodeReport.MissingLinks(0, linksEach));
  }

  private Path saveDamagedSegment() throws IOException {
    return saveDamagedSegment(1);
  }

  private Path saveDamagedSegment(int linksEach) throws IOException {
    Stores.save(machine.store(), 3, linksEach);
    machine.store().closeSegment();
    Path segment = Stores.segmentFiles(folder.resolve("links")).getFirst();
    byte[] bytes = Files.readAllBytes(segment);
    bytes[40] ^= 1;
    Files.write(segment, bytes);
    return segment;
  }

  /** A reader gives way over 16 times in such a chunk. */
  @Test
  void otherWorkGoesOnWhileACostlyCutIsPurged() {
    var link = new Link("a", "b", Instant.EPOCH, "s", List.of());
    machine.store().append(Chunks.pack(Collections.nCopies(Chunk.MAX_LINKS, link)));
    machine.store().commit();
    var src = new StringExpr.Field(StringExpr.Name.SRC);
    var dst = new StringExpr.Field(StringExpr.Name.DST);
    drop =
        new Formula.Or(
            Collections.nCopies(2_000, new Formula.Related(src, Formula.Relation.CONTAINS, dst)));
    var turns = new AtomicInteger();
    loop.execute(() -> countTurnsUntilPurged(turns));

    purgeAfter(Job.Kind.CUT, Chunk.MAX_LINKS);

    assertThat(turns).hasValueGreaterThan(16);
  }

  private void countTurnsUntilPurged(AtomicInteger turns) {
    if (machine.purgedThrough() == 0 && turns.incrementAndGet() < 1_000) {
      loop.execute(() -> countTurnsUntilPurged(turns));
    }
  }

  private void purgeAfter(Job.Kind kind, long scopeEnd) {
    careAfter(kind, scopeEnd);
    assertThat(machine.purgedThrough()).as("orders purged").isEqualTo(1);
  }

  private void careAfter(Job.Kind kind, long scopeEnd) {
    String tag = kind == Job.Kind.TAGGING ? "tag" : null;
    var spec = new JobSpec(kind, "id", "true", drop, tag, "desk", 0);
    var done = new JobRecord.Done(2, 0, 0, false);
    ClusterMetadata founding = TestMetadata.founding(1);
    var fed =
        new RingCheckpoint(
            2,
            new long[] {FED_LINKS},
            FED_LINKS,
            JobMatchCounts.NONE,
            ForestTotals.EMPTY,
            List.of());
    ClusterMetadata metadata =
        founding
            .withPlacement(0, ReplicaPlacement.at(holders))
            .with(founding.forests().serving().restartedFrom(fed))
            .with(new JobRecord(1, spec, 1, new long[] {scopeEnd}, done));
    maintain(TestMetadata.metadataCache(folder, metadata));
  }

  private ReplicaMaintenance maintain(MetadataCache metadataCache) {
    var maintenance = new LoopRpc(peers, loop);

    var care =
        new ReplicaMaintenance(
            0,
            folder,
            maintenance,
            metadataCache,
            replicaHandle,
            replicaHandle.taken().orElseThrow(),
            Duration.ofDays(1),
            Indexer.Settings.of(1, 100_000),
            ledger,
            new LocalMigrations(maintenance, metadataCache));
    loop.runFor(1_000);
    return care;
  }

  private <R> ReplicatedLog<R> open(
      int group,
      Path folder,
      List<Integer> members,
      RecoveryEpoch epoch,
      long snapshotBytes,
      ReplicatedStateMachine<R> machine) {
    machine.open(null);
    return new LoneLog<>(machine, () -> afterGapCheck.run());
  }
}
