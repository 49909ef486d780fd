package io.ringstream.shard.index;

import static io.ringstream.shard.index.NameHashSet.ABSENT;

import io.ringstream.model.Chunk;
import io.ringstream.model.StringDictionary;
import io.ringstream.shard.store.PositionRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Counts the links of some busy names by pair, in memory, for one file of {@link PairCounts}. */
final class PairTable {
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

  private long earliestMillis = Long.MAX_VALUE;
  private long latestMillis = Long.MIN_VALUE;

  PairTable(long seed, NameHashSet busy) {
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

  void add(Chunk chunk, BitSet rows) {
    int[] numbers = busy.find(chunk.names());
    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
      int src = chunk.src()[row];
      int dst = chunk.dst()[row];
      if (isBusy(numbers[src]) || isBusy(numbers[dst])) {
        pairKey.putInt(0, numberOf(chunk.names(), src, numbers));
        pairKey.putInt(Integer.BYTES, numberOf(chunk.names(), dst, numbers));
        count(chunk.timeMillis()[row]);
      }
    }
  }

  /** Writes the file for a span, and adds it to {@code files}. */
  void publish(LinkIndex files, PositionRange span, int purgedThrough) throws IOException {
    var run =
        new IndexRun(
            files.nextSerial(),
            span,
            purgedThrough,
            earliestMillis,
            latestMillis,
            IndexRun.Layout.NO_LATE_LINKS);
    try (RunDraft draft = files.startDraft(run)) {
      try (IndexRunWriter writer =
          draft.startFile(IndexLayer.MAIN, new LinkCounts(List.of(), new char[0]))) {
        writeTo(new PairEntries(writer, names));
        writer.finish();
      }
      files.publish(draft);
    }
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
    earliestMillis = Math.min(earliestMillis, timeMillis);
    latestMillis = Math.max(latestMillis, timeMillis);
  }

  /** A name's number in the file is its rank. A busy name without a pair is left out. */
  private void writeTo(PairEntries out) throws IOException {
    int[] byRank = names.sorted();
    long[] ends = sortedBusyEnds(byRank);
    for (int i = 0; i < ends.length; i++) {
      int rank = rankIn(ends[i]);
      if (i == 0 || rank != rankIn(ends[i - 1])) {
        out.addName(byRank[rank], rank);
      }
    }
    for (long end : ends) {
      int at = 3 * (int) (end & MASK);
      out.addPair(
          rankIn(end),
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
        ends[size++] = end(ranks[src], ranks[dst], 1, pair);
      }
      if (isBusy(dst) && dst != src) {
        ends[size++] = end(ranks[dst], ranks[src], 0, pair);
      }
    }
    Arrays.sort(ends, 0, size);
    return Arrays.copyOf(ends, size);
  }

  private static long end(long rank, long neighborRank, long outgoing, int pair) {
    return (rank << (2 * BITS + 1)) | (neighborRank << (BITS + 1)) | (outgoing << BITS) | pair;
  }

  private static int rankIn(long end) {
    return (int) (end >>> (2 * BITS + 1));
  }
}
