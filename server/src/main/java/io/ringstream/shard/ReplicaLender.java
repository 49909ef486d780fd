package io.ringstream.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.shard.dedup.FetchProducers;
import io.ringstream.shard.dedup.ProducerArchive;
import io.ringstream.shard.protocol.ShardMessages.FetchRange;
import io.ringstream.shard.protocol.ShardMessages.RangeResponse;
import io.ringstream.shard.read.RangeService;
import io.ringstream.shard.store.PositionRange;
import io.ringstream.shard.store.StoredChunk;
import io.ringstream.shard.store.TermHistory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Gives other replicas the links and the files of producers that they lack.
 *
 * @param archives those of the replicas that are known to belong to their shard's present epoch
 * @param loans only for the maintenance loop
 */
record ReplicaLender(
    MetadataCache metadataCache,
    EventLoop maintenance,
    RangeService ranges,
    IntFunction<ProducerArchive> archives,
    IntFunction<LeaverLoans> loans) {

  void serve(LoopRpc endpoint) {
    endpoint.serve(FetchRange.class, this::links);
    endpoint.serve(FetchProducers.class, this::producers);
  }

  CompletableFuture<RangeResponse> links(FetchRange request) {
    ClusterMetadata metadata = metadataCache.inEpoch(request.shard(), request.epoch());
    try {
      return completedFuture(ranges.serve(request));
    } catch (RpcException notInStore) {
      TermHistory history = request.history();
      if (history == null || request.from() < metadata.migratedEnd(request.shard())) {
        throw notInStore;
      }
      return maintenance.submit(() -> completedFuture(linksOfLeaver(request, history)));
    }
  }

  /** What was set aside has missed an unknown number of purges, so the asker applies them all. */
  private RangeResponse linksOfLeaver(FetchRange request, TermHistory history) {
    List<StoredChunk> chunks =
        loans
            .apply(request.shard())
            .links(new PositionRange(request.from(), request.to()), history);
    if (chunks.isEmpty()) {
      throw RpcException.declined("this replica lacks those links");
    }
    return new RangeResponse(chunks, metadataCache.metadata().version(), 0);
  }

  CompletableFuture<FetchProducers.Response> producers(FetchProducers request) {
    if (request.digests() == null) {
      return completedFuture(confirmedProducers(request));
    }
    return maintenance.submit(
        () ->
            completedFuture(
                loans
                    .apply(request.shard())
                    .producers(request)
                    .map(FetchProducers.Response::new)
                    .orElseGet(() -> confirmedProducers(request))));
  }

  private FetchProducers.Response confirmedProducers(FetchProducers request) {
    metadataCache.inEpoch(request.shard(), request.epoch());
    return archives.apply(request.shard()).serve(request);
  }
}
