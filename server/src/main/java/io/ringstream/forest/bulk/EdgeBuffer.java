package io.ringstream.forest.bulk;

/** Holds a few edges back, so that their misses in a {@link SetCache} overlap. */
final class EdgeBuffer {
  private static final int WIDTH = 5;

  private final long[] edges = new long[TaskContext.RECORDS_PER_PREFETCH * WIDTH];
  private int end;

  /** Takes an edge, whose link's end is at the first vertex. */
  interface Consumer {
    void accept(long low, long high, long link, long otherLow, long otherHigh);
  }

  /** Returns whether the buffer must now be drained. */
  boolean add(long low, long high, long link, long otherLow, long otherHigh) {
    edges[end] = low;
    edges[end + 1] = high;
    edges[end + 2] = link;
    edges[end + 3] = otherLow;
    edges[end + 4] = otherHigh;
    end += WIDTH;
    return end == edges.length;
  }

  void drain(SetCache cache, Consumer consumer) {
    cache.prefetch(edges, 1, end, WIDTH);
    cache.prefetch(edges, 4, end, WIDTH);
    for (int at = 0; at < end; at += WIDTH) {
      consumer.accept(edges[at], edges[at + 1], edges[at + 2], edges[at + 3], edges[at + 4]);
    }
    end = 0;
  }
}
