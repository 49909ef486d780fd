package io.ringstream.forest;

import io.ringstream.forest.BucketedRun.Window;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * One sorted run of a directory partition: an entry for every block that some consecutive stages
 * have in that partition. It is a {@link BucketedRun} of these records:
 *
 * <pre>
 * header's own field = 1 if every record has room for an entry with an id
 * record = label (16 bytes) | entry (see {@link LabelLookupResults})
 * </pre>
 */
public final class DirectoryRun implements SortedRun {

  /** This many records around a label's estimated place include it in about 19 cases of 20. */
  private static final int WINDOW_RECORDS = 13;

  private final ForestFileId id;
  private final int recordBytes;
  private final BucketedRun run;

  public DirectoryRun(Path path, ForestFileId id, BloomFilterCache cache) {
    this.id = id;
    try (var file = new PagedFile(path, id)) {
      this.recordBytes = recordBytes(hasIds(file));
    }
    this.run = new BucketedRun(path, id, recordBytes, cache);
  }

  static boolean hasIds(PagedFile run) {
    return run.field(3) == 1;
  }

  static int recordBytes(boolean hasIds) {
    return 2 * Long.BYTES
        + (hasIds ? LabelLookupResults.MAX_ENTRY_BYTES : LabelLookupResults.ENTRY_BYTES);
  }

  @Override
  public ForestFileId id() {
    return id;
  }

  @Override
  public boolean loadSomeFilters() {
    return run.loadSomeFilters();
  }

  /** Looks up the labels that have no entry in {@code found}; see {@link BucketedRun#lookUp}. */
  public void lookUp(
      long[] labels, int[] places, StageLookupRange range, LabelLookupResults found) {
    run.lookUp(labels, places, found::isFound, new Search(labels, range, found));
  }

  @Override
  public void close() {
    run.close();
  }

  /** Searches buckets for the labels of one lookup. */
  private final class Search implements BucketedRun.BucketSearch {
    private final long[] labels;
    private final StageLookupRange range;
    private final LabelLookupResults found;

    Search(long[] labels, StageLookupRange range, LabelLookupResults found) {
      this.labels = labels;
      this.range = range;
      this.found = found;
    }

    @Override
    public boolean find(Window window, long first, long end, int place) {
      if (end - first > WINDOW_RECORDS) {
        long low = labels[2 * place + 1];
        long estimate = first + run.rankInBucket(low, end - first);
        long from = Math.clamp(estimate - WINDOW_RECORDS / 2, first, end - WINDOW_RECORDS);
        if (!scan(window, from, from + WINDOW_RECORDS, place)) {
          return false;
        }
        // A label has a record for each stage that met it, and the window must have had them all.
        long key = DirectoryPartitioner.key(low);
        if ((from == first || keyAt(window, from) < key)
            && (from + WINDOW_RECORDS == end || key < keyAt(window, from + WINDOW_RECORDS - 1))) {
          return true;
        }
      }
      return scan(window, first, end, place);
    }

    private boolean scan(Window window, long first, long end, int place) {
      if (!window.load(first, end)) {
        return false;
      }
      ByteBuffer records = window.bytes();
      for (int at = window.indexOf(first); at < window.indexOf(end); at += recordBytes) {
        if (records.getLong(at) == labels[2 * place]
            && records.getLong(at + Long.BYTES) == labels[2 * place + 1]) {
          found.offer(place, records, at + 2 * Long.BYTES, range);
        }
      }
      return true;
    }

    private long keyAt(Window window, long record) {
      return DirectoryPartitioner.key(window.bytes().getLong(window.indexOf(record) + Long.BYTES));
    }
  }
}
