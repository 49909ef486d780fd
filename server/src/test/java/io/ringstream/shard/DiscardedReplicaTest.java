package io.ringstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Job;
import io.ringstream.api.Link;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.metadata.ShardEpoch;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.migration.LocalMigrations;
import io.ringstream.model.Chunks;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.disk.TestLedgers;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.ManualLog;
import io.ringstream.platform.raft.RaftReplicaHandle;
import io.ringstream.platform.raft.RecoveryEpoch;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.raft.ReplicatedStateMachine;
import io.ringstream.platform.raft.ReplicatedStateMachine.LoggedEntry;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.predicate.Formula;
import io.ringstream.shard.index.Indexer;
import io.ringstream.shard.protocol.BatchFragment;
import io.ringstream.shard.protocol.ShardMessages.FetchRange;
import io.ringstream.shard.protocol.ShardMessages.RangeResponse;
import io.ringstream.shard.read.RangeService;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The only complete replica gives up its log, and installs the leader's snapshot. The leader had
 * itself skipped ahead by a snapshot, so no other replica can supply the links.
 */
class DiscardedReplicaTest {
  private static final long NEXT_EPOCH = 1_000_000_001;
  private static final int MAX_LINKS = 10_000;

  @TempDir private Path folder;
  private ShardStateMachine replica;
  private ShardStateMachine leader;
  private boolean hasRoom = true;
  private boolean leaderLends;
  private RangeService leaver;
  private ClusterMetadata metadata = TestMetadata.founding(3);

  @BeforeEach
  void open() {
    replica = new ShardStateMachine(folder.resolve("replica"), 3);
    leader = new ShardStateMachine(folder.resolve("leader"), 3);
    replica.open(null);
    leader.open(null);
  }

  @AfterEach
  void close() {
    replica.close();
    leader.close();
  }

  @Test
  void allLinksComeBackIfTheLeaderHasOnlyTrimmedThem() {
    apply(replica, 1, "a", "b");
    replica.snapshot();
    apply(replica, 2, "c");
    leader.jumpTo(replica.snapshot());

    discardAndRepair();

    assertThat(replica.store().gaps()).isEmpty();
    assertThat(stored()).containsExactly("a", "b", "c");
  }

  @Test
  void aGapWaitsForRoomAndLinksThatAreBackAreNotKeptTwice() throws IOException {
    apply(replica, 1, "a", "b");
    leader.jumpTo(replica.snapshot());
    apply(leader, 1, "c");
    hasRoom = false;
    discardAndRepair();
    assertThat(replica.store().gaps()).containsExactly(new PositionRange(0, 3));

    hasRoom = true;
    repair();

    assertThat(stored()).containsExactly("a", "b");
    try (var aside = Files.walk(folder.resolve("replica/aside"))) {
      assertThat(aside).noneMatch(file -> file.toString().endsWith(".segment"));
    }
  }

  @Test
  void linksThatTheLogWillRepeatAreNotKeptTwice() throws IOException {
    apply(replica, 1, "a", "b");
    Path open = folder.resolve("replica/links/open");
    byte[] leftByACrash = Files.readAllBytes(open);
    replica.close();
    Files.write(open, leftByACrash);
    replica = new ShardStateMachine(folder.resolve("replica"), 3);

    replica.open(null);

    try (var aside = Files.walk(folder.resolve("replica/aside"))) {
      assertThat(aside).noneMatch(file -> file.endsWith("open"));
    }
  }

  @Test
  void linksThatTheShardWentOnWithoutStayAside() {
    apply(replica, 1, "a", "b");
    leader.jumpTo(replica.snapshot());
    apply(replica, 1, "lost", "lost too");
    replica.snapshot();
    apply(leader, NEXT_EPOCH, "c");

    discardAndRepair();

    assertThat(replica.store().gaps()).containsExactly(new PositionRange(2, 3));
    assertThat(stored()).containsExactly("a", "b");
  }

