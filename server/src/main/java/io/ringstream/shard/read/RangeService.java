package io.ringstream.shard.read;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.protocol.ShardMessages.FetchRange;
import io.ringstream.shard.protocol.ShardMessages.RangeResponse;
import io.ringstream.shard.state.ReplicaMigration;
import io.ringstream.shard.state.ShardStateMachine;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import io.ringstream.shard.store.TermHistory;
import java.util.List;
import java.util.function.IntFunction;

/** Lends stored links to another replica of the shard, which has a gap. */
public final class RangeService {
  private static final int MAX_LINKS = 200_000;

  private final MetadataCache metadataCache;
  private final IntFunction<ShardStateMachine> readable;
  private final IntFunction<ShardStateMachine> open;

  /**
   * @param readable a replica whose links are all known to belong to the shard's present epoch
   * @param open a replica that may also have links that the shard has gone on without
   */
  public RangeService(
      MetadataCache metadataCache,
      IntFunction<ShardStateMachine> readable,
      IntFunction<ShardStateMachine> open) {
    this.metadataCache = metadataCache;
    this.readable = readable;
    this.open = open;
  }

  public RangeResponse serve(FetchRange request) {
    ClusterMetadata metadata = metadataCache.inEpoch(request.shard(), request.epoch());
    TermHistory history = request.history();
    ShardStateMachine replica = (history == null ? readable : open).apply(request.shard());
    if (request.from() < ReplicaMigration.pendingEnd(metadata, request.shard(), replica.store())) {
      throw RpcException.declined("this replica has yet to migrate those links");
    }
    long end =
        history == null
            ? request.to()
            : Math.min(request.to(), replica.history().agreementWith(history));
    if (end <= request.from()) {
      throw RpcException.declined("this replica's links are from other terms");
    }
    var span = new PositionRange(request.from(), end);
    int purgedThrough = replica.purgedThrough();
    List<StoredChunk> chunks = ShardReadService.read(replica.store(), span, MAX_LINKS);
    return new RangeResponse(
        end < request.to() ? chunks.stream().map(chunk -> chunk.within(span)).toList() : chunks,
        metadataCache.metadata().version(),
        purgedThrough);
  }
}
