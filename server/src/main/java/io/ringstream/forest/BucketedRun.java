package io.ringstream.forest;

import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.platform.os.PageCache;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.IntPredicate;

/**
 * A file of records that are sorted by their labels' keys. Keys are uniform, so a label's bucket is
 * computed, not searched for. A bucket's line holds both its Bloom filter and its place in the
 * file. A lookup therefore reads one cache line for a label that is absent, and one range of the
 * file for a label that is present.
 *
 * <pre>
 * header  = records | buckets | partitions | fields of the record's format
 * line    = first unit (40 bits) and count (24) | filter: 7 words, of which a label sets one bit each
 * payload = header page | a line for each bucket | from the next page: the records
 * </pre>
 *
 * A <i>unit</i> is a record if all have one size, and otherwise a byte. With 32 records a bucket,
 * the lines take two bytes a record and let about 0.3% of absent labels through. They are read on
 * demand into a {@link BloomFilterCache}.
 */
final class BucketedRun implements AutoCloseable {
  static final int RECORDS_PER_BUCKET = 32;
  static final int LINE_BYTES = 64;
  static final int FILTER_WORDS = 7;
  static final int COUNT_BITS = 24;
  static final long LINES_OFFSET = PagedFile.PAYLOAD_BYTES;

  /** This much fits one system call, wherever it begins in a page. */
  private static final int BYTES_PER_READ = 15_200;

  /** Copying this much from the page cache costs less than another system call. */
  private static final int READ_GAP_BYTES = 1_920;

  private static final int MIN_READAHEAD_BUCKETS = 4;
  private static final int PREFETCH_LABELS = 64;

  /** Buckets this close are requested as one read, which costs an SSD little more than one page. */
  private static final int READAHEAD_GAP_BYTES = 16_000;

  private static final int MAX_READAHEAD_BYTES = 120_000;

  private final PagedFile file;
  private final PageCache pageCache;
  private final int unitBytes;
  private final int buckets;
  private final DirectoryPartitioner partitioning;
  private final BloomFilterCache cache;
  private final BloomFilterCache.Table lines;

  /** Searches the units from {@code first} to {@code end} for the label at {@code place}. */
  interface BucketSearch {
    /** Returns false if the window could not load what was needed. */
    boolean find(Window window, long first, long end, int place);
  }

  BucketedRun(Path path, ForestFileId id, int unitBytes, BloomFilterCache cache) {
    this.file = new PagedFile(path, id);
    this.pageCache = new PageCache(path);
    this.unitBytes = unitBytes;
    this.buckets = (int) file.field(1);
    this.partitioning = new DirectoryPartitioner((int) file.field(2));
    this.cache = cache;
    this.lines = cache.open(file, LINES_OFFSET, (long) buckets * LINE_BYTES);
  }

  PagedFile file() {
    return file;
  }

  /**
   * Searches the buckets of those labels at {@code places} that have not been found yet. It first
   * takes what the page cache has, and then lets the disk work on all other buckets at once.
   *
   * @param labels two longs each
   * @param places in any order, but that of their labels' keys needs the fewest reads
   */
  void lookUp(long[] labels, int[] places, IntPredicate isFound, BucketSearch search) {
    Candidates candidates = passFilter(labels, places, isFound);
    if (candidates.count > 0) {
      findAll(candidates, new Window(false), search);
    }
    if (candidates.count >= MIN_READAHEAD_BUCKETS) {
      readAhead(candidates);
    }
    if (candidates.count > 0) {
      findAll(candidates, new Window(true), search);
    }
  }

  /** See {@link SortedRun#loadSomeFilters}. */
  boolean loadSomeFilters() {
    return cache.sweep(lines, pageCache);
  }

  /** See {@link DirectoryPartitioner#rankInBucket}. */
  long rankInBucket(long low, long records) {
    return partitioning.rankInBucket(low, buckets, records);
  }

  long offsetOf(long unit) {
    return recordsOffset(buckets) + unit * unitBytes;
  }

  @Override
  public void close() {
    cache.release(lines);
    pageCache.close();
    file.close();
  }

  static long recordsOffset(long buckets) {
    return PagedFileWriter.align(LINES_OFFSET + buckets * LINE_BYTES);
  }

  /** The high half's lowest 42 bits choose the bits: its top bits are not uniform for a set. */
  static long filterBit(long high, int word) {
    return 1L << (high >>> (6 * word));
  }