  @Test
  void aReplicaThatHasLeftTheGroupLendsTheLinksThatTheShardHasKept() {
    var epoch = new ShardEpoch(1, LogEntryId.NONE, List.of(), List.of());
    metadata =
        metadata.withPlacement(
            0, ReplicaPlacement.at(List.of(0, 1, 2)).towards(List.of(0, 1)).in(epoch));
    var left = new ShardStateMachine(folder.resolve("left"), 3);
    left.open(null);
    apply(left, 1, "a", "b");
    leader.jumpTo(left.snapshot());
    apply(left, 1, "lost", "lost too");
    apply(leader, NEXT_EPOCH, "c");
    leaver =
        new RangeService(
            TestMetadata.metadataCache(folder, metadata),
            _ -> {
              throw RpcException.declined("no leader has confirmed its snapshot");
            },
            _ -> left);

    discardAndRepair();

    left.close();
    assertThat(replica.store().gaps()).containsExactly(new PositionRange(2, 3));
    assertThat(stored()).containsExactly("a", "b");
  }

  @Test
  void aLaterTermOfTheReplicaAloneStaysAsideThoughTheLeadersOwnTermWentFurther() {
    apply(replica, 1, "a");
    apply(leader, 1, "a", "b", "c");
    apply(replica, 2, "lost");
    replica.snapshot();

    discardAndRepair();

    assertThat(stored()).containsExactly("a");
  }

  @Test
  void aTermWhoseNumberWasUsedTwiceVouchesForNothing() {
    apply(replica, 1, "lost");
    replica.snapshot();
    apply(leader, 1, "a");

    discardAndRepair();

    assertThat(replica.store().gaps()).containsExactly(new PositionRange(0, 1));
  }

  @Test
  void linksThatACutHasDroppedDoNotComeBack() {
    apply(replica, 1, "dropped", "a");
    leader.jumpTo(replica.snapshot());
    var cut = new JobSpec(Job.Kind.CUT, "id", "true", new Formula.Constant(true), null, "desk", 0);
    var done = new JobRecord.Done(2, 0, 0, false);
    metadata = metadata.with(new JobRecord(1, cut, 1, new long[] {1, 0, 0}, done));

    discardAndRepair();

    assertThat(stored()).containsExactly("a");
  }

  @Test
  void entriesThatASnapshotReplacesKeepTheirLinksAsFarAsTheyWereCommitted() {
    apply(replica, 1, "a");
    byte[] own = replica.snapshot();
    apply(leader, 1, "a", "b");
    apply(leader, 2, "c");
    apply(leader, 3, "d");

    replica.salvage(own, List.of(entry(1, "b"), entry(2, "c"), entry(2, "lost")).iterator());
    assertThat(replica.store().end()).isEqualTo(1);
    replica.deleteAsideIf(() -> true);
    replica.jumpTo(leader.snapshot());
    reopenAndRepair(leader.snapshot());

    assertThat(stored()).containsExactly("a", "b", "c");
  }

  @Test
  void salvagedLinksOutlastACrashBeforeTheSnapshotIsLoaded() {
    apply(leader, 1, "a", "b");
    replica.salvage(null, List.of(entry(1, "a"), entry(1, "b")).iterator());

    reopenAndRepair(leader.snapshot());

    assertThat(stored()).containsExactly("a", "b");
  }

  /** Its log was missing for one start, and has been put back. */
  @Test
  void aSoleReplicaGetsItsLinksBackAndKeepsThemThroughAPurge() {
    var cut = new JobSpec(Job.Kind.CUT, "id", "true", new Formula.Constant(true), null, "desk", 0);
    var done = new JobRecord.Done(2, 0, 0, false);
    metadata =
        metadata
            .withPlacement(0, ReplicaPlacement.at(List.of(0)))
            .with(new JobRecord(1, cut, 1, new long[] {1, 0, 0}, done));
    apply(replica, 1, "dropped", "a");
    byte[] snapshot = replica.snapshot();
    replica.open(null);

    reopenAndRepair(snapshot);

    assertThat(stored()).containsExactly("a");
  }

