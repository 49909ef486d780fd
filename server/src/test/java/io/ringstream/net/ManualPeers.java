package io.ringstream.net;

import io.ringstream.config.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Node 0's network, in which each request waits until a test replies to it. */
public final class ManualPeers implements Peers {
  private record Call(Request<?> request, CompletableFuture<Object> reply) {}

  private final List<Call> waiting = new ArrayList<>();

  /** The requests of that type that have had no reply, oldest first. */
  public <Q> List<Q> waiting(Class<Q> type) {
    return waiting.stream().map(Call::request).filter(type::isInstance).map(type::cast).toList();
  }

  /** Replies to the oldest such request. There must be one. */
  public <R, Q extends Request<R>> void reply(Class<Q> type, Predicate<Q> which, R reply) {
    Call call =
        waiting.stream()
            .filter(it -> type.isInstance(it.request()) && which.test(type.cast(it.request())))
            .findFirst()
            .orElseThrow(() -> new AssertionError("No such request among " + waiting));
    waiting.remove(call);
    call.reply().complete(reply);
  }

  @Override
  public int self() {
    return 0;
  }

  @Override
  @SuppressWarnings("unchecked") // Only a request's own type of reply is ever given.
  public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMillis) {
    var call = new Call(request, new CompletableFuture<>());
    waiting.add(call);
    return (CompletableFuture<R>) call.reply();
  }

  @Override
  public <R, Q extends Request<R>> void serve(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {}

  @Override
  public void meet(Collection<Member> members) {}
}
