package io.ringstream.shard.store;

import static io.ringstream.shard.store.Stores.dropping;
import static io.ringstream.shard.store.Stores.linksIn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Link;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import io.ringstream.platform.disk.FileIo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A segment of 40 chunks. Every other one has a late link, and chunk 21 is late as a whole. */
class SideFileTest {
  private static final int CHUNK = 300;
  private static final PositionRange ALL = new PositionRange(0, 40 * CHUNK);

  private final Path directory = Stores.memory().getPath("/links");
  private final NavigableMap<Long, Link> expected = new TreeMap<>();
  private LinkStore store = LinkStore.open(directory, 0);
  private Path main;
  private Path side;
  private byte[] mainBytes;
  private Object mainKey;

  @BeforeEach
  void save() throws IOException {
    for (long at = 0; at < ALL.to(); at++) {
      Link link = Stores.link(at);
      Instant time = link.time().minus(Duration.ofDays(isLate(at) ? 9 : 0));
      expected.put(at, new Link(link.src(), link.dst(), time, link.sensor(), link.tags()));
      if ((at + 1) % CHUNK == 0) {
        store.append(Chunks.pack(List.copyOf(expected.tailMap(store.end()).values())));
        store.commit();
      }
    }
    assertThat(linksIn(store, ALL)).as("in the open segment").isEqualTo(expected);
    store.closeSegment();
    main = Stores.segmentFiles(directory).getFirst();
    side = Stores.files(directory).stream().filter(SegmentFile::isSideFile).findAny().orElseThrow();
    mainBytes = Files.readAllBytes(main);
    mainKey = keyOf(main);
  }

  @Test
  void aCutOfLateLinksWritesOnlyTheSideFileAndLeavesNoTrace() throws IOException {
    long written = drop(at -> isLate(at) && at != 7, file -> file.earliestMillis() < 0);

    assertThat(written).isEqualTo(Files.size(side)).isLessThan(1_000);
    assertThat(main).hasBinaryContent(mainBytes);
    assertHoldsOnlyExpected();
  }

  @Test
  void soDoesOneThatHasToReadTheMainFileToo() throws IOException {
    assertThat(drop(SideFileTest::isLate, _ -> true)).isLessThan(1_000);

    assertThat(main).hasBinaryContent(mainBytes);
    assertHoldsOnlyExpected();
  }

  @Test
  void aCutThatReachesTheMainFileHalfwayKeepsItsEarlierChanges() throws IOException {
    drop(at -> isLate(at) || at == 9_000, _ -> true);

    assertThat(main).doesNotExist();
    assertHoldsOnlyExpected();
  }

  @Test
  void aFewTagsGoToTheSideFileAndALaterCutFindsBothCopies() throws IOException {
    tag(at -> at == 1_000);
    assertThat(main).hasBinaryContent(mainBytes);
    assertReadsAsExpected();

    drop(at -> at == 1_000, _ -> true);
    assertHoldsOnlyExpected();
  }

  @Test
  void manyTagsRewriteTheSegment() throws IOException {
    tag(at -> at % 100 == 0);

    assertThat(main).doesNotExist();
    assertHoldsOnlyExpected();
  }

  @Test
  void aCrashHalfwayLeavesTheSegmentAsItWas() throws IOException {
    SegmentPurge purge = store.startPurge(store.segments().getFirst(), _ -> true);
    for (int i = 0; i < 30; i++) {
      StoredChunk chunk = purge.next().orElseThrow();
      purge.replace(List.of(chunk.without(dropping(at -> at % 2 == 0).apply(chunk))));
    }
    Files.copy(side, directory.resolve("000000000000000000-2.side"));

    assertHoldsOnlyExpected();
    assertThat(Stores.files(directory)).containsExactly(main, side, directory.resolve("open"));
  }

  @Test
  void damageToTheSideFileMakesAGapAndBothFilesGoOnceItIsFilled() throws IOException {
    List<StoredChunk> sound = store.read(ALL, Integer.MAX_VALUE);
    byte[] bytes = Files.readAllBytes(side);
    bytes[bytes.length / 2] ^= 1;
    Files.write(side, bytes);

    assertThatThrownBy(() -> SegmentFile.check(main)).hasMessageContaining(".side");
    assertThat(store.scrub(store.segments().getFirst())).isFalse();
    assertThat(store.gaps()).containsExactly(ALL);
    List<StoredChunk> salvaged = store.readDamaged(ALL);
    assertThat(linksIn(salvaged)).isEqualTo(expected.headMap(salvaged.getLast().to()));

    store.fill(ALL, sound);
    assertThat(store.discardDamaged()).isTrue();
    assertThat(side).doesNotExist();
    assertHoldsOnlyExpected();
  }

