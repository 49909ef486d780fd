package io.ringstream.shard.index;

import static io.ringstream.shard.index.NameHashSet.ABSENT;

import io.ringstream.model.Chunk;
import io.ringstream.model.StringDictionary;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/**
 * The busy names of one window, and where their links are. Names that share chunks get near
 * numbers, and the busiest come first. So a range of numbers usually needs only some of the chunks.
 */
final class BusyNames {
  private static final int READ_LINKS = 8192;
  private static final int SAMPLE_ONE_IN = 4;
  private static final int MIN_STRETCH_POSITIONS = 512;

  final NameHashSet names;
  final long lateBeforeMillis;

  /** For each name, how many links it has that are not late. */
  final int[] links;

  /** The range of those links' times. */
  final LongSummaryStatistics times = new LongSummaryStatistics();

  private final List<Stretch> stretches = new ArrayList<>();

  private record Stretch(PositionRange span, IntSummaryStatistics numbers) {}

  /** A name is busy if it is in {@code threshold} chunks of a sample. */
  BusyNames(LinkStore store, PositionRange span, long seed, long heapBytes, int threshold) {
    names = sample(store, span, seed, heapBytes, threshold);
    links = new int[names.size()];
    lateBeforeMillis = IndexRunBuilder.lateBeforeMillis(store.read(span, READ_LINKS));
    if (names.size() > 0) {
      LayerRows.scan(store, span, lateBeforeMillis, IndexLayer.MAIN, this::survey);
    }
  }

  /** The spans that have all links of the names numbered {@code from} up to {@code to}. */
  List<PositionRange> spansOf(int from, int to) {
    return stretches.stream()
        .filter(stretch -> stretch.numbers().getMin() < to && stretch.numbers().getMax() >= from)
        .map(Stretch::span)
        .toList();
  }

  /** Names share counters, so a few quiet ones are taken too. That only costs their pairs. */
  private static NameHashSet sample(
      LinkStore store, PositionRange span, long seed, long heapBytes, int threshold) {
    var busy = new NameHashSet(seed);
    var clusters = new ArrayList<Integer>();
    int[] chunks = new int[Integer.highestOneBit(Math.toIntExact(Math.max(64, heapBytes / 16)))];
    for (long at = span.from(); at < span.to() && busy.start(busy.size()) < heapBytes / 8; ) {
      List<StoredChunk> page = store.read(new PositionRange(at, span.to()), READ_LINKS);
      for (StoredChunk stored : page) {
        if (stored.links() > 0) {
          StringDictionary words = stored.parts().getFirst().chunk().unpack().names();
          int first = addBusy(words, chunks, threshold, busy);
          while (clusters.size() < busy.size()) {
            clusters.add(first < clusters.size() ? clusters.get(first) : first);
          }
        }
      }
      at += SAMPLE_ONE_IN * (page.getLast().to() - at);
    }
    var clustered = new NameHashSet(seed);
    IntStream.range(0, busy.size())
        .boxed()
        .sorted(Comparator.comparing(clusters::get))
        .forEachOrdered(name -> clustered.add(busy.bytes(), busy.start(name), busy.end(name)));
    return clustered;
  }

  /** Counts a chunk for each of its names. Returns the lowest number among the busy ones. */
  private static int addBusy(
      StringDictionary words, int[] chunks, int threshold, NameHashSet busy) {
    int[] counts = busy.hashesOf(words);
    for (int word = 0; word < counts.length; word++) {
      counts[word] = ++chunks[counts[word] & (chunks.length - 1)];
    }
    int[] numbers = new int[counts.length];
    Arrays.fill(numbers, busy.size());
    busy.addAll(words, NameHashSet.wordsWithAtLeast(threshold, counts), numbers);
    return Arrays.stream(numbers).min().orElse(0);
  }

  private boolean survey(PositionRange span, Chunk chunk, BitSet rows) {
    IntSummaryStatistics seen = stretchOver(span).numbers();
    int[] numbers = names.find(chunk.names());
    int[] ends = new int[numbers.length];
    long earliest = Long.MAX_VALUE;
    long latest = Long.MIN_VALUE;
    for (int from = rows.nextSetBit(0), to; from >= 0; from = rows.nextSetBit(to)) {
      to = rows.nextClearBit(from);
      for (int row = from; row < to; row++) {
        ends[chunk.src()[row]]++;
        ends[chunk.dst()[row]]++;
        // ABSENT is the only negative number.
        if ((numbers[chunk.src()[row]] & numbers[chunk.dst()[row]]) >= 0) {
          earliest = Math.min(earliest, chunk.timeMillis()[row]);
          latest = Math.max(latest, chunk.timeMillis()[row]);
        }
      }
    }
    if (earliest <= latest) {
      times.accept(earliest);
      times.accept(latest);
    }
    for (int word = 0; word < numbers.length; word++) {
      if (numbers[word] != ABSENT && ends[word] > 0) {
        links[numbers[word]] += ends[word];
        seen.accept(numbers[word]);
      }
    }
    return true;
  }

  /** The two parts of a chunk have one span, and so one stretch. */
  private Stretch stretchOver(PositionRange span) {
    PositionRange last = stretches.isEmpty() ? null : stretches.getLast().span();
    if (last != null && (last.overlaps(span) || last.length() < MIN_STRETCH_POSITIONS)) {
      var joined = new PositionRange(last.from(), span.to());
      stretches.add(new Stretch(joined, stretches.removeLast().numbers()));
    } else {
      stretches.add(new Stretch(span, new IntSummaryStatistics()));
    }
    return stretches.getLast();
  }
}
