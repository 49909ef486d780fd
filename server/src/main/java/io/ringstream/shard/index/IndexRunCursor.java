package io.ringstream.shard.index;

import java.io.IOException;
import java.util.List;

/**
 * A position among the entries of a run, in its main file and its late file together. It only moves
 * forward. A key's entries in the main file come first, so its buckets may not ascend from one
 * entry to the next.
 */
public final class IndexRunCursor {
  public static final int NO_BUCKET = -1;

  private final List<IndexRunFile> sources;
  private final List<IndexFileCursor> files;
  private IndexFileCursor lowest;

  IndexRunCursor(List<IndexRunFile> files) {
    sources = files;
    this.files = files.stream().map(IndexFileCursor::new).toList();
    lowest = this.files.getFirst();
  }

  /** Another cursor at the start of the same run, since a cursor cannot go back. */
  IndexRunCursor fromStart() {
    return new IndexRunCursor(sources);
  }

  /** Moves on to the first entry whose key is not below {@code key}. False if there is none. */
  public boolean seek(byte[] key) throws IOException {
    return seek(key, 0, key.length);
  }

  boolean seek(byte[] key, int from, int to) throws IOException {
    for (IndexFileCursor file : files) {
      file.seek(key, from, to);
    }
    return findLowest();
  }

  /** Moves to the next entry, which may have the same key. False if there is none. */
  public boolean next() throws IOException {
    lowest.next();
    return findLowest();
  }

  /** A copy of the current entry's key. */
  public byte[] key() {
    return lowest.key();
  }

  /** The current entry's next bucket, or {@link #NO_BUCKET}. */
  int nextBucket() {
    return lowest.nextBucket();
  }

  int compareKeyTo(byte[] key, int from, int to) {
    return lowest.compareKeyTo(key, from, to);
  }

  private boolean findLowest() {
    IndexFileCursor main = files.getFirst();
    IndexFileCursor late = files.getLast();
    lowest = main.hasEnded() || (!late.hasEnded() && late.compareKeyTo(main) < 0) ? late : main;
    return !lowest.hasEnded();
  }
}
