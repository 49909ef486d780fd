package io.ringstream.query.links;

import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves every request in this process, except those to node 0, which is down. */
final class Loopback implements Rpc {
  private final Map<Class<?>, Function<Object, CompletableFuture<?>>> handlers = new HashMap<>();

  @Override
  public int self() {
    return 1;
  }

  @Override
  @SuppressWarnings("unchecked") // A Request<R> is answered with an R.
  public <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis) {
    return node == 0
        ? CompletableFuture.failedFuture(RpcException.declined("it is down"))
        : (CompletableFuture<R>) handlers.get(request.getClass()).apply(request);
  }

  @Override
  public <R, Q extends RpcRequest<R>> void serve(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    handlers.put(type, request -> handler.apply(type.cast(request)));
  }

  @Override
  public void meet(Collection<NodeAddress> members) {}
}
