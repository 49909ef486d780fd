package io.ringstream.controller.protocol;

import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;

/**
 * The room that a shard's leader needs at once: for the batches that it has taken and not yet
 * stored, and for the largest that waits.
 *
 * @param refusedLinks the links of a batch that it has refused as too large since its last report,
 *     or 0
 * @param refusedBytes the packed bytes of that batch
 */
public record DiskDemand(
    long bytes, long links, long refusedLinks, @Since(FeatureLevels.SECOND) long refusedBytes) {
  public static final DiskDemand NONE = new DiskDemand(0, 0, 0, 0);
}
