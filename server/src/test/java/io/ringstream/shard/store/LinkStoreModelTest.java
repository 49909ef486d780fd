package io.ringstream.shard.store;

import static io.ringstream.shard.store.Stores.dropping;
import static io.ringstream.shard.store.Stores.linksIn;
import static io.ringstream.shard.store.Stores.segmentFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Link;
import io.ringstream.model.Chunks;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import net.jqwik.api.statistics.Statistics;

/** Holds the store to a sorted map of links, through any order of steps. */
class LinkStoreModelTest {

  enum Step {
    SAVE,
    SAVE_MANY,
    APPEND,
    ABANDON,
    CLOSE_SEGMENT,
    JUMP,
    FILL,
    REWRITE,
    COMPACT,
    LOSE_SEGMENT,
    REOPEN,
    CRASH_IN_COMPACTION
  }

  @Property(tries = 100)
  void aStoreHoldsExactlyWhatWasSavedAndNotDropped(
      @ForAll @Size(min = 20, max = 60) List<Step> steps, @ForAll long seed) throws IOException {
    try (FileSystem memory = Stores.memory()) {
      var trial = new Trial(memory.getPath("/shard"), new Random(seed));
      for (Step step : steps) {
        trial.take(step);
        trial.compare();
      }
      trial.compareAll();
      Statistics.label("a crash struck a merge")
          .collect(trial.crashedInMerge)
          .coverage(crashes -> crashes.check(true).count(count -> count >= 10));
    }
  }

  private static final class Trial {
    private final Path directory;
    private final Random random;
    private final NavigableMap<Long, Link> links = new TreeMap<>();
    private final BitSet missing = new BitSet();
    private final List<Long> snapshots = new ArrayList<>(List.of(0L));
    private LinkStore store;
    private int end;
    private int tentativeEnd;
    private long linksMade;
    private boolean crashedInMerge;

    Trial(Path directory, Random random) {
      this.directory = directory;
      this.random = random;
      store = LinkStore.open(directory, 0);
    }

    void take(Step step) throws IOException {
      switch (step) {
        case SAVE -> save(1, 1500);
        case SAVE_MANY -> save(40, 20);
        case APPEND -> random.ints(random.nextInt(6), 0, 4096).forEach(this::append);
        case ABANDON -> {
          store.abandon();
          forgetFrom(end);
        }
        case CLOSE_SEGMENT -> {
          save(random.nextInt(2), 20);
          closeSegment();
        }
        case JUMP -> jump();
        case FILL -> fill();
        case REWRITE -> rewrite();
        case COMPACT -> store.compactOnce();
        case LOSE_SEGMENT -> loseSegment();
        case REOPEN -> reopen();
        case CRASH_IN_COMPACTION -> crashInCompaction();
      }
    }

    private void save(int batches, int maxLinks) {
      for (int batch = 0; batch < batches; batch++) {
        append(random.nextInt(maxLinks));
        commit();
      }
    }

    private void append(int count) {
      if (count == 0) {
        store.skip();
        tentativeEnd++;
      } else {
        store.append(Chunks.pack(newLinks(count)));
      }
    }

    private List<Link> newLinks(int count) {
      List<Link> made = Stream.generate(() -> Stores.link(linksMade++)).limit(count).toList();
      made.forEach(link -> links.put((long) tentativeEnd++, link));
      return made;
    }

    private void commit() {
      store.commit();
      end = tentativeEnd;
    }

    private void closeSegment() {
      commit();
      store.closeSegment();
      snapshots.add((long) end);
    }

    private void jump() {
      forgetFrom(end);
      newLinks(random.nextInt(300));
      store.jumpTo(tentativeEnd);
      missing.set(end, tentativeEnd);
      end = tentativeEnd;
      snapshots.add((long) end);
    }

    /** Fills part of a gap from chunks that are cut in other places and reach beyond it. */
    private void fill() {
      if (missing.isEmpty()) {
        return;
      }
      PositionRange gap = anyOf(store.gaps());
      PositionRange span = random.nextBoolean() ? gap : anySpanIn(gap);
      var chunks = new ArrayList<StoredChunk>();
      for (long from = Math.max(0, span.from() - random.nextInt(50)); from < span.to(); ) {
        var part = new PositionRange(from, from + 1 + random.nextInt(700));
        NavigableMap<Long, Link> held = modelOf(part);
        long[] positions = held.keySet().stream().mapToLong(Long::longValue).toArray();
        chunks.add(StoredChunk.of(part, positions, Chunks.pack(List.copyOf(held.values()))));
        from = part.to();
      }
      store.fill(span, chunks);
      missing.clear((int) span.from(), (int) span.to());
    }

    private void rewrite() {
      if (store.segments().isEmpty()) {
        return;
      }
      SegmentInfo segment = anyOf(store.segments());
      PositionRange window = anySpanIn(segment.span());
      LongPredicate dropped =
          anyOf(
              List.of(p -> true, p -> false, p -> p % 3 == 0, p -> p % 97 != 0, window::contains));

      boolean changed = store.rewrite(segment, dropping(dropped));

      assertThat(changed).isEqualTo(modelOf(segment.span()).keySet().removeIf(dropped::test));
    }

