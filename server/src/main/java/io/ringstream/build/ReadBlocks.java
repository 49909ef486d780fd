package io.ringstream.build;

import io.ringstream.controller.protocol.BuildMessages.BlockSource;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;

/**
 * Reads the next blocks that one task sent to another. The node declines unless it has the output
 * with that very digest, undamaged.
 *
 * @param skip how many of them the receiver has already
 */
record ReadBlocks(BlockSource source, int receiver, int skip, int maxBytes)
    implements RpcRequest<ReadBlocks.Blocks> {
  /** As the receiver, it asks for the blocks of all receivers. */
  static final int ALL = -1;

  /** At least one block, unless there is none left. */
  record Blocks(List<byte[]> blocks, boolean hasMore) {}

  @Override
  public boolean bulk() {
    return true;
  }
}
