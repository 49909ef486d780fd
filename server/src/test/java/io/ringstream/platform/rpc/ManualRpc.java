package io.ringstream.platform.rpc;

import static java.util.Objects.requireNonNull;

import io.ringstream.platform.config.NodeAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/** Node 0's network, in which each request waits until a test replies to it. */
public final class ManualRpc implements Rpc {
  private record Call(RpcRequest<?> request, long timeoutMillis, CompletableFuture<Object> reply) {}

  private final Map<Integer, NodeAddress> addresses = new HashMap<>();
  private final List<IntConsumer> breakListeners = new ArrayList<>();
  private final List<Call> waiting = new ArrayList<>();
  private final Map<Class<?>, Function<Object, CompletableFuture<?>>> handlers = new HashMap<>();

  /** The requests of that type that have had no reply, oldest first. */
  public <Q> List<Q> waiting(Class<Q> type) {
    return waiting.stream().map(Call::request).filter(type::isInstance).map(type::cast).toList();
  }

  /** Replies to the oldest such request. There must be one. */
  public <R, Q extends RpcRequest<R>> void reply(Class<Q> type, Predicate<Q> which, R reply) {
    Call call = oldest(type, which);
    waiting.remove(call);
    call.reply().complete(reply);
  }

  public void fail(Class<?> type, RuntimeException failure) {
    Call call = oldest(type, _ -> true);
    waiting.remove(call);
    call.reply().completeExceptionally(failure);
  }

  public long timeoutMillis(Class<?> type) {
    return oldest(type, _ -> true).timeoutMillis();
  }

  /** A request to node 0, which must serve its type. */
  @SuppressWarnings("unchecked") // A Request<R> is answered with an R.
  public <R> CompletableFuture<R> ask(RpcRequest<R> request) {
    return (CompletableFuture<R>) requireNonNull(handlers.get(request.getClass())).apply(request);
  }

  @Override
  public int self() {
    return 0;
  }

  @Override
  @SuppressWarnings("unchecked") // Only a request's own type of reply is ever given.
  public <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis) {
    var call = new Call(request, timeoutMillis, new CompletableFuture<>());
    waiting.add(call);
    return (CompletableFuture<R>) call.reply();
  }

  @Override
  public <R, Q extends RpcRequest<R>> void serve(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    handlers.put(type, request -> handler.apply(type.cast(request)));
  }

  @Override
  public void meet(Collection<NodeAddress> members) {
    members.forEach(member -> addresses.put(member.id(), member));
  }

  @Override
  public Runnable whenConnectionBreaks(IntConsumer listener) {
    breakListeners.add(listener);
    return () -> breakListeners.remove(listener);
  }

  public void breakConnectionTo(int node) {
    breakListeners.forEach(listener -> listener.accept(node));
  }

  public NodeAddress addressOf(int node) {
    return addresses.get(node);
  }

  private <Q> Call oldest(Class<Q> type, Predicate<Q> which) {
    return waiting.stream()
        .filter(it -> type.isInstance(it.request()) && which.test(type.cast(it.request())))
        .findFirst()
        .orElseThrow(() -> new AssertionError("No such request among " + waiting));
  }
}