    private void loseSegment() throws IOException {
      List<SegmentInfo> segments = store.segments();
      if (segments.isEmpty() || random.nextInt(3) > 0) {
        return;
      }
      int lost = random.nextInt(segments.size());
      Files.delete(segmentFiles(directory).get(lost));
      assertThat(store.scrub(segments.get(lost))).isFalse();
      missing.set((int) segments.get(lost).span().from(), (int) segments.get(lost).span().to());
    }

    /** The last snapshot may be older than the last closed segment. */
    private void reopen() {
      if (snapshots.size() > 1 && random.nextInt(3) == 0) {
        snapshots.removeLast();
      }
      forgetFrom(snapshots.getLast().intValue());
      store = LinkStore.open(directory, end);
    }

    /** Turns the files back to a moment before the new one was named, or the old ones all gone. */
    private void crashInCompaction() throws IOException {
      save(1, 20);
      closeSegment();
      var before = new HashMap<Path, byte[]>();
      for (Path file : segmentFiles(directory)) {
        before.put(file, Files.readAllBytes(file));
      }
      crashedInMerge |= store.compactOnce();
      boolean named = random.nextInt(3) > 0;
      for (Path file : segmentFiles(directory)) {
        if (before.remove(file) == null && !named) {
          byte[] pendingState = Files.readAllBytes(file);
          Files.delete(file);
          Files.write(
              directory.resolve("draft.tmp"), Arrays.copyOf(pendingState, pendingState.length / 2));
        }
      }
      for (Path replaced : before.keySet().stream().sorted().toList()) {
        if (!named || random.nextBoolean()) {
          Files.write(replaced, before.get(replaced));
        }
      }
      reopen();
    }

    private void forgetFrom(int position) {
      links.tailMap((long) position).clear();
      missing.clear(position, Integer.MAX_VALUE);
      end = position;
      tentativeEnd = position;
    }

    void compare() {
      assertThat(store.end()).isEqualTo(end);
      assertThat(store.closedEnd()).isEqualTo(snapshots.getLast());
      assertThat(store.gaps()).isEqualTo(runsOf(missing));
      assertThat(Stores.files(directory)).hasSize(store.segments().size() + 1);
      compareRead(anySpanIn(new PositionRange(0, end + 1)), 1 + random.nextInt(500));
      compareRead(new PositionRange(Math.max(0, end - 1), end + 5), 1);
    }

    private void compareRead(PositionRange span, int maxLinks) {
      if (span.from() >= end || missing.get((int) span.from())) {
        assertThatThrownBy(() -> store.read(span, maxLinks))
            .isInstanceOf(MissingLinksException.class);
        return;
      }
      List<StoredChunk> chunks = store.read(span, maxLinks);
      var covered = new PositionRange(chunks.getFirst().from(), chunks.getLast().to());
      assertThat(chunks.getFirst().span().contains(span.from())).isTrue();
      assertThat(chunks.stream().mapToLong(c -> c.span().length()).sum())
          .isEqualTo(covered.length());
      assertThat(linksIn(chunks)).isEqualTo(modelOf(covered));
      assertThat(chunks.getLast().from()).isLessThan(span.to());
      assertThat(modelOf(covered).size() - chunks.getLast().links()).isLessThan(maxLinks);
      if (covered.to() < Math.min(span.to(), end) && !missing.get((int) covered.to())) {
        assertThat(modelOf(covered)).hasSizeGreaterThanOrEqualTo(maxLinks);
      }
    }

    void compareAll() throws IOException {
      var held = new BitSet();
      held.set(0, end);
      held.andNot(missing);
      for (PositionRange span : runsOf(held)) {
        assertThat(linksIn(store, span)).isEqualTo(modelOf(span));
      }
      long bytes = store.openBytes();
      for (Path file : segmentFiles(directory)) {
        SegmentInfo segment = SegmentFile.check(file);
        var times =
            modelOf(segment.span()).values().stream()
                .mapToLong(link -> link.time().toEpochMilli())
                .summaryStatistics();
        assertThat(store.segments()).contains(segment);
        assertThat(List.of(segment.links(), segment.earliestMillis(), segment.latestMillis()))
            .containsExactly(times.getCount(), times.getMin(), times.getMax());
        bytes += Files.size(file);
      }
      assertThat(store.bytes()).isEqualTo(bytes);
    }

    private NavigableMap<Long, Link> modelOf(PositionRange span) {
      return links.subMap(span.from(), true, span.to(), false);
    }

    private PositionRange anySpanIn(PositionRange span) {
      long from = random.nextLong(span.from(), span.to());
      return new PositionRange(from, random.nextLong(from, span.to()) + 1);
    }

    private <T> T anyOf(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }

    private static List<PositionRange> runsOf(BitSet bits) {
      var runs = new ArrayList<PositionRange>();
      for (int from = bits.nextSetBit(0); from >= 0; ) {
        int to = bits.nextClearBit(from);
        runs.add(new PositionRange(from, to));
        from = bits.nextSetBit(to);
      }
      return runs;
    }
  }
}
