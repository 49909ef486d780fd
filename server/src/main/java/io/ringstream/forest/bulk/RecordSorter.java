package io.ringstream.forest.bulk;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The build's one external sort. It is stable, and a record's key is its first words, unsigned.
 * Records are dealt into buckets by key as they arrive, and the buckets spill when memory is full.
 * Reading takes one bucket at a time, and first deals it out again if it is too large for the
 * processor's cache. Nothing may be added once reading has begun.
 */
final class RecordSorter implements AutoCloseable {
  private static final int MAX_BUCKETS = 256;
  private static final int MIN_BUCKETS = 4;
  private static final int MAX_PAGE_BYTES = 4096;
  private static final int MAX_SORTED_BYTES = 2 << 20;
  private static final int MAX_PAGES_PER_EXTENT = 64;
  private static final Bucket[] NO_BUCKETS = {};

  private final int width;
  private final int keyWords;
  private final int maxBuckets;
  private final int pageLongs;
  private final int extentLongs;
  private final int maxSortedLongs;
  private final BucketStore store;
  private final RecordOrder order;

  /** Complete buckets, in order. They follow those that are being filled. */
  private final ArrayDeque<Bucket> waiting = new ArrayDeque<>();

  private long records;

  // The buckets that are being filled, each with one page on the heap.
  private Bucket[] filling = NO_BUCKETS;
  private long[] openPages = {};
  private final int[] openEnds;
  private int dealtWord;
  private long dealtMin;
  private int dealtShift;
  private int lastSpilled;
  private @Nullable Bucket splitting;

  // The records that are being read.
  private long[] loaded = {};
  private int[] offsets = {};
  private int loadedCount;
  private int place;
  private int current;

  private static final class Bucket {
    final BucketStore.Queue queue = new BucketStore.Queue();
    long longs;

    // The range of each word of the key, with the sign flipped.
    final long[] min;
    final long[] max;

    Bucket(int keyWords) {
      min = new long[keyWords];
      max = new long[keyWords];
      Arrays.fill(min, Long.MAX_VALUE);
      Arrays.fill(max, Long.MIN_VALUE);
    }
  }

  /**
   * No key's first word may be below {@code min}. Sorting is fastest if they are spread evenly up
   * to {@code usualMax}.
   */
  record Keys(int words, long min, long usualMax) {}

  RecordSorter(int width, Keys keys, long memoryBytes, Supplier<TaskOutput.ScratchFile> newFile) {
    this.width = width;
    this.keyWords = keys.words;
    int recordBytes = width * Long.BYTES;
    maxBuckets =
        Integer.highestOneBit(
            Math.clamp(memoryBytes / (2 * MAX_PAGE_BYTES), MIN_BUCKETS, MAX_BUCKETS));
    int pageBytes = Math.clamp(memoryBytes / (2L * maxBuckets), recordBytes, MAX_PAGE_BYTES);
    pageLongs = pageBytes / recordBytes * width;
    int pages = Math.clamp(memoryBytes / pageBytes, 2, Integer.MAX_VALUE);
    extentLongs = Math.clamp(pages / 4, 1, MAX_PAGES_PER_EXTENT) * pageLongs;
    maxSortedLongs =
        Math.clamp(memoryBytes / 2 / Long.BYTES, extentLongs, MAX_SORTED_BYTES / Long.BYTES);
    store = new BucketStore(newFile, pages, pageLongs, extentLongs);
    order = new RecordOrder(width, keyWords);
    openEnds = new int[maxBuckets];
    openBuckets(maxBuckets, 0, keys.min, keys.usualMax - keys.min);
  }

  /** Adds the records in the first {@code length} words. */
  void add(long[] words, int length) {
    if (records == 0) {
      openPages = new long[maxBuckets * pageLongs];
    }
    records += length / width;
    deal(words, length);
  }

  /** How many have been added. */
  long records() {
    return records;
  }

  /** Whether there is a current record. */
  boolean hasRecord() {
    return place < loadedCount || loadMore();
  }

  /** A word of the current record. */
  long get(int word) {
    return loaded[current + word];
  }

  /** Whether there is a current record, and it begins with these two words. */
  boolean isAt(long first, long second) {
    return hasRecord() && get(0) == first && get(1) == second;
  }

  /** Whether there is a current record, and it sorts before those that begin with these words. */
  boolean isBefore(long first, long second) {
    return hasRecord()
        && (get(0) == first
                ? Long.compareUnsigned(get(1), second)
                : Long.compareUnsigned(get(0), first))
            < 0;
  }

  void advance() {
    if (++place < loadedCount) {
      current = offsets[place];
    }
  }