  @Test
  void linksOfVersion01ComeBackThoughItRecordedNoTerms() throws IOException {
    apply(replica, 1, "a", "b");
    replica.snapshot();
    Files.delete(folder.resolve("replica/links/terms"));
    leader.store().jumpTo(2);
    apply(leader, 5, "c");

    discardAndRepair();

    assertThat(stored()).containsExactly("a", "b");
  }

  @Test
  void linksComeBackAfterTheShardHasHadThousandsOfLeaders() {
    apply(replica, 1, "a");
    leader.jumpTo(replica.snapshot());
    IntStream.range(2, 2_000).forEach(term -> apply(leader, term, "later"));

    discardAndRepair();

    assertThat(stored()).containsExactly("a");
  }

  @Test
  void twoCopiesThatAreDamagedInDifferentPlacesMendEachOther() throws IOException {
    String[] names = IntStream.range(0, 3_000).mapToObj(i -> "host:" + i).toArray(String[]::new);
    apply(replica, 1, names);
    apply(leader, 1, names);
    byte[] snapshot = replica.snapshot();
    leader.snapshot();
    damage(leader, "leader", 0.8);
    damage(replica, "replica", 0.2);
    // The other replica has only what it could read of its own file.
    List<StoredChunk> sound = leader.store().readDamaged(new PositionRange(0, names.length));
    leader.store().fill(new PositionRange(0, sound.getLast().to()), sound);
    leaderLends = true;

    reopenAndRepair(snapshot);

    assertThat(replica.store().gaps()).isEmpty();
    assertThat(stored()).containsExactly(names);
  }

  @Test
  void aSoleReplicaKeepsItsLinksIfOnlyTheEndOfASegmentIsDamaged() throws IOException {
    metadata = metadata.withPlacement(0, ReplicaPlacement.at(List.of(0)));
    apply(replica, 1, "a", "b");
    byte[] snapshot = replica.snapshot();
    damage(replica, "replica", 0.99);

    reopenAndRepair(snapshot);

    assertThat(stored()).containsExactly("a", "b");
  }

  /** A crash came before the snapshot was saved, and the shard went on without that link. */
  @Test
  void aDamagedSegmentBeyondTheSnapshotIsNeverRead() throws IOException {
    byte[] empty = replica.snapshot();
    apply(replica, 1, "lost");
    replica.snapshot();
    damage(replica, "replica", 0.99);
    apply(leader, NEXT_EPOCH, "a");

    replica.open(empty);
    replica.jumpTo(leader.snapshot());
    reopenAndRepair(leader.snapshot());

    assertThat(replica.store().gaps()).containsExactly(new PositionRange(0, 1));
  }

  @Test
  void aMergedSegmentThatIsDamagedGivesItsLinksBeforeTheSnapshot() throws IOException {
    metadata = metadata.withPlacement(0, ReplicaPlacement.at(List.of(0)));
    apply(replica, 1, "a");
    byte[] snapshot = replica.snapshot();
    apply(replica, 1, "b");
    replica.snapshot();
    assertThat(replica.store().compactOnce()).isTrue();
    damage(replica, "replica", 0.99);

    reopenAndRepair(snapshot);

    assertThat(stored()).containsExactly("a");
  }

  /** A folder in the file's place fails every read, as a bad sector does. */
  @Test
  void aSegmentThatCannotBeReadIsFetchedAgain() throws IOException {
    apply(replica, 1, "a");
    apply(leader, 1, "a");
    byte[] snapshot = replica.snapshot();
    Path segment = segmentOf("replica");
    Files.delete(segment);
    Files.createDirectory(segment);
    leaderLends = true;

    reopenAndRepair(snapshot);

    assertThat(stored()).containsExactly("a");
  }

