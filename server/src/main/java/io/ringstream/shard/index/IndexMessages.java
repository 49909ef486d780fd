package io.ringstream.shard.index;

import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;

/** The requests about the index of a shard's replica. */
public final class IndexMessages {
  private IndexMessages() {}

  /** The runs that hold no name which the first {@code purgedThrough} jobs dropped. */
  public record ListIndexRuns(int shard, int epoch, int purgedThrough)
      implements RpcRequest<IndexRuns> {}

  /** The runs may lack links that the cuts in that version of the metadata have dropped. */
  public record IndexRuns(List<IndexRun> runs, long metadataVersion) {}

  /** Bytes of a listed run's file. It is declined once the run has been merged or filtered. */
  public record FetchIndexFile(int shard, int epoch, IndexRun run, IndexLayer layer, long offset)
      implements RpcRequest<IndexFilePart> {
    @Override
    public boolean bulk() {
      return true;
    }
  }

  public record IndexFilePart(byte[] bytes, long fileBytes) {}

  /** How many of the positions before {@code end} the replica has yet to index. */
  public record ReadIndexLag(int shard, long end) implements RpcRequest<IndexLag> {}

  public record IndexLag(long links) {}
}