  @Test
  void aSegmentWithoutItsSideFileGivesNoLinks() throws IOException {
    Files.delete(side);

    store = LinkStore.open(directory, ALL.to());

    assertThat(store.gaps()).containsExactly(ALL);
    assertThat(store.readDamaged(ALL)).isEmpty();
  }

  @Test
  void aSegmentOfAnEarlierReleaseIsConvertedOnce() throws IOException {
    Path old = directory.resolve("old");
    try (var writer =
        new SegmentFileWriter(old, SegmentSummary.startingAt(0, false), BlockIndex.BLOCK_BYTES)) {
      for (StoredChunk chunk : store.read(ALL, Integer.MAX_VALUE)) {
        writer.append(StoredChunk.dense(chunk.from(), Chunks.packWhole(chunk.chunk().unpack())));
      }
      writer.commit();
      writer.finish(writer.written(), false);
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(old));
      int end = bytes.limit();
      bytes.putInt(end - 8, 2).putInt(end - 4, FileIo.checksum(bytes, end - 12, end - 4));
      Files.write(main, bytes.array());
    }
    assertReadsAsExpected();

    store.convert(store.nextToConvert().orElseThrow());

    assertThat(store.nextToConvert()).isEmpty();
    assertReadsAsExpected();
    assertThat(drop(SideFileTest::isLate, file -> file.earliestMillis() < 0)).isLessThan(1_000);
    assertHoldsOnlyExpected();
  }

  private static boolean isLate(long position) {
    return position % (2 * CHUNK) == 7 || position / CHUNK == 21;
  }

  private long drop(LongPredicate at, Predicate<SegmentInfo> mayChange) {
    expected.keySet().removeIf(at::test);
    return purge(chunk -> List.of(chunk.without(dropping(at).apply(chunk))), mayChange);
  }

  private void tag(LongPredicate at) {
    expected.replaceAll((position, link) -> at.test(position) ? link.withTags(List.of("t")) : link);
    purge(
        chunk -> {
          BitSet rows = dropping(at).apply(chunk);
          Chunk tagged = chunk.chunk().unpack().withTagsOf(rows, _ -> List.of("t"));
          return rows.isEmpty()
              ? List.of(chunk)
              : chunk.rewrittenAs(tagged, dropping(_ -> true).apply(chunk));
        },
        _ -> true);
  }

  private long purge(
      Function<StoredChunk, List<StoredChunk>> change, Predicate<SegmentInfo> mayChange) {
    try (SegmentPurge purge = store.startPurge(store.segments().getFirst(), mayChange)) {
      for (var chunk = purge.next(); chunk.isPresent(); chunk = purge.next()) {
        purge.replace(change.apply(chunk.get()));
      }
      long written = purge.finish();
      // A main file that stays as it is gets the name of its new side file.
      Path named = Stores.segmentFiles(directory).getFirst();
      if (keyOf(named).equals(mainKey)) {
        main = named;
        side = SegmentName.of(named).orElseThrow().sideNextTo(named);
      }
      return written;
    }
  }

  private static Object keyOf(Path file) {
    try {
      return Files.getAttribute(file, "fileKey");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void assertReadsAsExpected() throws IOException {
    store = LinkStore.open(directory, ALL.to());
    assertThat(linksIn(store, ALL)).isEqualTo(expected);
    assertThat(linksIn(store, new PositionRange(6_400, 6_700)))
        .isEqualTo(expected.subMap(6_400L, 6_700L));
    SegmentInfo checked = SegmentFile.check(Stores.segmentFiles(directory).getFirst());
    assertThat(store.segments()).containsExactly(checked);
    assertThat(checked.links()).isEqualTo(expected.size());
  }

  private void assertHoldsOnlyExpected() throws IOException {
    assertReadsAsExpected();
    var onDisk = new HashSet<Link>();
    Stores.files(directory).forEach(file -> SegmentFile.forEachLink(file, onDisk::add));
    assertThat(onDisk).isEqualTo(Set.copyOf(expected.values()));
  }
}
