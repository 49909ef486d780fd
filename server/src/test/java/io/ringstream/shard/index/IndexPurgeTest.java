package io.ringstream.shard.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import io.ringstream.model.PackedChunk;
import io.ringstream.platform.disk.DiskLedger;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** After any cut, the filtered index must equal one that is built from the surviving links. */
class IndexPurgeTest {
  private static final int LINKS = 42_000;
  private static final int CHUNK = 700;

  private final FileSystem memory = Jimfs.newFileSystem(Configuration.unix());
  private final Path folder = memory.getPath("/index");
  private final LinkStore store = LinkStore.open(memory.getPath("/links"), 0);
  private LinkIndex index;
  private int cuts;

  @BeforeEach
  void saveAndIndex() {
    for (int first = 0; first < LINKS; first += CHUNK) {
      store.append(
          Chunks.pack(
              IntStream.range(first, first + CHUNK).mapToObj(IndexPurgeTest::link).toList()));
    }
    store.commit();
    store.closeSegment();
    index = build(folder);
  }

  @Test
  void aCutOfLateLinksLeavesTheMainFilesAlone() throws IOException {
    Path main = index.fileOf(index.runs().getFirst(), IndexLayer.MAIN);
    byte[] before = Files.readAllBytes(main);

    cut(at -> isLate(at) && at % 3 == 0);

    assertThat(IndexFiles.filterObsoleteRuns(store, index, 50_000))
        .isBetween(1L, before.length / 10L);
    assertThat(main).hasBinaryContent(before);
    assertEqualsNewIndex();
  }

  @Test
  void aCutThatDroppedNothingWritesNothing() {
    cut(_ -> false);

    assertThat(IndexFiles.filterObsoleteRuns(store, index, 50_000)).isZero();
    assertEqualsNewIndex();
  }

  /** With so little heap, the keys spill to hundreds of files. */
  @Test
  void cutsOfEveryShapeFollowEachOther() {
    List<LongPredicate> shapes =
        List.of(
            at -> at == 20_000,
            at -> at < 6_000 && at % 50 != 0,
            at -> at % 1_009 == 0,
            IndexPurgeTest::isLate,
            at -> at % 2 == 0,
            _ -> true);
    for (LongPredicate shape : shapes) {
      cut(shape);
      IndexFiles.filterObsoleteRuns(store, index, 4_000);
      assertEqualsNewIndex();
    }
  }

  @Test
  void knownLinksArePatchedOutAndAnIncompleteListIsNotTrusted() {
    List<LongPredicate> shapes =
        List.of(
            at -> at == 20_001,
            at -> at % 199 == 5,
            at -> at % 5_000 == 4_998,
            at -> at < 6_000,
            IndexPurgeTest::isLate,
            at -> at % 2 == 0,
            _ -> true);
    for (LongPredicate shape : shapes) {
      if (cuts == 2) {
        cut(at -> at == 4_999);
      }
      IndexFiles.filterObsoleteRuns(store, index, 50_000, cut(shape));
      assertEqualsNewIndex();
    }
  }

  @Test
  void aPatchFindsABucketInAListThatSpansLeaves() {
    var link = new Link("hub", "leaf", Instant.ofEpochSecond(LINKS), "", List.of());
    PackedChunk chunk = Chunks.pack(Collections.nCopies(Chunk.MAX_LINKS, link));
    store.replaceChunks(
        store.segments().getFirst(), old -> List.of(StoredChunk.vacant(old.span())));
    IntStream.range(0, 1_500).forEach(_ -> store.append(chunk));
    store.commit();
    store.closeSegment();
    index.deleteRunsIn(new PositionRange(0, LINKS));
    index = build(folder);

    DroppedLinks dropped = cut(at -> at / 256 % 2_003 == 1_000);
    IndexFiles.filterObsoleteRuns(store, index, 50_000, dropped);

    assertEqualsNewIndex();
  }

  @Test
  void aPurgeThatCrashesAgainAndAgainEndsTheSame() {
    cut(at -> at < 3_000 || isLate(at));

    for (int steps = 1; index.purge(cuts, _ -> true) > 0; steps += 5) {
      index.close();
      index = new LinkIndex(folder, store.end(), 0);
      index.purge(cuts, _ -> true);
      assertThat(index.unindexed(store.end())).isZero();
      takeSteps(steps);
    }

    assertEqualsNewIndex();
  }

