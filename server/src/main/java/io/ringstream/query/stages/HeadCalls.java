package io.ringstream.query.stages;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Calls the main forest's serving head. A call fails as soon as another node has taken over, so
 * that its question is asked again and does not wait for a frozen machine. One loop uses it.
 */
final class HeadCalls {
  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final Set<Call> waiting = new LinkedHashSet<>();

  private record Call(int head, CompletableFuture<?> reply) {}

  HeadCalls(LoopRpc endpoint, MetadataCache metadataCache) {
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    metadataCache.watch(endpoint.loop(), this::leaveFormerHeads);
  }

  <R> CompletableFuture<R> call(RpcRequest<R> request, long timeoutMillis) {
    int head = metadataCache.metadata().forests().serving().head();
    var reply = new CompletableFuture<R>();
    var call = new Call(head, reply);
    waiting.add(call);
    Futures.relay(
        endpoint.call(head, request, timeoutMillis).whenComplete((_, _) -> waiting.remove(call)),
        reply);
    return reply;
  }

  private void leaveFormerHeads(ClusterMetadata metadata) {
    int head = metadata.forests().serving().head();
    for (Call call : waiting.stream().filter(it -> it.head() != head).toList()) {
      call.reply().completeExceptionally(RpcException.declined("the head has changed"));
    }
  }
}
