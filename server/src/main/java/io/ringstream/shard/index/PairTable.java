package io.ringstream.shard.index;

import static io.ringstream.shard.index.NameHashSet.ABSENT;

import io.ringstream.model.Chunk;
import io.ringstream.model.StringDictionary;
import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LongSummaryStatistics;

/** Counts the links of some busy names by pair, in memory, for one file of {@link PairCounts}. */
final class PairTable implements LayerRows.Visitor {
  /** Two names, a direction and a slot are sorted as one long, with this many bits a number. */
  private static final int BITS = 20;

  private static final int MASK = (1 << BITS) - 1;
  private static final int BYTES_PER_NAME = 24;
  private static final int BYTES_PER_PAIR = 56;

  private static final int PREFETCHED_PAIRS = 64;

  /** The busy names, with the numbers that they came with, and then their neighbours. */
  private final NameHashSet names;

  private final NameHashSet busy;

  /** A key is the number of the source, and then that of the destination. */
  private final PairTotals pairs;

  private final LongSummaryStatistics times = new LongSummaryStatistics();
  private final BitSet withPairs = new BitSet();
  private final long maxBytes;

  PairTable(long seed, NameHashSet busy, long maxBytes) {
    this.maxBytes = maxBytes;
    this.busy = busy;
    names = new NameHashSet(seed);
    pairs = new PairTotals(seed);
    for (int name = 0; name < busy.size(); name++) {
      names.add(busy.bytes(), busy.start(name), busy.end(name));
    }
  }

  long heapBytes() {
    return names.start(names.size())
        + (long) BYTES_PER_NAME * names.size()
        + (long) BYTES_PER_PAIR * pairs.size();
  }

  /** The most heap that a table may take, so that its numbers fit in their bits. */
  static long limitHeap(long bytes) {
    return Math.min(bytes, (long) BYTES_PER_NAME * MASK);
  }

  /** Counts the rows, and returns whether the table still fits its memory. */
  @Override
  public boolean visit(PositionRange span, Chunk chunk, BitSet rows) {
    int[] numbers = busy.find(chunk.names());
    int[] src = chunk.src();
    int[] dst = chunk.dst();
    int[] counted = new int[chunk.size()];
    int links = 0;
    boolean[] isNamed = new boolean[numbers.length];
    for (int from = rows.nextSetBit(0), to; from >= 0; from = rows.nextSetBit(to)) {
      to = rows.nextClearBit(from);
      for (int row = from; row < to; row++) {
        counted[links] = row;
        // ABSENT is the only negative number.
        links += ~(numbers[src[row]] & numbers[dst[row]]) >>> (Integer.SIZE - 1);
      }
    }
    for (int link = 0; link < links; link++) {
      isNamed[src[counted[link]]] = true;
      isNamed[dst[counted[link]]] = true;
    }
    numberNeighbors(chunk.names(), isNamed, numbers);
    long[] keys = new long[links];
    long[] timesMillis = new long[links];
    for (int link = 0; link < links; link++) {
      int row = counted[link];
      keys[link] = (long) numbers[src[row]] << BITS | numbers[dst[row]];
      timesMillis[link] = chunk.timeMillis()[row];
      times.accept(timesMillis[link]);
    }
    pairs.addAll(keys, timesMillis, links);
    return heapBytes() <= maxBytes;
  }

  /** The times of the links that it has counted. */
  LongSummaryStatistics times() {
    return times;
  }

  boolean hasPairs(int busyName) {
    return withPairs.get(busyName);
  }

  private void numberNeighbors(StringDictionary words, boolean[] isNamed, int[] numbers) {
    int[] neighbors = new int[numbers.length];
    int count = 0;
    for (int word = 0; word < numbers.length; word++) {
      if (isNamed[word] && numbers[word] == ABSENT) {
        neighbors[count++] = word;
      } else if (isNamed[word]) {
        withPairs.set(numbers[word]);
      }
    }
    names.addAll(words, Arrays.copyOf(neighbors, count), numbers);
  }

  /** Writes the pairs, with the busy names numbered from {@code firstNumber} on. */
  void writeTo(IndexRunWriter writer, int firstNumber, long earliestMillis) throws IOException {
    var out = new PairEntries(writer, names);
    int[] byRank = names.sorted();
    long[] ends = sortedBusyEnds(byRank);
    int[] slots = new int[PREFETCHED_PAIRS];
    int[] neighbors = new int[PREFETCHED_PAIRS];
    for (int first = 0; first < ends.length; first += PREFETCHED_PAIRS) {
      int count = Math.min(PREFETCHED_PAIRS, ends.length - first);
      for (int i = 0; i < count; i++) {
        slots[i] = (int) (ends[first + i] & MASK);
        neighbors[i] = byRank[(int) ((ends[first + i] >>> (BITS + 1)) & MASK)];
      }
      pairs.prefetch(slots, count);
      names.keys().prefetch(neighbors, 0, count);
      for (int i = 0; i < count; i++) {
        out.addPair(
            firstNumber + (int) (ends[first + i] >>> (2 * BITS + 1)),
            neighbors[i],
            ((ends[first + i] >>> BITS) & 1) == 1,
            pairs.links(slots[i]),
            pairs.firstMillis(slots[i]) - earliestMillis,
            pairs.lastMillis(slots[i]) - pairs.firstMillis(slots[i]));
      }
    }
  }

  /** Each pair as seen from each of its busy ends; a self-link only once. */
  private long[] sortedBusyEnds(int[] byRank) {
    int[] ranks = new int[byRank.length];
    for (int rank = 0; rank < byRank.length; rank++) {
      ranks[byRank[rank]] = rank;
    }
    long[] ends = new long[2 * pairs.size()];
    int size = 0;
    for (int slot = 0; slot < pairs.slots(); slot++) {
      if (pairs.links(slot) > 0) {
        int src = (int) (pairs.key(slot) >>> BITS);
        int dst = (int) (pairs.key(slot) & MASK);
        if (src < busy.size()) {
          ends[size++] = end(src, ranks[dst], 1, slot);
        }
        if (dst < busy.size() && dst != src) {
          ends[size++] = end(dst, ranks[src], 0, slot);
        }
      }
    }
    Arrays.sort(ends, 0, size);
    return Arrays.copyOf(ends, size);
  }

  private static long end(long name, long neighborRank, long outgoing, int slot) {
    return (name << (2 * BITS + 1)) | (neighborRank << (BITS + 1)) | (outgoing << BITS) | slot;
  }
}
