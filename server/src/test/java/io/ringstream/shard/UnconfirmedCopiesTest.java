package io.ringstream.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Link;
import io.ringstream.controller.protocol.WatermarkRange;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.model.Batch;
import io.ringstream.model.Chunks;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.ManualLog;
import io.ringstream.platform.raft.RaftReplicaHandle;
import io.ringstream.platform.raft.ReplicatedStateMachine.LoggedEntry;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.dedup.DedupSettings;
import io.ringstream.shard.dedup.FetchProducers;
import io.ringstream.shard.dedup.ProducerArchive;
import io.ringstream.shard.dedup.ProducerArchive.Lookup;
import io.ringstream.shard.dedup.ProducerMaintenance;
import io.ringstream.shard.protocol.BatchFragment;
import io.ringstream.shard.protocol.ShardMessages.FetchRange;
import io.ringstream.shard.protocol.ShardMessages.RangeResponse;
import io.ringstream.shard.read.RangeService;
import io.ringstream.shard.state.ProducerLookups;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.SetAsideLinks;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The only copy of some producers or links is one that no leader vouches for: a replica has given
 * up its log, or has left the group. The leader had skipped ahead by a snapshot.
 */
class UnconfirmedCopiesTest {
  private static final long NEXT_EPOCH = 1_000_000_001;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private final List<LoggedEntry> leaversLog = new ArrayList<>();
  @TempDir private Path folder;
  @AutoClose private ShardStateMachine replica;
  @AutoClose private ShardStateMachine leader;
  @AutoClose private ShardStateMachine leaver;
  private ClusterMetadata metadata = TestMetadata.founding(3);
  private ReplicaLender lender;

  @BeforeEach
  void open() {
    replica = open("replica");
    leader = open("leader");
    leaver = open("leaver");
  }

  @Test
  void aDiscardedReplicaTakesItsProducersBack() {
    spill(replica, 1, "a");
    spill(replica, 1, "b");
    leader.jumpTo(replica.snapshot());

    discard();
    maintain();

    assertKnows("a", "b");
  }

  @Test
  void aSpillThatTheShardMadeOtherwiseIsNotTakenBack() {
    spill(leader, 1, "a");
    spill(leader, NEXT_EPOCH, "b");
    spill(replica, 1, "a");
    spill(replica, 1, "lost");

    discard();
    maintain();

    assertThat(replica.archive().isComplete()).isFalse();
    assertThat(replica.archive().find("b")).isEqualTo(new Lookup.Unknown());
  }

  @Test
  void aSpillThatMayYetBeLostIsNotMergedWithEarlierOnes() {
    for (String producer : List.of("a", "b", "c")) {
      spill(replica, 1, producer);
    }
    leader.jumpTo(replica.snapshot());
    spill(replica, 1, "lost");
    replica.snapshot();
    apply(replica, entry(replica, 1, List.of(), List.of()));
    maintain();
    assertThat(files()).contains("0-2.producers");

    discard();
    maintain();

    assertKnows("a", "b", "c");
  }

  @Test
  void theSpillsOfEntriesThatWereNeverAppliedComeBack() {
    List<LoggedEntry> entries = spill(leader, 1, "a");

    replica.salvage(null, entries.iterator());
    replica.jumpTo(leader.snapshot());
    maintain();

    assertKnows("a");
  }

  @Test
  void sparesGoOnceTheLogHasMadeThemAgain() {
    spill(replica, 1, "a");
    replica.open(null);
    spill(replica, 1, "a");
    assertThat(files()).hasSize(2);

    maintain();

    assertThat(files()).containsExactly("0-1.producers");
  }

  @Test
  void aLeaverLendsProducersThatItHasAppliedOrOnlyLogged() {
    spill(leader, 1, "a");
    spill(leaver, 1, "a");
    leaversLog.addAll(spill(leader, 1, "b"));
    leave();

    replica.jumpTo(leader.snapshot());
    maintain();

    assertKnows("a", "b");
  }

  @Test
  void aLeaverLendsNoSpillThatTheShardMadeOtherwise() {
    spill(leader, NEXT_EPOCH, "a");
    spill(leaver, 1, "lost");
    leave();

    replica.jumpTo(leader.snapshot());
    maintain();

    assertThat(replica.archive().isComplete()).isFalse();
  }

  @Test
  void aLeaverLendsTheLinksInItsLogAsFarAsTheShardHasKeptThem() {
    leaversLog.addAll(spill(leader, 1, "a"));
    leaversLog.add(save(leader, 1, "lost"));
    spill(leader, NEXT_EPOCH, "b");
    leave();
    assertThatThrownBy(() -> borrow(0))
        .as("while it may be about to apply them")
        .hasMessageContaining("lacks those links");

    assertThat(borrow(0).chunks().stream().flatMap(it -> Chunks.linksOf(it.chunk()).stream()))
        .extracting(Link::src)
        .containsExactly("a");
    assertThatThrownBy(() -> borrow(1)).hasMessageContaining("lacks those links");
  }

