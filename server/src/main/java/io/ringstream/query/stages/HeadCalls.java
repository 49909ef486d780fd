package io.ringstream.query.stages;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.ring.protocol.RingMessages;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Calls a head, or a node on the way to one. A call fails as soon as that node has lost its role,
 * so that its question is asked again and does not wait for a frozen machine. One loop uses it.
 */
final class HeadCalls {
  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final Set<Call> waiting = new LinkedHashSet<>();

  private record Call(BooleanSupplier hasRole, CompletableFuture<?> reply) {}

  HeadCalls(LoopRpc endpoint, MetadataCache metadataCache) {
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    metadataCache.watch(endpoint.loop(), _ -> leaveFormerRoles());
  }

  /** Empty if that generation of a view is gone, or this node has yet to hear of it. */
  Optional<Integer> headOf(long forest) {
    ClusterMetadata metadata = metadataCache.metadata();
    return forest == RingMessages.MAIN_FOREST
        ? Optional.of(metadata.forests().serving().head())
        : metadata.forests().generation(forest).map(ForestGeneration::head);
  }

  <R> CompletableFuture<R> callHead(long forest, RpcRequest<R> request, long timeoutMillis) {
    Optional<Integer> head = headOf(forest);
    return head.isEmpty()
        ? failedFuture(hasChanged())
        : call(head.get(), () -> headOf(forest).equals(head), request, timeoutMillis);
  }

  /** {@code hasRole} is asked at each change of the metadata. */
  <R> CompletableFuture<R> call(
      int node, BooleanSupplier hasRole, RpcRequest<R> request, long timeoutMillis) {
    var reply = new CompletableFuture<R>();
    var call = new Call(hasRole, reply);
    waiting.add(call);
    reply.whenComplete((_, _) -> waiting.remove(call));
    Futures.relay(endpoint.call(node, request, timeoutMillis), reply);
    return reply;
  }

  private void leaveFormerRoles() {
    for (Call call : waiting.stream().filter(it -> !it.hasRole().getAsBoolean()).toList()) {
      call.reply().completeExceptionally(hasChanged());
    }
  }

  private static RpcException hasChanged() {
    return RpcException.declined("the way to the head has changed");
  }
}
