package io.ringstream.platform.raft;

import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One member's network in a test whose members share a process. It registers the member's handlers
 * by node and type of request, and each test's subclass decides which calls reach them.
 */
abstract class InProcessRpc implements Rpc {
  final int self;
  private final Map<List<?>, Function<Object, CompletableFuture<?>>> registry;

  InProcessRpc(int self, Map<List<?>, Function<Object, CompletableFuture<?>>> registry) {
    this.self = self;
    this.registry = registry;
  }

  @Override
  public final int self() {
    return self;
  }

  @Override
  public final <R, Q extends RpcRequest<R>> void serve(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    registry.put(List.of(self, type), request -> handler.apply(type.cast(request)));
  }

  @Override
  public final void meet(Collection<NodeAddress> members) {}
}