  private ShardStateMachine open(String name) {
    var machine = new ShardStateMachine(folder.resolve(name), 3);
    machine.open(null);
    return machine;
  }

  private void discard() {
    replica.open(null);
    replica.jumpTo(leader.snapshot());
  }

  private void leave() {
    metadata = metadata.withPlacement(0, ReplicaPlacement.at(List.of(0, 2)).towards(List.of(0, 1)));
    MetadataCache cache = TestMetadata.metadataCache(folder, metadata);
    byte[] snapshot = leaver.snapshot();
    var log = new ManualLog<>(leaver);
    log.whenSalvaged(() -> leaver.salvage(snapshot, leaversLog.iterator()));
    var aside = new SetAsideLinks(folder.resolve("leaver").resolve(RaftReplicaHandle.ASIDE));
    var loans = new LeaverLoans(log, leaver, aside);
    lender =
        new ReplicaLender(
            cache,
            loop,
            new RangeService(cache, UnconfirmedCopiesTest::unconfirmed, _ -> leaver),
            shard -> unconfirmed(shard).archive(),
            _ -> loans);
  }

  private static ShardStateMachine unconfirmed(int shard) {
    throw RpcException.declined("no leader has confirmed this replica of shard " + shard);
  }

  private RangeResponse borrow(long from) {
    var fetch = new FetchRange(0, 0, from, leader.store().end(), leader.history());
    CompletableFuture<RangeResponse> reply = lender.links(fetch);
    loop.runFor(0);
    return reply.getNow(null);
  }

  private void maintain() {
    ProducerArchive archive = replica.archive();
    new ProducerMaintenance(
        new ProducerMaintenance.Node(
            new LoopRpc(peers, loop),
            () -> metadata,
            DedupSettings.standard(loop::nowMillis),
            Duration.ofDays(1),
            DiskLedger.unlimited(),
            () -> false),
        new ProducerMaintenance.Replica(
            0, 1, new ManualLog<>(replica), archive, () -> replica.archive() == archive));
    for (int round = 0; round < 40; round++) {
      loop.runFor(500);
      peers.waiting(FetchProducers.class).forEach(this::answer);
    }
  }

  /** Only the leaver is sent digests, and the others lack the files too. */
  private void answer(FetchProducers fetch) {
    if (fetch.digests() == null) {
      peers.reply(FetchProducers.class, _ -> true, new FetchProducers.Response(null));
    } else {
      loop.when(
          lender.producers(fetch),
          response -> peers.reply(FetchProducers.class, _ -> true, response),
          _ -> peers.fail(FetchProducers.class, RpcException.declined("it has no such file")));
    }
  }

  private void assertKnows(String... producers) {
    assertThat(replica.archive().isComplete()).isTrue();
    assertThat(producers).allMatch(name -> replica.archive().find(name) instanceof Lookup.Found);
  }

  private String[] files() {
    return folder.resolve("replica").resolve(ProducerArchive.FOLDER).toFile().list();
  }

  /** Saves a link of that producer and stamps it, which moves the producer to disk. */
  private static List<LoggedEntry> spill(ShardStateMachine machine, long term, String producer) {
    long from = machine.store().end();
    LoggedEntry save = save(machine, term, producer);
    apply(machine, save);
    LoggedEntry stamp =
        entry(machine, term, List.of(new WatermarkRange(from, from + 1, from + 1)), List.of());
    apply(machine, stamp);
    return List.of(save, stamp);
  }

  private static LoggedEntry save(ShardStateMachine machine, long term, String producer) {
    var link = new Link(producer, "host:1", Instant.EPOCH, "sensor", List.of());
    var origin = new Batch.Origin(producer, 0, 0);
    var batch = new BatchFragment(0, 0, true, origin, List.of(Chunks.pack(List.of(link))));
    return entry(machine, term, List.of(), List.of(batch));
  }

  private static LoggedEntry entry(
      ShardStateMachine machine,
      long term,
      List<WatermarkRange> stamps,
      List<BatchFragment> batches) {
    // Each link that was stamped has made one spill.
    var lookups = new ProducerLookups((int) machine.stampedThrough(), 0, List.of());
    return new LoggedEntry(
        term,
        CborCodec.encode(
            new ShardStateMachine.Entry(0, stamps, List.of(), batches, lookups, null)));
  }

  private static void apply(ShardStateMachine machine, LoggedEntry entry) {
    machine.noteTerm(entry.term());
    machine.apply(entry.data());
  }
}