  private void damage(ShardStateMachine machine, String name, double place) throws IOException {
    byte[] bytes = Files.readAllBytes(segmentOf(name));
    bytes[(int) (place * bytes.length)] ^= 1;
    Files.write(segmentOf(name), bytes);
    assertThat(machine.store().scrub(machine.store().segments().getFirst())).isFalse();
  }

  private Path segmentOf(String name) throws IOException {
    try (var files = Files.list(folder.resolve(name + "/links"))) {
      return files.filter(file -> file.toString().endsWith(".segment")).findAny().orElseThrow();
    }
  }

  private void discardAndRepair() {
    replica.open(null);
    replica.jumpTo(leader.snapshot());
    repair();
  }

  private void reopenAndRepair(byte[] snapshot) {
    replica.open(snapshot);
    repair();
  }

  private void repair() {
    var loop = new ManualEventLoop();
    var peers = new ManualRpc();
    Path own = folder.resolve("replica");
    var handle =
        new RaftReplicaHandle<>(
            0, own, Long.MAX_VALUE, DiscardedReplicaTest::idleLog, loop, () -> replica);
    handle.take(List.of(0, 1, 2), RecoveryEpoch.FIRST);
    loop.runFor(0);
    MetadataCache metadataCache = TestMetadata.metadataCache(folder, metadata);
    new ReplicaMaintenance(
        0,
        own,
        new LoopRpc(peers, loop),
        metadataCache,
        handle,
        handle.taken().orElseThrow(),
        Duration.ofDays(1),
        Indexer.Settings.of(1, 100_000),
        TestLedgers.of(() -> hasRoom ? 1L << 40 : 0),
        new LocalMigrations(new LoopRpc(peers, loop), metadataCache));
    for (int round = 0; round < 20; round++) {
      loop.runFor(500);
      for (FetchRange fetch : peers.waiting(FetchRange.class)) {
        if (leaver != null) {
          try {
            peers.reply(FetchRange.class, _ -> true, leaver.serve(fetch));
          } catch (RpcException refusal) {
            peers.fail(FetchRange.class, refusal);
          }
        } else if (leaderLends
            && leader.store().gaps().stream().noneMatch(gap -> gap.contains(fetch.from()))) {
          var chunks = leader.store().read(new PositionRange(fetch.from(), fetch.to()), MAX_LINKS);
          peers.reply(FetchRange.class, _ -> true, new RangeResponse(chunks, 0, 0));
        } else {
          peers.fail(FetchRange.class, RpcException.declined("this replica has the same gap"));
        }
      }
    }
  }

  private static <R> ReplicatedLog<R> idleLog(
      int group,
      Path folder,
      List<Integer> members,
      RecoveryEpoch epoch,
      long snapshotBytes,
      ReplicatedStateMachine<R> machine) {
    return new ManualLog<>(machine);
  }

  /** Applies one entry of one link for each name. */
  private static void apply(ShardStateMachine machine, long term, String... names) {
    for (String name : names) {
      machine.noteTerm(term);
      machine.apply(entry(term, name).data());
    }
  }

  private static LoggedEntry entry(long term, String name) {
    var link = new Link(name, "host:1", Instant.EPOCH, "sensor", List.of());
    var batch = new BatchFragment(0, 0, true, null, List.of(Chunks.pack(List.of(link))));
    return new LoggedEntry(
        term,
        CborCodec.encode(
            new ShardStateMachine.Entry(0, List.of(), List.of(), List.of(batch), null, null)));
  }

  /** The links before the first gap. */
  private List<String> stored() {
    return replica.store().read(new PositionRange(0, replica.store().end()), MAX_LINKS).stream()
        .filter(chunk -> chunk.links() > 0)
        .flatMap(chunk -> Chunks.linksOf(chunk.chunk()).stream())
        .map(Link::src)
        .toList();
  }
}
