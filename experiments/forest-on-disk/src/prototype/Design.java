package prototype;

import java.util.concurrent.CompletableFuture;

/**
 * What the coordinator on node 0 needs of a design. Constructing one starts its node's services.
 */
interface Design {
  /**
   * Has all nodes feed a range of batches, and asks about some entities at the end of that range.
   * Rounds overlap, and take effect in the order of their numbers.
   *
   * @return entities, groups and the largest size; then the group's id and size for each entity
   */
  CompletableFuture<long[]> startRound(long round, int firstBatch, int endBatch, long[] entities);

  /** The most memory that the ring has held at once since the last call. */
  long takePeakRingBytes();
}
