package io.ringstream.forest;

import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.platform.os.PageCache;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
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

  /** About 6% of absent labels pass this many words of a filter. */
  private static final int SCREENED_WORDS = 3;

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
  private final long[] screenedLines = new long[Long.SIZE];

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
   */
  void lookUp(long[] labels, int[] places, IntPredicate isFound, BucketSearch search) {
    Candidates candidates = passFilter(labels, places, isFound);
    if (candidates.count > 0) {
      candidates.sort();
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
    var candidates = new Candidates();
    for (int from = 0; from < places.length; from += Long.SIZE) {
      for (long passed = screen(labels, places, from); passed != 0; passed &= passed - 1) {
        int place = places[from + Long.numberOfTrailingZeros(passed)];
        if (!isFound.test(place)) {
          long line = cache.locate(lines, lineOffset(labels[2 * place + 1]));
          if (passes(line, labels[2 * place], FILTER_WORDS) != 0) {
            candidates.add(place, cache.word(line));
          }
        }
      }
    }
    return candidates;
  }

  /**
   * Returns a bit for each of the next 64 places, which is set unless the cached start of its
   * filter rules the label out.
   */
  private long screen(long[] labels, int[] places, int from) {
    int count = Math.min(Long.SIZE, places.length - from);
    long passed = 0;
    for (int i = 0; i < count; i++) {
      long line = cache.locateIfCached(lines, lineOffset(labels[2 * places[from + i] + 1]));
      passed |= (line < 0 ? 1L : 0) << i;
      screenedLines[i] = Math.max(0, line);
    }
    cache.prefetch(screenedLines, count);
    for (int i = 0; i < count; i++) {
      passed |= passes(screenedLines[i], labels[2 * places[from + i]], SCREENED_WORDS) << i;
    }
    return passed;
  }

  private long lineOffset(long low) {
    return (long) partitioning.bucket(low, buckets) * LINE_BYTES;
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

  /**
   * 1 if that many words of the line's filter have the label's {@link #filterBit}, and otherwise 0.
   */
  private long passes(long line, long high, int words) {
    long all = 1;
    for (int word = 0; word < words; word++) {
      all &= cache.word(line + (word + 1L) * Long.BYTES) >>> (high >>> (6 * word));
    }
    return all;
  }

  /** The labels that have passed the filter, and where their buckets are in the file. */
  private static final class Candidates {
    int[] places = {};
    long[] spans = {};
    int count;

    void add(int place, long span) {
      if (count == places.length) {
        places = Arrays.copyOf(places, 4 * count + 4);
        spans = Arrays.copyOf(spans, places.length);
      }
      places[count] = place;
      spans[count++] = span;
    }

    /** Puts them in the order of the file, so that neighbours share a read. */
    void sort() {
      long[] order = new long[Objects.checkIndex(count, 1 << COUNT_BITS)];
      Arrays.setAll(order, i -> firstOf(spans[i]) << COUNT_BITS | i);
      Arrays.sort(order);
      int[] sortedPlaces = new int[count];
      for (int i = 0; i < count; i++) {
        int old = (int) order[i] & ((1 << COUNT_BITS) - 1);
        sortedPlaces[i] = places[old];
        order[i] = spans[old];
      }
      places = sortedPlaces;
      spans = order;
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
    private ByteBuffer bytes = ByteBuffer.allocate(0);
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
      if (indexOf(end) + Long.BYTES > bytes.capacity()) {
        bytes = ByteBuffer.allocate(Math.max(indexOf(end) + Long.BYTES, 2 * bytes.capacity()));
      }
      if (waitsForDisk) {
        file.read(offsetOf(first), bytes.array(), indexOf(end));
      } else if (!file.readIfCached(pageCache, offsetOf(first), bytes.array(), indexOf(end))) {
        return false;
      }
      loadedEnd = end;
      return true;
    }

    /** It has a spare word after the last unit. */
    ByteBuffer bytes() {
      return bytes;
    }

    /** Where that unit begins in {@link #bytes}. */
    int indexOf(long unit) {
      return (int) (unit - loadedFirst) * unitBytes;
    }
  }
}
