package io.ringstream.shard.dedup;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.TestMetadata;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.ManualLog;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.dedup.ProducerArchive.Lookup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerMaintenanceTest {
  private static final int NAMES = 2_000;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  @TempDir private Path folder;
  @AutoClose private ProducerArchive archive;
  private boolean acceptsLoss;

  @BeforeEach
  void open() {
    archive = new ProducerArchive(folder, spills(0));
  }

  @Test
  void mergesKeepTheNewestRecordOfEachProducerAndStayWithinADay() {
    for (int spill = 0; spill < 5; spill++) {
      archive.write(spill, records(NAMES >> spill, spill));
    }
    archive.require(new ProducerCalendar.Spills(List.of(0, 3), SpillDigests.none(5)));
    archive.noteSettled(5);
    maintain(1);
    assertThat(folder.toFile().list()).as("before a snapshot").hasSize(5);

    archive.noteSnapshot(5);
    loop.runFor(1_000);

    assertThat(folder.toFile().list()).containsOnly("0-3.producers", "3-5.producers");
    for (int number = 0; number < NAMES; number++) {
      int newest = 4;
      while (number >= NAMES >> newest) {
        newest--;
      }
      assertFound(number, newest);
    }
    archive.require(new ProducerCalendar.Spills(List.of(3), SpillDigests.none(5)));
    loop.runFor(1_000);
    assertThat(folder.toFile().list()).containsOnly("3-5.producers");
  }

  @Test
  void aDamagedFileIsFetchedInSeveralParts(@TempDir Path elsewhere) throws IOException {
    writeDamaged();
    maintain(3);
    try (var other = new ProducerArchive(elsewhere, spills(1))) {
      other.write(0, records(NAMES, 7));
      for (int part = 0; part < 3; part++) {
        assertThat(archive.isComplete()).isFalse();
        reply(other.serve(peers.waiting(FetchProducers.class).getFirst()));
      }
    }
    assertThat(archive.isComplete()).isTrue();
    IntStream.range(0, NAMES).forEach(number -> assertFound(number, 7));
  }

  @Test
  void aSoleReplicaGoesOnWithItsSoundPagesAndCallsNoKnownProducerNew() throws IOException {
    writeDamaged();

    maintain(1);
    assertThat(archive.isLostEverywhere()).isTrue();

    assertThat(
            IntStream.range(0, NAMES)
                .<Class<?>>mapToObj(number -> archive.find("p" + number).getClass()))
        .containsOnly(Lookup.Found.class, Lookup.Unknown.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatCanBeReadAgainCountsAgain(boolean failsAsItOpens) throws IOException {
    archive.write(0, records(NAMES, 7));
    archive.require(spills(1));
    Path file = SpillRange.of(0).fileIn(folder);
    byte[] sound = Files.readAllBytes(file);
    Files.write(file, new byte[sound.length]);
    if (failsAsItOpens) {
      archive.close();
      archive = new ProducerArchive(folder, spills(1));
    }
    maintain(1);
    assertThat(archive.isComplete()).isFalse();

    Files.write(file, sound);
    loop.runFor(30_000);

    assertThat(archive.isComplete()).isTrue();
    assertThat(archive.isLostEverywhere()).isFalse();
    assertFound(0, 7);
  }

  @Test
  void aLossIsAcceptedOnlyByTheOperatorAndOnceEveryReplicaHasAnswered() {
    archive.require(spills(1));
    acceptsLoss = true;
    maintain(3);
    reply(new FetchProducers.Response(null));
    peers.fail(FetchProducers.class, RpcException.declined("down"));
    loop.runFor(1_000);
    reply(new FetchProducers.Response(null));
    assertThat(archive.isLostEverywhere()).isFalse();

    acceptsLoss = false;
    reply(new FetchProducers.Response(null));
    assertThat(archive.isLostEverywhere()).isTrue();
    assertThat(archive.find("new")).isEqualTo(new Lookup.Unknown());

    acceptsLoss = true;
    reply(new FetchProducers.Response(null));
    assertThat(archive.find("new")).isEqualTo(new Lookup.Absent());
    assertThat(archive.isLostEverywhere()).isFalse();
  }

  private void maintain(int nodes) {
    ClusterMetadata metadata = TestMetadata.founding(nodes);
    new ProducerMaintenance(
        new ProducerMaintenance.Node(
            new LoopRpc(peers, loop),
            () -> metadata,
            DedupSettings.standard(loop::nowMillis),
            Duration.ofDays(1),
            DiskLedger.unlimited(),
            () -> acceptsLoss),
        new ProducerMaintenance.Replica(0, 1, new ManualLog<>(null), archive, () -> true));
    loop.runFor(1_000);
  }

  private void reply(FetchProducers.Response response) {
    peers.reply(FetchProducers.class, _ -> true, response);
    loop.runFor(1_000);
  }

  private void writeDamaged() throws IOException {
    archive.write(0, records(NAMES, 7));
    archive.require(spills(1));
    Path file = folder.resolve("0-1.producers");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  private void assertFound(int number, long watermark) {
    assertThat(((Lookup.Found) archive.find("p" + number)).producer().outcomes())
        .isEqualTo(outcomes(number, watermark));
  }

  private static List<ProducerRecord> records(int count, long watermark) {
    return IntStream.range(0, count)
        .mapToObj(number -> new ProducerRecord("p" + number, outcomes(number, watermark)))
        .toList();
  }

  /** Producers have from 1 to 64 batches. */
  private static long[] outcomes(int number, long watermark) {
    return LongStream.rangeClosed(0, number % 64)
        .flatMap(sequence -> LongStream.of(sequence, number, watermark))
        .toArray();
  }

  private static ProducerCalendar.Spills spills(int count) {
    return new ProducerCalendar.Spills(List.of(0), SpillDigests.none(count));
  }
}
