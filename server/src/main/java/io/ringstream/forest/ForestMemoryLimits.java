package io.ringstream.forest;

/**
 * How a node divides its memory for the forest. Each cache exists once for each generation.
 *
 * @param stageCapacity the blocks that one stage holds
 * @param feedLabels how many labels a shard reads and resolves for one request
 * @param buildBytes what a task of a bulk build may use
 */
public record ForestMemoryLimits(
    int stageCapacity,
    long filterCacheBytes,
    long labelCacheBytes,
    int feedLabels,
    long buildBytes) {
  /** Limits under which a bulk build gets just the caches' memory. */
  public ForestMemoryLimits(
      int stageCapacity, long filterCacheBytes, long labelCacheBytes, int feedLabels) {
    this(
        stageCapacity,
        filterCacheBytes,
        labelCacheBytes,
        feedLabels,
        filterCacheBytes + labelCacheBytes);
  }
}
