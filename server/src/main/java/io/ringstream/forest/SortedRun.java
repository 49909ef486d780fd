package io.ringstream.forest;

import io.ringstream.forest.file.ForestFileId;
import io.ringstream.forest.file.PagedFile;

/** An open file of the directory in which labels are looked up. */
public interface SortedRun extends AutoCloseable {
  ForestFileId id();

  /**
   * Loads the next megabyte of its filters. Returns false if there is no more to load, or no room.
   */
  boolean loadSomeFilters();

  @Override
  void close();

  /** How many pages at the start of a run's file have its header and its filters. */
  static long filterPages(PagedFile run) {
    return BucketedRun.recordsOffset(run.field(1)) / PagedFile.PAYLOAD_BYTES;
  }
}
