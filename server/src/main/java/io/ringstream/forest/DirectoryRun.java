package io.ringstream.forest;

import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.platform.os.PageCache;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * One sorted run of a directory partition: an entry for every block that some consecutive stages
 * have in that partition. Keys are uniform, so a label's bucket is computed, not searched for. A
 * bucket's line holds both its Bloom filter and its place in the file. A lookup therefore reads one
 * cache line for a label that is absent, and one range of the file for a label that is present.
 *
 * <pre>
 * header  = records | buckets | partitions
 * line    = first record (40 bits) and count (24) | filter: 7 words, of which a label sets one bit each
 * record  = label (16 bytes) | entry (see {@link Entries}); sorted by key
 * payload = header page | a line for each bucket | from the next page: the records
 * </pre>
 *
 * With 32 records a bucket, the lines take two bytes a record and let about 0.3% of absent labels
 * through. They are read on demand into a {@link BloomFilterCache}.
 */
public final class DirectoryRun implements AutoCloseable {
  static final int RECORD_BYTES = 16 + LabelLookupResults.ENTRY_BYTES;
  static final int RECORDS_PER_BUCKET = 32;
  static final int LINE_BYTES = 64;
  static final int FILTER_WORDS = 7;
  static final int COUNT_BITS = 24;
  static final long LINES_OFFSET = PagedFile.PAYLOAD_BYTES;

  /** This many records fit one system call, wherever they begin in a page. */
  private static final int RECORDS_PER_READ = 380;

  /** Copying this many records from the page cache costs less than another system call. */
  private static final int READ_GAP_RECORDS = 48;

  private static final int MIN_READAHEAD_BUCKETS = 4;
  private static final int PREFETCH_LABELS = 64;

  /** This many records around a label's estimated place include it in about 19 cases of 20. */
  private static final int WINDOW_RECORDS = 13;

  /** Buckets this close are requested as one read, which costs an SSD little more than one page. */
  private static final int READAHEAD_GAP_RECORDS = 400;

  private static final int MAX_READAHEAD_RECORDS = 3_000;

  private final ForestFileId id;
  private final PagedFile file;
  private final PageCache pageCache;
  private final int buckets;
  private final DirectoryPartitioner partitioning;
  private final BloomFilterCache cache;
  private final BloomFilterCache.Table lines;

  public DirectoryRun(Path path, ForestFileId id, BloomFilterCache cache) {
    this.id = id;
    this.file = new PagedFile(path, id);
    this.pageCache = new PageCache(path);
    this.buckets = (int) file.field(1);
    this.partitioning = new DirectoryPartitioner((int) file.field(2));
    this.cache = cache;
    this.lines = cache.open(file, LINES_OFFSET, (long) buckets * LINE_BYTES);
  }

  public ForestFileId id() {
    return id;
  }

