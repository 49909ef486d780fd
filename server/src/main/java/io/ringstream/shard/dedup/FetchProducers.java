package io.ringstream.shard.dedup;

import io.ringstream.platform.rpc.RpcRequest;
import org.jspecify.annotations.Nullable;

/**
 * Asks another replica for the next pages of a file that holds {@code spill}.
 *
 * @param spillCount how many spills the asker has applied. It can use no file with a later one.
 */
public record FetchProducers(int shard, int epoch, int spill, int spillCount, long firstPage)
    implements RpcRequest<FetchProducers.Response> {

  /** It has no part if that replica has lost the spill too. */
  public record Response(@Nullable Part part) {}

  public record Part(SpillRange file, long filePages, byte[] pages) {}

  @Override
  public boolean bulk() {
    return true;
  }
}
