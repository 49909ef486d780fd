package io.ringstream.forest;

/**
 * How a node divides its memory for the forest. Each cache exists once for each generation.
 *
 * @param stageCapacity the blocks that one stage holds
 * @param feedLabels how many labels a shard reads and resolves for one request
 */
public record ForestMemoryLimits(
    int stageCapacity, long filterCacheBytes, long labelCacheBytes, int feedLabels) {
  /** A bulk build borrows the caches of its generation, which are empty until the base is ready. */
  public long buildBytes() {
    return filterCacheBytes + labelCacheBytes;
  }
}
