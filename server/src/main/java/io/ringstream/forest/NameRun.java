package io.ringstream.forest;

import io.ringstream.forest.NameRecordCodec.SetRows;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFileWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.IntStream;

/**
 * The {@link NameRecord}s of one partition, for a forest's base or for some consecutive eras. It is
 * a {@link BucketedRun} of the records that {@link NameRecordCodec} describes, followed by a table
 * of the sets that many of them share. The table is cached with the filters.
 *
 * <pre>
 * header's own fields = the offset at which the records end | rows
 * row                 = label (16 bytes) | size i64; the first begins on the page after the records
 * </pre>
 */
public final class NameRun implements SortedRun {
  static final int RECORDS_END_FIELD = 3;
  static final int ROWS_FIELD = 4;

  private final ForestFileId id;
  private final BucketedRun run;
  private final BloomFilterCache cache;
  private final BloomFilterCache.Table sets;

  public NameRun(Path path, ForestFileId id, BloomFilterCache cache) {
    this.id = id;
    this.run = new BucketedRun(path, id, 1, cache);
    this.cache = cache;
    this.sets =
        cache.open(
            run.file(),
            PagedFileWriter.align(run.file().field(RECORDS_END_FIELD)),
            run.file().field(ROWS_FIELD) * SetRows.WORDS * Long.BYTES);
  }

  @Override
  public ForestFileId id() {
    return id;
  }

  /**
   * Looks up the names that have no record in {@code found}; see {@link BucketedRun#lookUp}. It
   * ignores the records of {@code endEra} and later.
   */
  public void lookUp(long[] fingerprints, int[] places, int endEra, NameLookupResults found) {
    var codec = new NameRecordCodec();
    SetRows rows = index -> cache.word(cache.locate(sets, (long) index * Long.BYTES));
    run.lookUp(
        fingerprints,
        places,
        found::isFound,
        (window, first, end, place) -> {
          if (!window.load(first, end)) {
            return false;
          }
          ByteBuffer in = window.bytes().position(window.indexOf(first));
          if (codec.find(
                  in, window.indexOf(end), fingerprints[2 * place], fingerprints[2 * place + 1])
              && codec.era() < endEra) {
            codec.resolveSet(rows);
            codec.copyTo(found, place);
          }
          return true;
        });
  }

  /** Looks labels up in a base's run, as if each name were a block of a retired stage. */
  public void lookUpAsStage(long[] labels, int[] places, LabelLookupResults found) {
    int[] open = IntStream.of(places).filter(place -> !found.isFound(place)).toArray();
    var names = new NameLookupResults(labels.length / 2);
    lookUp(labels, open, id.to(), names);
    for (int place : open) {
      if (!names.isFound(place)) {
        continue;
      }
      if (names.setHigh(place) == labels[2 * place]
          && names.setLow(place) == labels[2 * place + 1]) {
        found.putRoot(place, id.from(), names.setSize(place));
      } else {
        found.putParent(place, id.from(), names.setHigh(place), names.setLow(place));
      }
    }
  }

  @Override
  public boolean loadSomeFilters() {
    return run.loadSomeFilters();
  }

  @Override
  public void close() {
    cache.release(sets);
    run.close();
  }
}
