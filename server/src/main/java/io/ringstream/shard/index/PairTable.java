package io.ringstream.shard.index;

import static io.ringstream.shard.index.NameHashSet.ABSENT;

import io.ringstream.model.Chunk;
import io.ringstream.model.StringDictionary;
import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LongSummaryStatistics;

/** Counts the links of some busy names by pair, in memory, for one file of {@link PairCounts}. */
final class PairTable implements LayerRows.Visitor {
  /** Two names, a direction and a pair are sorted as one long, with this many bits a number. */
  private static final int BITS = 20;

  private static final int MASK = (1 << BITS) - 1;
  private static final int BYTES_PER_NAME = 24;
  private static final int BYTES_PER_PAIR = 56;

  private final NameHashSet busy;

  /** The busy names, with the same numbers, and then their neighbours. */
  private final NameHashSet names;

  /** The numbers of each pair's source and destination. */
  private final NameHashSet pairs;

  private final ByteBuffer pairKey = ByteBuffer.allocate(2 * Integer.BYTES);

  /** For each pair: its links, their first time, and their last. */
  private long[] totals = new long[3 * 64];

  private final LongSummaryStatistics times = new LongSummaryStatistics();
  private final BitSet withPairs = new BitSet();
  private final long maxBytes;

  PairTable(long seed, NameHashSet busy, long maxBytes) {
    this.maxBytes = maxBytes;
    this.busy = busy;
    names = new NameHashSet(seed);
    pairs = new NameHashSet(seed);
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
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      int src = chunk.src()[row];
      int dst = chunk.dst()[row];
      if (isBusy(numbers[src]) || isBusy(numbers[dst])) {
        pairKey.putInt(0, numberOf(chunk.names(), src, numbers));
        pairKey.putInt(Integer.BYTES, numberOf(chunk.names(), dst, numbers));
        count(chunk.timeMillis()[row]);
        withPairs.set(numbers[src]);
        withPairs.set(numbers[dst]);
      }
    }
    return heapBytes() <= maxBytes;
  }

  /** The times of the links that it has counted. */
  LongSummaryStatistics times() {
    return times;
  }

  boolean hasPairs(int busyName) {
    return withPairs.get(busyName);
  }

  private boolean isBusy(int name) {
    return name != ABSENT && name < busy.size();
  }

  private int numberOf(StringDictionary words, int word, int[] numbers) {
    if (numbers[word] == ABSENT) {
      numbers[word] = names.add(words.bytes(), words.start(word), words.end(word));
    }
    return numbers[word];
  }

  private void count(long timeMillis) {
    int at = 3 * pairs.add(pairKey.array(), 0, pairKey.capacity());
    if (at == totals.length) {
      totals = Arrays.copyOf(totals, 2 * at);
    }
    boolean isNew = totals[at]++ == 0;
    totals[at + 1] = isNew ? timeMillis : Math.min(totals[at + 1], timeMillis);
    totals[at + 2] = isNew ? timeMillis : Math.max(totals[at + 2], timeMillis);
    times.accept(timeMillis);
  }

  /** Writes the pairs, with the busy names numbered from {@code firstNumber} on. */
  void writeTo(IndexRunWriter writer, int firstNumber, long earliestMillis) throws IOException {
    var out = new PairEntries(writer, names);
    int[] byRank = names.sorted();
    for (long end : sortedBusyEnds(byRank)) {
      int at = 3 * (int) (end & MASK);
      out.addPair(
          firstNumber + (int) (end >>> (2 * BITS + 1)),
          byRank[(int) ((end >>> (BITS + 1)) & MASK)],
          ((end >>> BITS) & 1) == 1,
          Math.toIntExact(totals[at]),
          totals[at + 1] - earliestMillis,
          totals[at + 2] - totals[at + 1]);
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
    ByteBuffer keys = ByteBuffer.wrap(pairs.bytes());
    for (int pair = 0; pair < pairs.size(); pair++) {
      int src = keys.getInt(pairs.start(pair));
      int dst = keys.getInt(pairs.start(pair) + Integer.BYTES);
      if (isBusy(src)) {
        ends[size++] = end(src, ranks[dst], 1, pair);
      }
      if (isBusy(dst) && dst != src) {
        ends[size++] = end(dst, ranks[src], 0, pair);
      }
    }
    Arrays.sort(ends, 0, size);
    return Arrays.copyOf(ends, size);
  }

  private static long end(long name, long neighborRank, long outgoing, int pair) {
    return (name << (2 * BITS + 1)) | (neighborRank << (BITS + 1)) | (outgoing << BITS) | pair;
  }
}
