package io.ringstream.shard.index;

import io.ringstream.model.Chunk;
import io.ringstream.model.search.SearchKeys;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;

/** Names with their buckets, in memory, to be written as one file of the index. */
final class Postings {
  /** Heap for a name besides its text: its slots, its start and its second key's, and the sort. */
  private static final int BYTES_PER_NAME = 40 + KeySort.BYTES_PER_KEY;

  private static final int BYTES_PER_POSTING = 16;
  private static final int PREFETCHED_KEYS = 64;

  private final NameHashSet names;
  private KeyList secondKeys = new KeyList();

  /** In the order of arrival. The high half is a bucket, and the low half a name's number. */
  private long[] postings = new long[1024];

  private int size;

  Postings(long seed) {
    names = new NameHashSet(seed);
  }

  boolean isEmpty() {
    return size == 0 && secondKeys.size() == 0;
  }

  /** An estimate of the heap that it needs, up to and during {@link #writeTo}. */
  long heapBytes() {
    long text = (long) names.keys().textBytes() + secondKeys.textBytes();
    return 5 * text / 2
        + (long) BYTES_PER_NAME * (names.size() + secondKeys.size())
        + (long) BYTES_PER_POSTING * size;
  }

  /** Adds a name's second keys without the name. */
  void addSecondKeys(byte[] name, int from, int to) {
    for (byte[] key : SearchKeys.secondKeys(name, from, to)) {
      secondKeys.add(key, 0, key.length);
    }
  }

  /** Adds those rows, in the buckets of that run. */
  void add(Chunk chunk, long[] positions, BitSet rows, IndexRun run) {
    if (size + 2 * chunk.size() > postings.length) {
      postings = Arrays.copyOf(postings, (size + 2 * chunk.size()) * 3 / 2);
    }
    int first = size;
    int[] bucketEnds = new int[chunk.names().size()];
    for (int from = rows.nextSetBit(0), to; from >= 0; from = rows.nextSetBit(to)) {
      to = rows.nextClearBit(from);
      for (int row = from; row < to; row++) {
        int bucket = run.bucketOf(positions[row]);
        post(chunk.src()[row], bucket, bucketEnds);
        post(chunk.dst()[row], bucket, bucketEnds);
      }
    }
    int[] numbers = new int[bucketEnds.length];
    names.addAll(chunk.names(), NameHashSet.wordsWithAtLeast(1, bucketEnds), numbers);
    for (int i = first; i < size; i++) {
      int word = (int) postings[i];
      postings[i] += numbers[word] - word;
    }
  }

  /** Nothing may be added afterwards. */
  void writeTo(IndexRunWriter writer) throws IOException {
    KeyList keys = names.keys();
    secondKeys.reserve(keys.size(), keys.textBytes() + keys.size());
    for (int name = 0; name < keys.size(); name++) {
      addSecondKeys(keys.bytes(), keys.start(name), keys.end(name));
    }
    write(secondKeys, secondKeys.sorted(), new int[0], new int[secondKeys.size() + 1], writer);
    secondKeys = new KeyList();
    int[] order = keys.sorted();
    int[] starts = new int[keys.size() + 1];
    write(keys, order, groupByName(order, starts), starts, writer);
  }

  /** The posting has the chunk's number for the word, and counts only if its bucket is new. */
  private void post(int word, int bucket, int[] bucketEnds) {
    postings[size] = (long) bucket << Integer.SIZE | word;
    size += (bucketEnds[word] - bucket - 1) >>> (Integer.SIZE - 1);
    bucketEnds[word] = bucket + 1;
  }

  /** Returns the buckets of the names in that order, and fills in where each name's start. */
  private int[] groupByName(int[] order, int[] starts) {
    int[] next = new int[order.length];
    for (int i = 0; i < size; i++) {
      next[(int) postings[i]]++;
    }
    for (int rank = 0; rank < order.length; rank++) {
      starts[rank + 1] = starts[rank] + next[order[rank]];
      next[order[rank]] = starts[rank];
    }
    int[] buckets = new int[size];
    for (int i = 0; i < size; i++) {
      buckets[next[(int) postings[i]]++] = (int) (postings[i] >>> Integer.SIZE);
    }
    return buckets;
  }

  private static void write(
      KeyList keys, int[] order, int[] buckets, int[] starts, IndexRunWriter writer)
      throws IOException {
    for (int first = 0; first < order.length; first += PREFETCHED_KEYS) {
      int end = Math.min(order.length, first + PREFETCHED_KEYS);
      keys.prefetch(order, first, end);
      for (int rank = first; rank < end; rank++) {
        int key = order[rank];
        writer.add(
            keys.bytes(), keys.start(key), keys.end(key), buckets, starts[rank], starts[rank + 1]);
      }
    }
  }
}
