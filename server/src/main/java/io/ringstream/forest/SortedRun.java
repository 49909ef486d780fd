package io.ringstream.forest;

import io.ringstream.forest.file.ForestFileId;

/** An open file of the directory in which labels are looked up. */
public interface SortedRun extends AutoCloseable {
  ForestFileId id();

  /**
   * Loads the next megabyte of its filters. Returns false if there is no more to load, or no room.
   */
  boolean loadSomeFilters();

  @Override
  void close();
}
