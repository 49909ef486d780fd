package io.ringstream.platform.loop;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** RPC bound to one event loop: its handlers, and the futures of its calls, run on that loop. */
public record LoopRpc(Rpc peers, EventLoop loop) {
  public int self() {
    return peers.self();
  }

  public <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis) {
    var reply = new CompletableFuture<R>();
    loop.when(
        peers.call(node, request, timeoutMillis), reply::complete, reply::completeExceptionally);
    return reply;
  }

  /** Asks each of {@code nodes} in turn, until one answers. */
  public <R> CompletableFuture<R> callAny(
      List<Integer> nodes, RpcRequest<R> request, long timeoutMillis) {
    CompletableFuture<R> reply = call(nodes.getFirst(), request, timeoutMillis);
    return nodes.size() == 1
        ? reply
        : reply.exceptionallyCompose(
            _ -> callAny(nodes.subList(1, nodes.size()), request, timeoutMillis));
  }

  public <R, Q extends RpcRequest<R>> void serve(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    peers.serve(type, request -> loop.submit(() -> handler.apply(request)));
  }

  /** For a handler that changes no state: see {@link EventLoop#submitReadOnly}. */
  public <R, Q extends RpcRequest<R>> void serveReadOnly(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    peers.serve(type, request -> loop.submitReadOnly(() -> handler.apply(request)));
  }

  public <R, Q extends RpcRequest<R>> void answerReadOnly(Class<Q> type, Function<Q, R> handler) {
    serveReadOnly(type, request -> completedFuture(handler.apply(request)));
  }

  /** Serves requests whose reply is ready at once. */
  public <R, Q extends RpcRequest<R>> void answer(Class<Q> type, Function<Q, R> handler) {
    serve(type, request -> completedFuture(handler.apply(request)));
  }
}
