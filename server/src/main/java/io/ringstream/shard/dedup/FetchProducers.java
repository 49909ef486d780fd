package io.ringstream.shard.dedup;

import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.codec.Since;
import io.ringstream.platform.rpc.RpcRequest;
import org.jspecify.annotations.Nullable;

/**
 * Asks another replica for the next pages of a file that holds {@code spill}.
 *
 * @param spillCount how many spills the asker has applied. It can use no file with a later one.
 * @param digests the asker's {@link SpillDigests}. With them, the other lends any file that they
 *     vouch for, and needs no leader's word that it belongs to the epoch.
 */
public record FetchProducers(
    int shard,
    int epoch,
    int spill,
    int spillCount,
    long firstPage,
    @Since(FeatureLevels.THIRD) long @Nullable [] digests)
    implements RpcRequest<FetchProducers.Response> {

  /** It has no part if that replica has lost the spill too. */
  public record Response(@Nullable Part part) {}

  public record Part(SpillRange file, long filePages, byte[] pages) {}

  @Override
  public boolean bulk() {
    return true;
  }
}
