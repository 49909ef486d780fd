package io.ringstream.shard.store;

import static io.ringstream.shard.store.Stores.dropping;
import static io.ringstream.shard.store.Stores.linksIn;
import static io.ringstream.shard.store.Stores.numbered;
import static io.ringstream.shard.store.Stores.save;
import static io.ringstream.shard.store.Stores.saveSegment;
import static io.ringstream.shard.store.Stores.segmentFiles;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Link;
import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.disk.DurableFiles;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LinkStoreTest {
  @TempDir Path directory;
  private LinkStore store;

  @BeforeEach
  void open() {
    store = LinkStore.open(directory, 0);
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void anAbandonedBatchLeavesNothingOnDisk() {
    save(store, 1, 10);
    for (int chunk = 0; chunk < 10; chunk++) {
      store.append(numbered(1000, 4096));
    }
    assertThat(linksOnDisk()).contains(Stores.link(1000));
    assertThatIllegalStateException().isThrownBy(store::closeSegment);

    store.abandon();

    assertThat(linksOnDisk()).isEqualTo(LongStream.range(0, 10).mapToObj(Stores::link).toList());
  }

  @Test
  void aReaderThatComesAfterTheCopyHasLeftIsSentElsewhere() {
    saveSegment(store, 1, 10);
    store.close();
    DurableFiles.deleteTree(directory);

    assertThatThrownBy(() -> store.read(new PositionRange(0, 10), 10))
        .isInstanceOf(MissingLinksException.class);
  }

  @Test
  void aDroppedLinkIsInNoFile() {
    SegmentInfo segment = saveSegment(store, 3, 1000);

    assertThat(store.rewrite(segment, dropping(p -> p == 1500))).isTrue();

    assertThat(linksOnDisk()).hasSize(2999).doesNotContain(Stores.link(1500));
  }

  @Test
  void aSegmentWithNothingToDropIsNotWritten() {
    SegmentInfo segment = saveSegment(store, 3, 1000);
    List<Path> files = Stores.files(directory);

    assertThat(store.rewrite(segment, dropping(p -> false))).isFalse();

    assertThat(Stores.files(directory)).isEqualTo(files);
  }

  @Test
  void aRewriteOfAMergedSegmentDoesNotPassForDone() {
    SegmentInfo merged = saveSegment(store, 1, 10);
    saveSegment(store, 1, 10);
    store.compactOnce();

    assertThatThrownBy(() -> store.rewrite(merged, dropping(p -> true)))
        .isInstanceOf(MissingLinksException.class);
  }

  @Test
  void aMergeAcrossTheLastSnapshotLosesNothingBeforeIt() {
    saveSegment(store, 1, 10);
    saveSegment(store, 1, 10);
    assertThat(store.compactOnce()).isTrue();

    store.close();
    store = LinkStore.open(directory, 10);

    assertThat(linksIn(store, new PositionRange(0, 10))).hasSize(10);
    assertThat(linksOnDisk()).hasSize(10);
  }

  @Test
  void onlyChunksThatCoverPartOfAGapCanFillIt() {
    saveSegment(store, 1, 10);
    store.jumpTo(30);
    var gap = new PositionRange(10, 30);
    StoredChunk all = StoredChunk.dense(0, numbered(0, 30));
    List<StoredChunk> holed =
        List.of(all.within(new PositionRange(0, 19)), all.within(new PositionRange(20, 30)));

    assertThatIllegalArgumentException().isThrownBy(() -> store.fill(gap, holed));
    assertThatIllegalArgumentException().isThrownBy(() -> store.fill(gap, holed.subList(0, 1)));
    assertThatIllegalArgumentException().isThrownBy(() -> store.fill(all.span(), List.of(all)));
    assertThat(store.gaps()).containsExactly(gap);

    store.fill(gap, List.of(all));
    assertThat(store.gaps()).isEmpty();
  }

  @Test
  void smallBatchesAreRepackedOnceAndHealthySegmentsNever() {
    SegmentInfo healthy = saveSegment(store, 100, 1000);
    Path healthyFile = segmentFiles(directory).getFirst();
    SegmentInfo fragmented = saveSegment(store, 500, 20);

    assertThat(store.compactOnce()).isTrue();
    assertThat(store.compactOnce()).isFalse();

    assertThat(store.segments().getFirst()).isEqualTo(healthy);
    assertThat(healthyFile).exists();
    assertThat(store.segments().getLast().chunks()).isEqualTo(3);
    assertThat(store.segments().getLast().bytes()).isLessThan(fragmented.bytes() * 3 / 4);
  }

  @Test
  void tinySegmentsNeitherPileUpNorAreWrittenAgainAndAgain() {
    long bytesRewritten = 0;
    for (int round = 0; round < 128; round++) {
      saveSegment(store, 1, 300);
      for (List<SegmentInfo> old = store.segments(); store.compactOnce(); old = store.segments()) {
        var written = new ArrayList<>(store.segments());
        written.removeAll(old);
        bytesRewritten += written.getFirst().bytes();
      }
      assertThat(store.segments()).hasSizeLessThan(8);
    }
    assertThat(bytesRewritten).isLessThan(8 * store.bytes());
  }

  @Test
  void aReadIsBoundedInBytes() {
    save(store, 60, 4096);

    List<StoredChunk> chunks = store.read(new PositionRange(0, store.end()), Integer.MAX_VALUE);

    assertThat(chunks.getLast().to()).isLessThan(store.end());
    assertThat(chunks.stream().mapToInt(chunk -> chunk.packed().length).sum())
        .isBetween(2_000_000, 2_300_000);
  }

  @Test
  void aMergeInTheMiddleOfAReadRepeatsNoLink() throws CorruptFileException {
    saveSegment(store, 1, 10);
    saveSegment(store, 1, 10);
    var page = new ReadResultBuilder(new PositionRange(0, 20), 20);

    continueInFirstFile(page);
    assertThat(store.compactOnce()).isTrue();
    continueInFirstFile(page);

    assertThat(page.chunks())
        .extracting(StoredChunk::span)
        .containsExactly(new PositionRange(0, 10), new PositionRange(10, 20));
  }

  @Test
  void anInterruptedReaderHarmsNobodyElse() {
    save(store, 20, 1000);
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> store.read(new PositionRange(0, 1), 1))
          .isInstanceOf(UncheckedIOException.class);
    } finally {
      Thread.interrupted();
    }

    assertThat(linksIn(store, saveSegment(store, 1, 1000).span())).hasSize(21_000);
  }

  @Test
  void readersSeeEverySurvivorWhileSegmentsAreWrittenRewrittenAndMerged() throws Exception {
    saveSegment(store, 10, 20);
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<?> writer = threads.submit(this::saveAndAbandon);
      Future<Integer> rewriter = threads.submit(() -> dropOddLinksUntilDone(writer));
      Future<Integer> tail = threads.submit(() -> readUntilDone(rewriter, 200));
      Future<Integer> history = threads.submit(() -> readUntilDone(rewriter, Long.MAX_VALUE));

      writer.get(120, SECONDS);
      for (Future<Integer> rounds : List.of(rewriter, tail, history)) {
        assertThat(rounds.get(120, SECONDS)).isPositive();
      }
    }
    assertThat(store.gaps()).isEmpty();
  }

  private void continueInFirstFile(ReadResultBuilder page) throws CorruptFileException {
    try (SegmentFile file = SegmentFile.open(segmentFiles(directory).getFirst())) {
      BlockIndex index = file.readIndex(file.readFooter());
      page.addFrom(new SegmentReader(file.reader(index, page.position()), null));
    }
  }

  private void saveAndAbandon() {
    for (int segment = 0; segment < 60; segment++) {
      save(store, 30, 20);
      for (int chunk = 0; chunk < segment % 5; chunk++) {
        store.append(numbered(1, 4096));
      }
      store.abandon();
      saveSegment(store, 30, 20);
    }
  }

  private int dropOddLinksUntilDone(Future<?> writer) {
    int changes = 0;
    do {
      for (SegmentInfo segment : store.segments()) {
        changes += store.rewrite(segment, dropping(p -> p % 2 == 1)) ? 1 : 0;
      }
      changes += store.compactOnce() ? 1 : 0;
    } while (!writer.isDone());
    return changes;
  }

  private int readUntilDone(Future<?> rewriter, long reach) {
    var random = new Random(reach);
    int reads = 0;
    do {
      long end = store.end();
      long from = end - 1 - random.nextLong(Math.min(end, reach));
      List<StoredChunk> chunks = store.read(new PositionRange(from, Long.MAX_VALUE), 2000);
      NavigableMap<Long, Link> links = linksIn(chunks);
      assertThat(links).hasSize(chunks.stream().mapToInt(StoredChunk::links).sum());
      for (long position = from; position < chunks.getLast().to(); position++) {
        if (position % 2 == 0 || links.containsKey(position)) {
          assertThat(links.get(position)).isEqualTo(Stores.link(position));
        }
      }
      reads++;
    } while (!rewriter.isDone());
    return reads;
  }

  private List<Link> linksOnDisk() {
    var links = new ArrayList<Link>();
    Stores.files(directory).forEach(file -> SegmentFile.forEachLink(file, links::add));
    return links;
  }
}
