package io.ringstream.shard.index;

import io.ringstream.model.Chunk;
import io.ringstream.shard.store.LinkStore;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Tells a chunk's late rows from the others. It unpacks the chunk only if it must. */
final class LayerRows {
  private static final int READ_LINKS = 32_768;

  private final StoredChunk stored;
  private final long[] positions;
  private final BitSet main = new BitSet();
  private final BitSet late = new BitSet();
  private @Nullable Chunk chunk;

  /** Takes some rows of the chunk that has that span, and returns whether to go on. */
  interface Visitor {
    boolean visit(PositionRange span, Chunk chunk, BitSet rows);
  }

  /** Only the rows in {@code span} count. */
  LayerRows(StoredChunk stored, PositionRange span, long lateBeforeMillis) {
    this.stored = stored;
    positions = stored.positions();
    int first = rowsBefore(span.from());
    int end = rowsBefore(span.to());
    if (stored.chunk().latestMillis() < lateBeforeMillis) {
      late.set(first, end);
    } else if (stored.chunk().earliestMillis() < lateBeforeMillis) {
      long[] times = chunk().timeMillis();
      for (int row = first; row < end; row++) {
        late.set(row, times[row] < lateBeforeMillis);
      }
    }
    main.set(first, end);
    main.andNot(late);
  }

  /** Visits one layer's rows in a span. Returns false if the visitor has stopped it. */
  static boolean scan(
      LinkStore store,
      PositionRange span,
      long lateBeforeMillis,
      IndexLayer layer,
      Visitor visitor) {
    for (long at = span.from(); at < span.to(); ) {
      for (StoredChunk stored :
          store.read(
              new PositionRange(at, span.to()),
              READ_LINKS,
              mainFile ->
                  layer == IndexLayer.MAIN || mainFile.earliestMillis() < lateBeforeMillis)) {
        var own = new PositionRange(at, Math.min(stored.to(), span.to()));
        for (StoredChunk part : stored.parts()) {
          var rows = new LayerRows(part, own, lateBeforeMillis);
          if (!rows.of(layer).isEmpty() && !visitor.visit(own, rows.chunk(), rows.of(layer))) {
            return false;
          }
        }
        at = stored.to();
      }
    }
    return true;
  }

  BitSet of(IndexLayer layer) {
    return layer == IndexLayer.MAIN ? main : late;
  }

  long[] positions() {
    return positions;
  }

  Chunk chunk() {
    if (chunk == null) {
      chunk = stored.chunk().unpack();
    }
    return chunk;
  }

  /** Adds those rows to the counts of their buckets in a run. */
  void count(BitSet rows, IndexRun run, char[] perBucket) {
    for (int row = rows.nextSetBit(0); row >= 0; ) {
      int bucket = run.bucketOf(positions[row]);
      int end =
          Math.min(rows.nextClearBit(row), rowsBefore(IndexRun.bucketEndAfter(positions[row])));
      perBucket[bucket] = (char) (perBucket[bucket] + end - row);
      row = rows.nextSetBit(end);
    }
  }

  private int rowsBefore(long position) {
    int found = Arrays.binarySearch(positions, position);
    return found >= 0 ? found : -found - 1;
  }
}
