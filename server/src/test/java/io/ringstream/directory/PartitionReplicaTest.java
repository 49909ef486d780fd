package io.ringstream.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.ringstream.directory.DirectoryMessages.Pages;
import io.ringstream.directory.DirectoryMessages.ReadPages;
import io.ringstream.forest.DirectoryPartitioner;
import io.ringstream.forest.Forest;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.ForestLayout;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.DirectoryAssignment;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DiskLedger.Priority;
import io.ringstream.platform.disk.TestLedgers;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The replica is on node 0, and node 1 has every stage. */
class PartitionReplicaTest {
  private static final int STAGES = 3;
  private static final DirectoryPartitioner ONE_PARTITION = new DirectoryPartitioner(1);
  private static final ForestLayout LAYOUT = new ForestLayout(1, false);

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  @TempDir private Path folder;
  private boolean mayGrow = true;
  private long unusedBytes = 1L << 40;
  private final DiskLedger ledger = TestLedgers.of(() -> unusedBytes);

  @Test
  void aFileThatDoesNotFitPausesTheReplicaUntilItDoes() throws IOException {
    ClusterMetadata metadata = TestMetadata.laidOut(2, 1);
    ForestGeneration generation =
        metadata.forests().serving().with(new DirectoryAssignment(List.of(List.of(0, 1)), 4, 4));
    export(generation.id(), 4);
    var store = new LocalPartitions(generation.id(), LAYOUT, folder.resolve("forest"), 0);
    unusedBytes = 0;
    PartitionReplica replica = open(metadata, generation, store);
    serveFetches();
    assertThat(replica.report().paused()).isTrue();
    assertThat(folder.resolve("forest/0")).isEmptyDirectory();

    unusedBytes = 1L << 40;
    long available = ledger.availableBytes(Priority.FOREST);
    serveFetches();
    loop.runFor(500);

    assertThat(replica.report().stages()).isEqualTo(4);
    assertThat(store.get(0, PartitionStore::runCount)).isEqualTo(1);
    assertThat(ledger.availableBytes(Priority.FOREST)).isEqualTo(available);
    replica.close();
    store.close();
  }

  @Test
  void aDiskAtItsReserveReplacesADamagedFileButTakesNoNewStage() throws IOException {
    ClusterMetadata metadata = TestMetadata.laidOut(2, 1);
    var directory = new DirectoryAssignment(List.of(List.of(0, 1)), STAGES - 1, STAGES - 1);
    ForestGeneration generation = metadata.forests().serving().with(directory);
    export(generation.id(), STAGES);
    var store = new LocalPartitions(generation.id(), LAYOUT, folder.resolve("forest"), 0);
    PartitionReplica replica = open(metadata, generation, store);
    serveFetches();
    assertThat(replica.report().stages()).isEqualTo(STAGES - 1);

    mayGrow = false;
    replica.update(generation.with(directory.withSealed(STAGES).withRetired(STAGES, 1)));
    Path file = store.get(0, files -> files.path(files.files().getLast()));
    byte[] bytes = Files.readAllBytes(file);
    bytes[40] ^= 1;
    Files.write(file, bytes);
    loop.runFor(2_000);
    assertThat(replica.report().stages()).isEqualTo(STAGES - 2);
    serveFetches();

    assertThat(replica.report().stages()).isEqualTo(STAGES - 1);
    replica.close();
    store.close();
  }

  @Test
  void aReplicaWithoutLookupsPostponesSomeMergesWhileAStageWaitsToRetire() throws IOException {
    int stages = PartitionReplica.MAX_POSTPONED_RUNS + 4;
    ClusterMetadata metadata = TestMetadata.laidOut(2, 1);
    ForestGeneration quiet =
        metadata
            .forests()
            .serving()
            .with(new DirectoryAssignment(List.of(List.of(1, 0)), stages, stages));
    ForestGeneration busy = quiet.with(quiet.ring().with(1, quiet.ring().assignment(0)));
    export(quiet.id(), stages);
    var store = new LocalPartitions(quiet.id(), LAYOUT, folder.resolve("forest"), 0);
    PartitionReplica replica = open(metadata, busy, store);

    serveFetches();
    loop.runFor(5_000);
    // One merge of sixteen runs was needed to stay within the limit.
    assertThat(store.get(0, PartitionStore::runCount)).isEqualTo(stages - 15);

    replica.update(quiet);
    loop.runFor(5_000);
    assertThat(store.get(0, PartitionStore::runCount)).isEqualTo(stages - 2 * 15);
    replica.close();
    store.close();
  }

  @Test
  void aReplyThatComesTooLateIsAskedForInSmallerParts() {
    ClusterMetadata metadata = TestMetadata.laidOut(2, 1);
    ForestGeneration generation =
        metadata.forests().serving().with(new DirectoryAssignment(List.of(List.of(0, 1)), 1, 1));
    var store = new LocalPartitions(generation.id(), LAYOUT, folder.resolve("forest"), 0);
    PartitionReplica replica = open(metadata, generation, store);
    loop.runFor(5_000);
    int first = peers.waiting(ReadPages.class).getFirst().maxPages();

    peers.fail(ReadPages.class, RpcException.unknown("no reply in time"));
    loop.runFor(200);

    assertThat(peers.waiting(ReadPages.class).getFirst().maxPages()).isEqualTo(first / 4);
    replica.close();
    store.close();
  }

  private PartitionReplica open(
      ClusterMetadata metadata, ForestGeneration generation, LocalPartitions store) {
    var lookups =
        new LabelLookupClient(
            new LoopRpc(peers, loop), TestMetadata.metadataCache(folder, metadata), true);
    return new PartitionReplica(
        lookups,
        new DirectoryDisk(loop, loop),
        store,
        generation,
        0,
        Duration.ofSeconds(1),
        () -> mayGrow,
        ledger);
  }

  private void export(long generation, int stages) throws IOException {
    try (var forest = new Forest(10)) {
      Lists.partition(Forest.randomLinks(new SplittableRandom(1), 9_000, 400), 30)
          .forEach(forest::add);
      for (int stage = 0; stage < stages; stage++) {
        EraFiles.export(forest, stage, generation, ONE_PARTITION, folder);
      }
    }
  }

  private void serveFetches() throws IOException {
    for (loop.runFor(100); !peers.waiting(ReadPages.class).isEmpty(); loop.runFor(100)) {
      ForestFileId file = peers.waiting(ReadPages.class).getFirst().file();
      byte[] bytes = Files.readAllBytes(folder.resolve(file.exportName()));
      peers.reply(
          ReadPages.class, _ -> true, new Pages(file, bytes.length / PagedFile.PAGE_BYTES, bytes));
    }
  }
}
