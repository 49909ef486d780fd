package io.ringstream.shard.store;

import java.util.Arrays;

/** A set of positions, as ascending spans. If there are very many, close ones are joined. */
public final class SpanList {
  /** From so many spans on, each further one needs a wider gap, which bounds their number. */
  private static final int EXACT_SPANS = 1 << 17;

  /** The start and the end of each span in turn. */
  private long[] bounds = new long[8];

  private int size;

  /** The span must start no earlier than the last one that was added. */
  public void add(long from, long to) {
    if (from >= to) {
      return;
    }
    long joinedGap = size < EXACT_SPANS ? 0 : 1024L << (4 * (size - EXACT_SPANS) / EXACT_SPANS * 4);
    if (size > 0 && from - bounds[2 * size - 1] <= joinedGap) {
      bounds[2 * size - 1] = Math.max(to, bounds[2 * size - 1]);
      return;
    }
    if (2 * size == bounds.length) {
      bounds = Arrays.copyOf(bounds, 4 * size);
    }
    bounds[2 * size] = from;
    bounds[2 * size++ + 1] = to;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public boolean overlaps(long from, long to) {
    return firstIn(new PositionRange(from, to)).length() > 0;
  }

  /** The first of these positions in that span, or an empty span at its end. */
  public PositionRange firstIn(PositionRange span) {
    int found = Arrays.binarySearch(bounds, 0, 2 * size, span.from());
    // The first bound after the position belongs to the first span that ends after it.
    int first = (found >= 0 ? found + 1 : -found - 1) / 2;
    return first == size || bounds[2 * first] >= span.to()
        ? new PositionRange(span.to(), span.to())
        : new PositionRange(
            Math.max(span.from(), bounds[2 * first]), Math.min(span.to(), bounds[2 * first + 1]));
  }
}
