package io.ringstream.shard.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Link;
import io.ringstream.model.Chunks;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.DurableFiles;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.shard.store.LinkStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PairCounterTest {
  /** A window has 50,000 links, and about 2,000 pairs fit in memory. */
  private static final Indexer.Settings SETTINGS = new Indexer.Settings(1, 200_000, 1_000, 500);

  private static final int HOSTS = 20;
  private static final int PAIRS_OF_HOSTS = 3_000;

  @TempDir Path folder;

  @Test
  void hostsAreCountedThoughTheirPairsExceedTheMemoryAndAScannerIsLeftOut() {
    try (var store = LinkStore.open(folder.resolve("links"), 0);
        var counts = new PairCounts(folder, 0, 0)) {
      for (int first = 0; first < 50_000; first += 1_000) {
        store.append(
            Chunks.pack(
                IntStream.range(first, first + 1_000).mapToObj(PairCounterTest::link).toList()));
      }
      store.commit();
      var loop = new ManualEventLoop();
      new PairCounter(loop, store, counts, SETTINGS, DiskLedger.unlimited(), () -> true);

      loop.runFor(5_000);

      assertThat(pairsOf("scanner", counts)).isEmpty();
      for (int host = 0; host < HOSTS; host++) {
        assertThat(pairsOf("host-" + host, counts).orElseThrow().pairs())
            .hasSize(PAIRS_OF_HOSTS / HOSTS)
            .allMatch(pair -> pair.links() == 15 && pair.isOutgoing());
      }
    }
  }

  @Test
  void aLateFileCountsOnlyBesideTheMainFileThatItWasMadeFor() throws IOException {
    count(folder.resolve("before"), Instant.EPOCH);
    count(folder, Instant.ofEpochSecond(1));
    try (var counts = new PairCounts(folder, 50_000, 0)) {
      assertThat(counts.windows().getFirst().late()).isNotNull();
    }

    DurableFiles.deleteTree(folder.resolve("late-pairs"));
    Files.move(folder.resolve("before/late-pairs"), folder.resolve("late-pairs"));

    try (var counts = new PairCounts(folder, 50_000, 0)) {
      assertThat(counts.windows().getFirst().late()).isNull();
    }
  }

  private static void count(Path replica, Instant time) {
    try (var store = LinkStore.open(replica.resolve("links"), 0);
        var counts = new PairCounts(replica, 0, 0)) {
      for (int chunk = 0; chunk < 50; chunk++) {
        store.append(
            Chunks.pack(Collections.nCopies(1_000, new Link("a", "b", time, "", List.of()))));
      }
      store.commit();
      var loop = new ManualEventLoop();
      new PairCounter(loop, store, counts, SETTINGS, DiskLedger.unlimited(), () -> true);
      loop.runFor(5_000);
    }
  }

  private static Link link(int number) {
    int pair = (number - number / 10) % PAIRS_OF_HOSTS;
    return number % 10 == 9
        ? new Link("scanner", "victim-" + number, Instant.EPOCH, "", List.of())
        : new Link("host-" + pair % HOSTS, "service-" + pair, Instant.EPOCH, "", List.of());
  }

  private static Optional<PairCounts.Page> pairsOf(String name, PairCounts counts) {
    return counts.readMain(
        counts.windows().getFirst().main(), new PairCounts.Query(name, "", null, 1 << 20));
  }
}
