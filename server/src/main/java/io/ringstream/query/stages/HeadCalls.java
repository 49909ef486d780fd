package io.ringstream.query.stages;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Calls the main forest's serving head. A call fails as soon as another node has taken over, so
 * that its question is asked again and does not wait for a frozen machine. One loop uses it.
 */
final class HeadCalls {
  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final Map<CompletableFuture<?>, Integer> headsByCall = new LinkedHashMap<>();

  HeadCalls(LoopRpc endpoint, MetadataCache metadataCache) {
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    metadataCache.watch(endpoint.loop(), this::leaveFormerHeads);
  }

  <R> CompletableFuture<R> call(RpcRequest<R> request, long timeoutMillis) {
    int head = metadataCache.metadata().forests().serving().head();
    var reply = new CompletableFuture<R>();
    headsByCall.put(reply, head);
    Futures.relay(
        endpoint
            .call(head, request, timeoutMillis)
            .whenComplete((_, _) -> headsByCall.remove(reply)),
        reply);
    return reply;
  }

  private void leaveFormerHeads(ClusterMetadata metadata) {
    int head = metadata.forests().serving().head();
    List<CompletableFuture<?>> left =
        headsByCall.keySet().stream()
            .filter(call -> headsByCall.getOrDefault(call, head) != head)
            .toList();
    left.forEach(call -> call.completeExceptionally(RpcException.declined("the head has changed")));
  }
}
