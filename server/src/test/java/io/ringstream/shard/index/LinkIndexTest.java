package io.ringstream.shard.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Link;
import io.ringstream.model.Chunks;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.disk.FileIo;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkIndexTest {
  private static final Indexer.Settings SMALL_RUNS = new Indexer.Settings(1, 200_000, 1_000, 500);

  private final ManualEventLoop loop = new ManualEventLoop();
  @TempDir Path folder;
  private LinkStore store;
  private LinkIndex index;

  @BeforeEach
  void open() {
    store = LinkStore.open(folder.resolve("links"), 0);
    reopenIndex(0);
  }

  @AfterEach
  void close() {
    index.close();
    store.close();
  }

  @Test
  void aRareNameNeedsOneBucketAndAHubAllOfThemInFewRuns() {
    append(600_000, i -> "domain:" + Long.toHexString(i * 0x9e3779b97f4a7c15L) + ".test");
    assertThat(candidates("nobody")).containsExactly(new PositionRange(0, 600_000));

    loop.runFor(2_000);

    assertThat(index.unindexed(store.end())).isZero();
    assertThat(index.runs()).hasSizeLessThan(20);
    assertThat(candidates("nobody")).isEmpty();
    for (int i = 0; i < 600_000; i += 997) {
      int position = i;
      assertThat(candidates("domain:" + Long.toHexString(i * 0x9e3779b97f4a7c15L) + ".test"))
          .singleElement()
          .matches(span -> span.contains(position) && span.length() <= 256);
    }
    assertThat(candidates("hub").stream().mapToLong(PositionRange::length).sum())
        .isEqualTo(600_000);
  }

  @Test
  void theNewestLinksAreIndexedSoonerIfQuestionsReadThem() {
    index.close();
    index = new LinkIndex(folder.resolve("index"), 0, 0);
    var patient = new Indexer.Settings(1, 2_000_000, 1_000, 60_000);
    new Indexer(loop, store, index, patient, DiskLedger.unlimited(), new Indexer.Copies() {});
    append(2_000, i -> "name-" + i);
    loop.runFor(2_000);
    assertThat(index.runs()).isEmpty();

    for (int question = 0; question < 2; question++) {
      var scan = new CandidatePositionSpans(index, List.of(), _ -> true);
      store
          .read(new PositionRange(0, 2_000), 2_000)
          .forEach(chunk -> scan.noteRead(chunk.span(), chunk.chunk().unpack().names()));
    }
    loop.runFor(2_000);
    assertThat(index.unindexed(store.end())).isZero();

    append(4_000, i -> "name-" + i);
    loop.runFor(2_000);
    assertThat(index.unindexed(store.end())).isZero();
  }

  @Test
  void theRunsOfABurstAreMergedOnceItIsOver() {
    for (int run = 0; run < 10; run++) {
      append(4_000, _ -> "leaf");
      loop.runFor(500);
    }
    assertThat(index.runs()).hasSize(10);

    loop.runFor(2_000);

    assertThat(index.runs()).hasSize(1);
  }

  @Test
  void aLongListOfBucketsSpansEntries() {
    append(1_200_000, _ -> "leaf");
    loop.runFor(2_000);

    assertThat(index.runs()).hasSize(1);
    assertThat(candidates("hub")).containsExactly(new PositionRange(0, 1_200_000));
  }

  @Test
  void everyDamagedByteIsFoundAndThatSpanIsScannedUntilItIsIndexedAgain() throws IOException {
    append(20, i -> "name-" + i);
    loop.runFor(2_000);
    Path file = onlyRun();
    byte[] sound = Files.readAllBytes(file);
    for (int at = 0; at < sound.length; at++) {
      byte[] damaged = sound.clone();
      damaged[at] ^= 4;
      Files.write(file, damaged);
      assertThatThrownBy(() -> IndexRunFile.check(file)).isInstanceOf(CorruptFileException.class);
    }

    assertThat(candidates("nobody")).containsExactly(new PositionRange(0, 20));
    loop.runFor(2_000);
    assertThat(candidates("nobody")).isEmpty();
    IndexRunFile.check(onlyRun());
  }

  @Test
  void obsoleteRunsServeUntilTheirReplacementsHoldNoDroppedName() {
    append(20_000, i -> (i % 2 == 0 ? "dropped-" : "kept-") + i);
    loop.runFor(2_000);
    store.rewrite(
        store.segments().getFirst(),
        chunk -> {
          var even = new BitSet();
          IntStream.range(0, chunk.links() / 2).forEach(row -> even.set(2 * row));
          return even;
        });

    assertThat(index.purge(1, _ -> true)).isEqualTo(20_000);
    assertThat(candidates("kept-1")).hasSize(1).noneMatch(span -> span.length() > 256);
    assertThat(IndexFiles.namesUnder(folder)).contains("dropped-0");
    IndexFiles.filterObsoleteRuns(store, index, 50_000);

    assertThat(index.purge(1, _ -> true)).isZero();
    assertThat(IndexFiles.namesUnder(folder))
        .hasSize(10_001)
        .noneMatch(name -> name.startsWith("dropped"));
  }

  @Test
  void aRunThatWasBegunBeforeAPurgeIsNeverPublished() {
    var begun =
        new IndexRun(
            index.nextSerial(), new PositionRange(0, 1), 0, 0, 0, IndexRun.Layout.NO_LATE_LINKS);
    assertThat(index.purge(1, _ -> true)).isZero();

    assertThatThrownBy(() -> index.startDraft(begun)).isInstanceOf(LinkIndex.Superseded.class);
  }

  @Test
  void aRestartKeepsItsRunsExceptThoseBeyondTheSnapshot() {
    append(3_000, i -> "early-" + i);
    loop.runFor(2_000);
    append(500, i -> "late-" + i);
    loop.runFor(2_000);

    reopenIndex(3_000);

    assertThat(index.unindexed(3_500)).isEqualTo(500);
    assertThat(IndexFiles.namesUnder(folder)).contains("early-0").doesNotContain("late-0");
  }

  @Test
  void aRunOfVersionOneIsSoundButIsBuiltAgain() throws IOException {
    append(1_000, i -> "name-" + i);
    loop.runFor(10_000);
    Path run = onlyRun();
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(run));
    int end = bytes.limit();
    bytes.putInt(end - 8, 1).putInt(end - 4, FileIo.checksum(bytes, end - 68, end - 4));
    Files.write(run, bytes.array());

    IndexRunFile.check(run);
    reopenIndex(store.end());

    assertThat(index.unindexed(store.end())).isEqualTo(1_000);
  }

  private void reopenIndex(long end) {
    if (index != null) {
      index.close();
    }
    index = new LinkIndex(folder.resolve("index"), end, 0);
    new Indexer(loop, store, index, SMALL_RUNS, DiskLedger.unlimited(), new Indexer.Copies() {});
  }

  private void append(int links, IntFunction<String> name) {
    for (int first = 0; first < links; first += 1_000) {
      store.append(
          Chunks.pack(
              IntStream.range(first, Math.min(links, first + 1_000))
                  .mapToObj(i -> new Link("hub", name.apply(i), Instant.EPOCH, "", List.of()))
                  .toList()));
    }
    store.commit();
    store.closeSegment();
  }

  private List<PositionRange> candidates(String name) {
    var candidates =
        new CandidatePositionSpans(index, List.of(NameHashSet.of(1, List.of(name))), _ -> true);
    var spans = new ArrayList<PositionRange>();
    for (long at = 0; at < store.end(); ) {
      PositionRange span = candidates.next(at);
      at = Math.min(store.end(), span.to());
      if (span.from() < at) {
        spans.add(new PositionRange(span.from(), at));
      }
    }
    return spans;
  }

  private Path onlyRun() throws IOException {
    try (Stream<Path> files = Files.list(folder.resolve("index"))) {
      return files
          .reduce(
              (_, _) -> {
                throw new AssertionError("several files");
              })
          .orElseThrow();
    }
  }
}