  /**
   * Looks up those of the labels at {@code places} that have no entry in {@code found} yet. It
   * first takes what the page cache has, and then lets the disk work on all other buckets at once.
   *
   * @param labels two longs each
   * @param places in any order, but that of their labels' keys needs the fewest reads
   */
  public void lookUp(
      long[] labels, int[] places, StageLookupRange range, LabelLookupResults found) {
    Candidates candidates = passFilter(labels, places, found);
    if (candidates.count > 0) {
      new Search(labels, range, found, false).findAll(candidates);
    }
    if (candidates.count >= MIN_READAHEAD_BUCKETS) {
      readAhead(candidates);
    }
    if (candidates.count > 0) {
      new Search(labels, range, found, true).findAll(candidates);
    }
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

  private Candidates passFilter(long[] labels, int[] places, LabelLookupResults found) {
    var candidates = new Candidates(places.length);
    int[] open = new int[PREFETCH_LABELS];
    long[] lineOffsets = new long[PREFETCH_LABELS];
    for (int from = 0; from < places.length; from += PREFETCH_LABELS) {
      int count = 0;
      for (int i = from; i < Math.min(places.length, from + PREFETCH_LABELS); i++) {
        open[count] = places[i];
        lineOffsets[count] =
            (long) partitioning.bucket(labels[2 * places[i] + 1], buckets) * LINE_BYTES;
        count += found.isFound(places[i]) ? 0 : 1;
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

  private void readAhead(Candidates candidates) {
    for (int from = 0, to; from < candidates.count; from = to) {
      to = candidates.endOfCluster(from, READAHEAD_GAP_RECORDS, MAX_READAHEAD_RECORDS);
      long start = PagedFile.pageStart(offsetOf(firstOf(candidates.spans[from])));
      long lastPage = PagedFile.pageStart(offsetOf(endOf(candidates.spans[to - 1])) - 1);
      pageCache.readAhead(start, lastPage + PagedFile.PAGE_BYTES - start);
    }
  }

  private long offsetOf(long record) {
    return recordsOffset(buckets) + record * RECORD_BYTES;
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
    int endOfCluster(int from, int maxGapRecords, int maxRecords) {
      int to = from + 1;
      while (to < count
          && spans[to] >= spans[to - 1]
          && firstOf(spans[to]) - endOf(spans[to - 1]) <= maxGapRecords
          && endOf(spans[to]) - firstOf(spans[from]) <= maxRecords) {
        to++;
      }
      return to;
    }
  }

  /** Searches buckets for the labels of one lookup. */
  private final class Search {
    private final long[] labels;
    private final StageLookupRange range;
    private final LabelLookupResults found;
    private final boolean waitsForDisk;
    private final ByteBuffer records = ByteBuffer.allocate(RECORDS_PER_READ * RECORD_BYTES);

    // The records that are in the buffer.
    private long bufferFirst;
    private long bufferEnd;

    Search(long[] labels, StageLookupRange range, LabelLookupResults found, boolean waitsForDisk) {
      this.labels = labels;
      this.range = range;
      this.found = found;
      this.waitsForDisk = waitsForDisk;
    }

    /**
     * Reads buckets that are close together with one system call. The candidates for which it would
     * have had to wait for the disk remain.
     */
    void findAll(Candidates candidates) {
      int remaining = 0;
      for (int from = 0, to; from < candidates.count; from = to) {
        to = candidates.endOfCluster(from, READ_GAP_RECORDS, RECORDS_PER_READ);
        if (to - from > 1) {
          load(firstOf(candidates.spans[from]), endOf(candidates.spans[to - 1]));
        }
        for (int i = from; i < to; i++) {
          if (!find(candidates.spans[i], candidates.places[i])) {
            candidates.places[remaining] = candidates.places[i];
            candidates.spans[remaining++] = candidates.spans[i];
          }
        }
      }
      candidates.count = remaining;
    }

    /** Returns false if it would have had to wait for the disk. */
    private boolean find(long span, int place) {
      long first = firstOf(span);
      long end = endOf(span);
      if (end - first > WINDOW_RECORDS) {
        long low = labels[2 * place + 1];
        long estimate = first + partitioning.rankInBucket(low, buckets, end - first);
        long from = Math.clamp(estimate - WINDOW_RECORDS / 2, first, end - WINDOW_RECORDS);
        if (!scan(from, from + WINDOW_RECORDS, place)) {
          return false;
        }
        // A label has a record for each stage that met it, and the window must have had them all.
        long key = DirectoryPartitioner.key(low);
        if ((from == first || keyAt(from) < key)
            && (from + WINDOW_RECORDS == end || key < keyAt(from + WINDOW_RECORDS - 1))) {
          return true;
        }
      }
      for (long next = first; next < end; next += RECORDS_PER_READ) {
        if (!scan(next, Math.min(next + RECORDS_PER_READ, end), place)) {
          return false;
        }
      }
      return true;
    }

    private boolean scan(long first, long end, int place) {
      if (!load(first, end)) {
        return false;
      }
      for (int at = inBuffer(first); at < inBuffer(end); at += RECORD_BYTES) {
        if (records.getLong(at) == labels[2 * place]
            && records.getLong(at + Long.BYTES) == labels[2 * place + 1]) {
          found.offer(place, records, at + 2 * Long.BYTES, range);
        }
      }
      return true;
    }

    /** Makes sure that the buffer has those records, unless it would have to wait for the disk. */
    private boolean load(long first, long end) {
      if (bufferFirst <= first && end <= bufferEnd) {
        return true;
      }
      bufferFirst = first;
      bufferEnd = first;
      if (waitsForDisk) {
        file.read(offsetOf(first), records.array(), inBuffer(end));
      } else if (!file.readIfCached(pageCache, offsetOf(first), records.array(), inBuffer(end))) {
        return false;
      }
      bufferEnd = end;
      return true;
    }

    private int inBuffer(long record) {
      return (int) (record - bufferFirst) * RECORD_BYTES;
    }

    private long keyAt(long record) {
      return DirectoryPartitioner.key(records.getLong(inBuffer(record) + Long.BYTES));
    }
  }
}
