package io.ringstream.platform.rpc;

import io.ringstream.platform.config.NodeAddress;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends requests to other nodes, and serves theirs. Any thread may call; futures and handlers run
 * on the network's thread, and must not block it. A request arrives at most once. It may overtake
 * another, or arrive after its caller has given up.
 */
public interface Rpc {
  int self();

  /** Fails with a {@link RpcException}, or with the {@link Refusal} that the handler threw. */
  <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis);

  <R, Q extends RpcRequest<R>> void serve(Class<Q> type, Function<Q, CompletableFuture<R>> handler);

  /** Records the addresses of members. */
  void meet(Collection<NodeAddress> members);
}
