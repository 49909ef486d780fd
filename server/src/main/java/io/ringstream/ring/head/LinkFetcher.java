package io.ringstream.ring.head;

import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.platform.rpc.RpcException;
import java.util.List;

/** Brings a head the shards' links as bundles, up to one watermark at a time. */
interface LinkFetcher {
  /** In place of a number of retired stages: nothing needs any stage. */
  int IDLE = Integer.MAX_VALUE;

  /** A shard that is further ahead than this is read as history, even for the serving ring. */
  long MAX_LIVE_LINKS = 4_000_000;

  /**
   * Bundles, and the point that the ring will have reached once it has applied them.
   *
   * @param sealsBefore if an era ends at that point, the number of the next; otherwise 0
   */
  record Load(List<byte[]> bundles, long bytes, RingCheckpoint point, int sealsBefore) {}

  /** The first stage that a request under way needs in the ring, or else {@code retired}. */
  int oldestRetired(int retired);

  /** The first stage that the bundles which are ready need in the ring, if there are any. */
  int heldRetired();

  long heldBytes();

  /**
   * The watermark that the links fetched so far reach exactly, unless they end between two
   * watermarks.
   */
  long watermark();

  /** Whether it has reached its target, or never had one. */
  boolean isAtRest();

  /** Whether the next load ends an era. It must then be taken before anything more is pulled. */
  default boolean endsEra() {
    return false;
  }

  /** The home that holds up every round, or {@code NOBODY}. */
  default int slowHome() {
    return RpcException.NOBODY;
  }

  /** Takes a later version of the ring epoch's metadata. */
  default void update(ForestGeneration generation) {}

  /**
   * Sets the next target. The fetcher must be at rest. It may skip watermarks, since the ring need
   * not stop at each.
   */
  void aimAt(WatermarkResponse watermarkResponse);

  /** Asks the shards for more, as far as {@code freeBytes} allows. */
  void pull(long freeBytes, boolean serving, int retired);

  Load take();

  void close();
}
