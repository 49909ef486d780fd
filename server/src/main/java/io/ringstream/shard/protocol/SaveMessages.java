package io.ringstream.shard.protocol;

import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.shard.protocol.ShardMessages.Save;
import io.ringstream.shard.protocol.ShardMessages.SaveResult;
import java.util.List;

/** The requests by which several batches share a message, from feature level 3. */
public final class SaveMessages {
  private SaveMessages() {}

  /**
   * Asks a node to save independent batches, and to pass on those of other leaders.
   *
   * @param leaders for each batch, the node that is thought to lead its shard
   */
  public record SaveMany(List<Save> saves, int[] leaders) implements RpcRequest<ManySaved> {
    @Override
    public boolean bulk() {
      return new ShardMessages.SaveAll(saves).bulk();
    }
  }

  /** Asks for the results that the last reply lacked. */
  public record AwaitSaves(long ticket) implements RpcRequest<ManySaved> {}

  /**
   * The results that have come since the last reply.
   *
   * @param places of these results' batches in the request
   * @param ticket by which to await the other results, if there are any
   */
  public record ManySaved(int[] places, List<SaveResult> results, long ticket) {}
}