  /** Does a little of the work of {@link #hasRecord}, and returns whether none is left. */
  boolean prepare() {
    return place < loadedCount || prepareBucket();
  }

  @Override
  public void close() {
    store.close();
  }

  private boolean prepareBucket() {
    if (splitting != null) {
      int length = store.take(splitting.queue, loadedWithRoom(extentLongs), 0);
      deal(loaded, length);
      splitting = length == 0 ? null : splitting;
      return false;
    }
    closeBuckets();
    if (waiting.isEmpty()) {
      return true;
    }
    Bucket next = waiting.getFirst();
    int word = Arrays.mismatch(next.min, next.max);
    if (word < 0 || next.longs <= maxSortedLongs) {
      load(next);
      return true;
    }
    splitting = waiting.removeFirst();
    openBuckets(
        Integer.highestOneBit(
            Math.clamp(16 * next.longs / maxSortedLongs, MIN_BUCKETS, maxBuckets)),
        word,
        next.min[word] ^ Long.MIN_VALUE,
        next.max[word] - next.min[word]);
    return false;
  }

  private boolean loadMore() {
    boolean ready;
    do {
      ready = prepare();
    } while (!ready);
    return place < loadedCount;
  }

  /** A bucket that is too large to load has only one key, and is read piece by piece. */
  private void load(Bucket bucket) {
    boolean whole = bucket.longs <= maxSortedLongs;
    long[] into = loadedWithRoom(whole ? (int) bucket.longs : extentLongs);
    int length = 0;
    do {
      length += store.take(bucket.queue, into, length);
    } while (whole && length < bucket.longs);
    bucket.longs -= length;
    if (bucket.longs == 0) {
      waiting.removeFirst();
    }
    loadedCount = length / width;
    offsets = order.sort(into, loadedCount);
    place = 0;
    current = offsets[0];
  }

  private long[] loadedWithRoom(int longs) {
    if (loaded.length < longs) {
      loaded = new long[Math.min(maxSortedLongs, longs + longs / 4)];
    }
    return loaded;
  }

  private void openBuckets(int buckets, int word, long min, long range) {
    dealtWord = word;
    dealtMin = min;
    dealtShift = RecordOrder.shiftFor(range, buckets);
    filling = new Bucket[buckets];
    for (int bucket = 0; bucket < buckets; bucket++) {
      filling[bucket] = new Bucket(keyWords);
      openEnds[bucket] = bucket * pageLongs;
    }
  }

  private void deal(long[] words, int length) {
    int last = filling.length - 1;
    for (int at = 0; at < length; at += width) {
      long digit = (words[at + dealtWord] - dealtMin) >>> dealtShift;
      int bucket = Long.compareUnsigned(digit, last) > 0 ? last : (int) digit;
      int end = openEnds[bucket];
      System.arraycopy(words, at, openPages, end, width);
      openEnds[bucket] = end + width;
      if (end + width == (bucket + 1) * pageLongs) {
        storePage(bucket);
      }
    }
  }

  private void storePage(int index) {
    Bucket bucket = filling[index];
    int from = index * pageLongs;
    int to = openEnds[index];
    for (int word = 0; word < keyWords; word++) {
      long min = bucket.min[word];
      long max = bucket.max[word];
      for (int at = from + word; at < to; at += width) {
        min = Math.min(min, openPages[at] ^ Long.MIN_VALUE);
        max = Math.max(max, openPages[at] ^ Long.MIN_VALUE);
      }
      bucket.min[word] = min;
      bucket.max[word] = max;
      if (min != max) {
        break; // Only the first word that varies is ever used.
      }
    }
    makeRoom();
    store.append(bucket.queue, openPages, from, to - from);
    bucket.longs += to - from;
    openEnds[index] = from;
  }

  /** Spills first what will be read last. */
  private void makeRoom() {
    for (var later = waiting.descendingIterator(); store.isFull() && later.hasNext(); ) {
      store.spill(later.next().queue);
    }
    if (store.isFull() && splitting != null) {
      store.spill(splitting.queue);
    }
    // In turn, so that each bucket has grown to twice the mean when it is spilled.
    while (store.isFull()) {
      lastSpilled = (lastSpilled + 1) % filling.length;
      store.spill(filling[lastSpilled].queue);
    }
  }

  private void closeBuckets() {
    for (int index = filling.length - 1; index >= 0; index--) {
      if (openEnds[index] > index * pageLongs) {
        storePage(index);
      }
      if (filling[index].longs > 0) {
        waiting.addFirst(filling[index]);
      }
    }
    filling = NO_BUCKETS;
  }
}
