package io.ringstream.forest;

import com.google.common.collect.AbstractIterator;
import io.ringstream.forest.NameRecord.FirstSet;
import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFileWriter;
import io.ringstream.model.Label;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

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
public final class NameRun implements AutoCloseable {
  private static final int ROW_WORDS = 3;
  private static final int SCAN_BYTES = 64 * 1024;

  private final BucketedRun run;
  private final long recordsEnd;
  private final BloomFilterCache cache;
  private final BloomFilterCache.Table sets;

  public NameRun(Path path, ForestFileId id, BloomFilterCache cache) {
    this.run = new BucketedRun(path, id, 1, cache);
    this.recordsEnd = run.file().field(3);
    this.cache = cache;
    this.sets =
        cache.open(
            run.file(),
            PagedFileWriter.align(recordsEnd),
            run.file().field(4) * ROW_WORDS * Long.BYTES);
  }

  /** Fills the empty places of {@code found} that it has; see {@link BucketedRun#lookUp}. */
  public void lookUp(long[] fingerprints, int[] places, @Nullable NameRecord[] found) {
    var codec = new NameRecordCodec();
    run.lookUp(
        fingerprints,
        places,
        place -> found[place] != null,
        (window, first, end, place) -> {
          if (!window.load(first, end)) {
            return false;
          }
          ByteBuffer in = window.bytes().position(window.indexOf(first));
          while (found[place] == null && in.position() < window.indexOf(end)) {
            codec.read(in);
            if (codec.hasRead(fingerprints[2 * place], fingerprints[2 * place + 1])) {
              found[place] = codec.record(this::setAt);
            }
          }
          return true;
        });
  }

  /** Reads all records, in the order of their keys. */
  public Iterator<NameRecord> scan() {
    return new AbstractIterator<>() {
      private final NameRecordCodec codec = new NameRecordCodec();
      private final ByteBuffer in = ByteBuffer.allocate(SCAN_BYTES).limit(0);
      private long bufferOffset = run.offsetOf(0);

      @Override
      protected @Nullable NameRecord computeNext() {
        if (in.remaining() < NameRecordCodec.MAX_BYTES) {
          bufferOffset += in.position();
          in.position(0).limit((int) Math.min(SCAN_BYTES, recordsEnd - bufferOffset));
          run.file().read(bufferOffset, in.array(), in.limit());
        }
        if (!in.hasRemaining()) {
          return endOfData();
        }
        codec.read(in);
        return codec.record(NameRun.this::setAt);
      }
    };
  }

  @Override
  public void close() {
    cache.release(sets);
    run.close();
  }

  private FirstSet setAt(int row) {
    return new FirstSet(new Label(word(row, 0), word(row, 1)), word(row, 2));
  }

  private long word(int row, int index) {
    return cache.word(cache.locate(sets, ((long) row * ROW_WORDS + index) * Long.BYTES));
  }
}
