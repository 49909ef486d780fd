package io.ringstream.node.health;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.controller.protocol.CheckNodes;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a machine that is frozen or cut off look like a process that has ended, which every caller
 * leaves at once: the calls that wait for it fail, and new ones are declined until it answers
 * again. It is a circuit breaker round the node's {@link Rpc}.
 *
 * <p>That takes two witnesses. The active controller names a node that it cannot hear, and this
 * node's own try then gets no reply either. Both ask the network's thread, so a node that is only
 * busy answers them. A healthy cluster sends nothing for this.
 */
public final class SilentPeers implements Rpc {
  private static final Logger LOG = LoggerFactory.getLogger(SilentPeers.class);

  /** The wait is counted in steps, so that this node's own pause is not held against the other. */
  private static final int STEPS = 4;

  private static final long STEP_MILLIS = 100;

  private final Rpc network;
  private final EventLoop loop;
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();

  public SilentPeers(Rpc network, EventLoop loop) {
    this.network = network;
    this.loop = loop;
    network.serve(
        CheckNodes.class,
        check -> {
          check.nodes().stream()
              .filter(node -> node != self())
              .forEach(node -> loop.execute(peer(node)::check));
          return completedFuture(RpcRequest.Done.DONE);
        });
  }

  /** A request that may not be relayed is a probe of the line, and must find out for itself. */
  @Override
  public <R> CompletableFuture<R> call(int node, RpcRequest<R> request, long timeoutMillis) {
    return node == self() || !request.mayRelay()
        ? network.call(node, request, timeoutMillis)
        : peer(node).call(request, timeoutMillis);
  }

  private Peer peer(int node) {
    return peers.computeIfAbsent(node, Peer::new);
  }

  /** The calls to one node. Any thread makes them, and only the loop tries the node. */
  private final class Peer {
    private final int node;
    private final Map<Object, CompletableFuture<?>> waiting = new LinkedHashMap<>();
    private boolean isSilent;
    private boolean isBeingChecked;

    Peer(int node) {
      this.node = node;
    }

    <R> CompletableFuture<R> call(RpcRequest<R> request, long timeoutMillis) {
      var reply = new CompletableFuture<R>();
      var key = new Object();
      if (!admit(key, reply)) {
        return failedFuture(RpcException.declined("node " + node + " is silent"));
      }
      reply.whenComplete((_, _) -> remove(key));
      Futures.relay(network.call(node, request, timeoutMillis), reply);
      return reply;
    }

    void check() {
      if (!isBeingChecked) {
        isBeingChecked = true;
        ask();
      }
    }

    private void ask() {
      CompletableFuture<RpcRequest.Done> reply =
          network.call(node, CheckNodes.NONE, NodeLiveness.SILENCE_MILLIS);
      loop.when(reply, _ -> endCheck(), _ -> {});
      await(reply, STEPS);
    }

    /** A try that fails quickly needs no breaker, since other calls fail as quickly. */
    private void await(CompletableFuture<?> reply, int steps) {
      if (reply.isCompletedExceptionally()) {
        endCheck();
      } else if (!reply.isDone() && steps > 0) {
        loop.after(STEP_MILLIS, () -> await(reply, steps - 1));
      } else if (!reply.isDone()) {
        RpcException silence = RpcException.unknown("node " + node + " has fallen silent");
        setSilent(true).forEach(call -> call.completeExceptionally(silence));
        loop.when(reply, _ -> {}, _ -> ask());
      }
    }

    private void endCheck() {
      isBeingChecked = false;
      setSilent(false);
    }

    /** Returns the calls that wait. */
    private synchronized List<CompletableFuture<?>> setSilent(boolean silent) {
      if (silent && !isSilent) {
        LOG.info("Node {} is silent, so no request waits for it until it answers again", node);
      }
      isSilent = silent;
      return List.copyOf(waiting.values());
    }

    private synchronized boolean admit(Object key, CompletableFuture<?> reply) {
      return !isSilent && waiting.put(key, reply) == null;
    }

    private synchronized void remove(Object key) {
      waiting.remove(key);
    }
  }

  @Override
  public int self() {
    return network.self();
  }

  @Override
  public <R, Q extends RpcRequest<R>> void serve(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    network.serve(type, handler);
  }

  @Override
  public void meet(Collection<NodeAddress> members) {
    network.meet(members);
  }

  @Override
  public void forget(Collection<Integer> removed) {
    network.forget(removed);
  }

  @Override
  public Optional<String> certificateOf(int node) {
    return network.certificateOf(node);
  }

  @Override
  public void revoke(Collection<String> certificates) {
    network.revoke(certificates);
  }

  @Override
  public void identify(LongSupplier clusterId, Consumer<List<Integer>> outnumbered) {
    network.identify(clusterId, outnumbered);
  }

  @Override
  public void requireFeatureLevel(int level) {
    network.requireFeatureLevel(level);
  }

  @Override
  public Runnable whenConnectionBreaks(IntConsumer listener) {
    return network.whenConnectionBreaks(listener);
  }
}
