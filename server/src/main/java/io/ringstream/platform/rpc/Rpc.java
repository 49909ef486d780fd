package io.ringstream.platform.rpc;

import io.ringstream.platform.config.NodeAddress;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * Sends requests to other nodes, and serves theirs. Any thread may call; futures and handlers run
 * on the network's thread, and must not block it. A request arrives at most once. It may overtake
 * another, or arrive after its caller has given up.
 */
public interface Rpc {
  /** The cluster id of a node that has yet to learn one. */
  long NO_CLUSTER = 0;

  int self();

  /** Fails with a {@link RpcException}, or with the {@link Refusal} that the handler threw. */
  <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis);

  <R, Q extends RpcRequest<R>> void serve(Class<Q> type, Function<Q, CompletableFuture<R>> handler);

  /** Records the addresses of members. */
  void meet(Collection<NodeAddress> members);

  /** From now on, neither calls those nodes nor relays through them. */
  default void forget(Collection<Integer> removed) {}

  /** The certificate with which that node answers, if it uses TLS and has been reached. */
  default Optional<String> certificateOf(int node) {
    return Optional.empty();
  }

  /** From now on, a peer with one of those certificates can only learn that it was removed. */
  default void revoke(Collection<String> certificates) {}

  /**
   * From now on, exchanges no request with a node that has another cluster id.
   *
   * @param clusterId changes at most once, from {@link #NO_CLUSTER}
   * @param outnumbered is told of the members with one other id, whenever they are the majority
   */
  default void identify(LongSupplier clusterId, Consumer<List<Integer>> outnumbered) {}

  /** From now on, exchanges no request with a node whose release is too old for that level. */
  default void requireFeatureLevel(int level) {}

  /**
   * Tells the listener each node to which a connection ends, which is the first sign of a crash.
   * Returns how to end that.
   */
  default Runnable whenConnectionBreaks(IntConsumer listener) {
    return () -> {};
  }
}
