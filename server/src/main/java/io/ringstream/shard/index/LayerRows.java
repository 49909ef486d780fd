package io.ringstream.shard.index;

import io.ringstream.model.Chunk;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Tells a chunk's late rows from the others. It unpacks the chunk only if it must. */
final class LayerRows {
  private final StoredChunk stored;
  private final long[] positions;
  private final BitSet main = new BitSet();
  private final BitSet late = new BitSet();
  private @Nullable Chunk chunk;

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