  private Candidates passFilter(long[] labels, int[] places, IntPredicate isFound) {
    var candidates = new Candidates(places.length);
    int[] open = new int[PREFETCH_LABELS];
    long[] lineOffsets = new long[PREFETCH_LABELS];
    for (int from = 0; from < places.length; from += PREFETCH_LABELS) {
      int count = 0;
      for (int i = from; i < Math.min(places.length, from + PREFETCH_LABELS); i++) {
        open[count] = places[i];
        lineOffsets[count] =
            (long) partitioning.bucket(labels[2 * places[i] + 1], buckets) * LINE_BYTES;
        count += isFound.test(places[i]) ? 0 : 1;
      }
      for (int i = 0; i < count; i++) {
        cache.prefetch(lines, lineOffsets[i]);
      }
      for (int i = 0; i < count; i++) {
        long line = cache.locate(lines, lineOffsets[i]);
        if (mayContain(line, labels[2 * open[i]])) {
          candidates.add(open[i], cache.word(line));
        }
      }
    }
    return candidates;
  }

  /**
   * Reads buckets that are close together with one system call. The candidates for which it would
   * have had to wait for the disk remain.
   */
  private void findAll(Candidates candidates, Window window, BucketSearch search) {
    int remaining = 0;
    for (int from = 0, to; from < candidates.count; from = to) {
      to = candidates.endOfCluster(from, READ_GAP_BYTES / unitBytes, BYTES_PER_READ / unitBytes);
      if (to - from > 1) {
        window.load(firstOf(candidates.spans[from]), endOf(candidates.spans[to - 1]));
      }
      for (int i = from; i < to; i++) {
        long span = candidates.spans[i];
        if (!search.find(window, firstOf(span), endOf(span), candidates.places[i])) {
          candidates.places[remaining] = candidates.places[i];
          candidates.spans[remaining++] = span;
        }
      }
    }
    candidates.count = remaining;
  }

  private void readAhead(Candidates candidates) {
    for (int from = 0, to; from < candidates.count; from = to) {
      to =
          candidates.endOfCluster(
              from, READAHEAD_GAP_BYTES / unitBytes, MAX_READAHEAD_BYTES / unitBytes);
      long start = PagedFile.pageStart(offsetOf(firstOf(candidates.spans[from])));
      long lastPage = PagedFile.pageStart(offsetOf(endOf(candidates.spans[to - 1])) - 1);
      pageCache.readAhead(start, lastPage + PagedFile.PAGE_BYTES - start);
    }
  }

  private static long firstOf(long span) {
    return span >>> COUNT_BITS;
  }

  private static long endOf(long span) {
    return firstOf(span) + (span & ((1 << COUNT_BITS) - 1));
  }

  private boolean mayContain(long line, long high) {
    long missing = 0;
    for (int word = 0; word < FILTER_WORDS; word++) {
      missing |= filterBit(high, word) & ~cache.word(line + (word + 1L) * Long.BYTES);
    }
    return missing == 0;
  }

  /** The labels that have passed the filter, and where their buckets are in the file. */
  private static final class Candidates {
    final int[] places;
    final long[] spans;
    int count;

    Candidates(int capacity) {
      this.places = new int[capacity];
      this.spans = new long[capacity];
    }

    void add(int place, long span) {
      places[count] = place;
      spans[count++] = span;
    }

    /** Returns the first candidate after {@code from} that is too far away to be read with it. */
    int endOfCluster(int from, int maxGapUnits, int maxUnits) {
      int to = from + 1;
      while (to < count
          && spans[to] >= spans[to - 1]
          && firstOf(spans[to]) - endOf(spans[to - 1]) <= maxGapUnits
          && endOf(spans[to]) - firstOf(spans[from]) <= maxUnits) {
        to++;
      }
      return to;
    }
  }

  /** The units that one lookup read last. */
  final class Window {
    private final boolean waitsForDisk;
    private ByteBuffer bytes = ByteBuffer.allocate(BYTES_PER_READ);
    private long loadedFirst;
    private long loadedEnd;

    private Window(boolean waitsForDisk) {
      this.waitsForDisk = waitsForDisk;
    }

    /** Makes sure that it has those units, unless it would have to wait for the disk. */
    boolean load(long first, long end) {
      if (loadedFirst <= first && end <= loadedEnd) {
        return true;
      }
      loadedFirst = first;
      loadedEnd = first;
      if (indexOf(end) > bytes.capacity()) {
        bytes = ByteBuffer.allocate(indexOf(end));
      }
      if (waitsForDisk) {
        file.read(offsetOf(first), bytes.array(), indexOf(end));
      } else if (!file.readIfCached(pageCache, offsetOf(first), bytes.array(), indexOf(end))) {
        return false;
      }
      loadedEnd = end;
      return true;
    }

    ByteBuffer bytes() {
      return bytes;
    }

    /** Where that unit begins in {@link #bytes}. */
    int indexOf(long unit) {
      return (int) (unit - loadedFirst) * unitBytes;
    }
  }
}
