package io.ringstream.forest;

import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.platform.os.PageCache;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;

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

  private static final int RECORDS_PER_READ = 128;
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
  private final ByteBuffer records = ByteBuffer.allocate(RECORDS_PER_READ * RECORD_BYTES);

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
   */
  public void lookUp(
      long[] labels, int[] places, StageLookupRange range, LabelLookupResults found) {
    long[] wanted = passFilter(labels, places, found);
    long[] spans = new long[wanted.length];
    int[] uncached = new int[wanted.length];
    int count = 0;
    var cachedSearch = new Search(labels, range, found, false);
    for (long bucketAndPlace : wanted) {
      spans[count] = cache.word(line((int) (bucketAndPlace >>> Integer.SIZE)));
      uncached[count] = (int) bucketAndPlace;
      count += cachedSearch.find(spans[count], uncached[count]) ? 0 : 1;
    }
    if (count >= MIN_READAHEAD_BUCKETS) {
      readAhead(Arrays.copyOf(spans, count));
    }
    var diskSearch = new Search(labels, range, found, true);
    for (int i = 0; i < count; i++) {
      diskSearch.find(spans[i], uncached[i]);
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

  /** Returns the bucket and the place of each label that may be here, in the order of the file. */
  private long[] passFilter(long[] labels, int[] places, LabelLookupResults found) {
    long[] wanted = new long[places.length];
    int count = 0;
    for (int from = 0; from < places.length; from += PREFETCH_LABELS) {
      int first = count;
      int end = count;
      for (int i = from; i < Math.min(places.length, from + PREFETCH_LABELS); i++) {
        int bucket = partitioning.bucket(labels[2 * places[i] + 1], buckets);
        wanted[end] = (long) bucket << Integer.SIZE | places[i];
        end += found.isFound(places[i]) ? 0 : 1;
      }
      for (int i = first; i < end; i++) {
        cache.prefetch(lines, (wanted[i] >>> Integer.SIZE) * LINE_BYTES);
      }
      for (int i = first; i < end; i++) {
        long line = line((int) (wanted[i] >>> Integer.SIZE));
        wanted[count] = wanted[i];
        count += mayContain(line, labels[2 * (int) wanted[i]]) ? 1 : 0;
      }
    }
    Arrays.sort(wanted, 0, count);
    return Arrays.copyOf(wanted, count);
  }

  private void readAhead(long[] spans) {
    for (int i = 0; i < spans.length; ) {
      long first = firstOf(spans[i]);
      long end = endOf(spans[i++]);
      while (i < spans.length
          && firstOf(spans[i]) - end <= READAHEAD_GAP_RECORDS
          && endOf(spans[i]) - first <= MAX_READAHEAD_RECORDS) {
        end = endOf(spans[i++]);
      }
      long from = PagedFile.pageStart(offsetOf(first));
      pageCache.readAhead(
          from, PagedFile.pageStart(offsetOf(end) - 1) + PagedFile.PAGE_BYTES - from);
    }
  }

  private long line(int bucket) {
    return cache.locate(lines, (long) bucket * LINE_BYTES);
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

  /** Searches buckets for the labels of one lookup. */
  private final class Search {
    private final long[] labels;
    private final StageLookupRange range;
    private final LabelLookupResults found;
    private final boolean waitsForDisk;

    Search(long[] labels, StageLookupRange range, LabelLookupResults found, boolean waitsForDisk) {
      this.labels = labels;
      this.range = range;
      this.found = found;
      this.waitsForDisk = waitsForDisk;
    }

    /** Returns false if it would have had to wait for the disk. */
    boolean find(long span, int place) {
      long first = firstOf(span);
      long end = endOf(span);
      if (end - first > WINDOW_RECORDS) {
        long low = labels[2 * place + 1];
        long estimate = first + partitioning.rankInBucket(low, buckets, end - first);
        long from = Math.clamp(estimate - WINDOW_RECORDS / 2, first, end - WINDOW_RECORDS);
        if (!scan(from, WINDOW_RECORDS, place)) {
          return false;
        }
        // A label has a record for each stage that met it, and the window must have had them all.
        long key = DirectoryPartitioner.key(low);
        if ((from == first || keyAt(0) < key)
            && (from + WINDOW_RECORDS == end || key < keyAt(WINDOW_RECORDS - 1))) {
          return true;
        }
      }
      for (long next = first; next < end; next += RECORDS_PER_READ) {
        if (!scan(next, (int) Math.min(RECORDS_PER_READ, end - next), place)) {
          return false;
        }
      }
      return true;
    }

    private boolean scan(long first, int count, int place) {
      int bytes = count * RECORD_BYTES;
      if (waitsForDisk) {
        file.read(offsetOf(first), records.array(), bytes);
      } else if (!file.readIfCached(pageCache, offsetOf(first), records.array(), bytes)) {
        return false;
      }
      for (int at = 0; at < bytes; at += RECORD_BYTES) {
        if (records.getLong(at) == labels[2 * place]
            && records.getLong(at + Long.BYTES) == labels[2 * place + 1]) {
          found.offer(place, records, at + 2 * Long.BYTES, range);
        }
      }
      return true;
    }

    private long keyAt(int record) {
      return DirectoryPartitioner.key(records.getLong(record * RECORD_BYTES + Long.BYTES));
    }
  }
}