  @Test
  void aCrashAfterTheFirstOfARunsFilesLeavesNoDroppedNameInTheOther() {
    cut(at -> at < 3_000 || isLate(at));
    var context = new IndexPurge.Context(store, index, DiskLedger.unlimited(), 1, 50_000);
    try (IndexPurge purge = IndexPurge.next(context, new DroppedLinks()).orElseThrow()) {
      while (purge.writtenBytes() == 0) {
        assertThat(purge.step()).isFalse();
      }
    }

    index.close();
    index = new LinkIndex(folder, store.end(), 0);
    index.purge(cuts, _ -> true);
    IndexFiles.filterObsoleteRuns(store, index, 50_000);

    assertEqualsNewIndex();
  }

  @Test
  void theScrubFindsDamageInALateFile() throws IOException {
    IndexRun run = index.runs().getFirst();
    byte[] bytes = Files.readAllBytes(index.fileOf(run, IndexLayer.LATE));
    bytes[bytes.length / 2] ^= 1;
    Files.write(index.fileOf(run, IndexLayer.LATE), bytes);

    var scrubber = new IndexScrubber(index);
    scrubber.startPass();
    IntStream.range(0, 100).forEach(_ -> scrubber.step());

    assertThat(index.unindexed(store.end())).isEqualTo(run.span().length());
  }

  private void takeSteps(int steps) {
    var context = new IndexPurge.Context(store, index, DiskLedger.unlimited(), 1, 50_000);
    Optional<IndexPurge> purge = IndexPurge.next(context, new DroppedLinks());
    for (int step = 0; step < steps && purge.isPresent(); step++) {
      purge = purge.get().step() ? IndexPurge.next(context, new DroppedLinks()) : purge;
    }
  }

  private static boolean isLate(long position) {
    return position % 200 == 77;
  }

  private static Link link(int i) {
    Instant time = Instant.ofEpochSecond(i).minus(Duration.ofDays(isLate(i) ? 9 : 0));
    String domain = "domain:" + (i % 2 == 1 ? i : i % 5_000) + ".test";
    return new Link("host:10.0.0." + i % 199, domain, time, "", List.of());
  }

  private DroppedLinks cut(LongPredicate dropped) {
    var noted = new DroppedLinks();
    store.rewrite(
        store.segments().getLast(),
        chunk -> {
          long[] positions = chunk.positions();
          var rows = new BitSet();
          IntStream.range(0, positions.length)
              .filter(row -> dropped.test(positions[row]))
              .forEach(rows::set);
          noted.add(chunk.chunk().unpack(), positions, rows);
          return rows;
        });
    index.purge(++cuts, _ -> true);
    return noted;
  }

  private LinkIndex build(Path directory) {
    var loop = new ManualEventLoop();
    var built = new LinkIndex(directory, store.end(), cuts);
    var settings = new Indexer.Settings(1, 500_000, 1_000, 500);
    new Indexer(loop, store, built, settings, DiskLedger.unlimited(), new Indexer.Copies() {});
    loop.runFor(2_000);
    return built;
  }

  private void assertEqualsNewIndex() {
    assertThat(index.purge(cuts, _ -> true)).isZero();
    assertThat(index.unindexed(store.end())).isZero();
    assertThat(bucketsByKey(index)).isEqualTo(bucketsByKey(build(memory.getPath("/new-" + cuts))));
  }

  private static Map<ByteBuffer, BitSet> bucketsByKey(LinkIndex index) {
    var all = new HashMap<ByteBuffer, BitSet>();
    for (IndexRun run : index.runs()) {
      index.read(
          run,
          cursor -> {
            for (boolean more = cursor.seek(new byte[0]); more; more = cursor.next()) {
              BitSet buckets =
                  all.computeIfAbsent(ByteBuffer.wrap(cursor.key()), _ -> new BitSet());
              for (int bucket; (bucket = cursor.nextBucket()) >= 0; ) {
                buckets.set((int) run.positionsOf(bucket, bucket + 1).from() / 256);
              }
            }
          });
    }
    return all;
  }
}
