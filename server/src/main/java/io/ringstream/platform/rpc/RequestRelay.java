package io.ringstream.platform.rpc;

import io.ringstream.platform.metrics.Counters;
import io.ringstream.platform.metrics.Metric;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends envelopes through a third node while the direct connection to their destination is broken
 * or saturated, so that nothing above the network has to know of such faults. Only the network's
 * thread touches it.
 *
 * <p>A relay is used only once it is proved to help: the node has answered that way, and then
 * failed to answer directly. So requests to a node that is dead fail as soon as they ever did.
 */
final class RequestRelay {
  private static final Logger LOG = LoggerFactory.getLogger(RequestRelay.class);
  static final long PROBE_EVERY_MILLIS = 1_000;
  private static final long DIRECT_PING_MILLIS = 500;
  private static final long RELAYED_PING_MILLIS = 2_000;

  private final int self;
  private final Set<Integer> members;
  private final BiFunction<Lane, RequestEnvelope, CompletableFuture<EncodedMessage>> post;
  private final LongSupplier clock;
  private final Counters counters;
  private final SaturatedLanes saturated;
  private final Map<Integer, RouteState> routes = new HashMap<>();

  /** Asks for nothing but a reply. */
  record RelayPing() implements RpcRequest<RpcRequest.Done> {}

  /** What is known of the routes to a node, from a lost connection until it answers directly. */
  private static final class RouteState {
    int via = RpcException.NOBODY;
    int failedProbes;
    long nextProbeMillis = Long.MIN_VALUE;
  }

  /**
   * @param members a live view
   * @param post sends an envelope straight to its node
   */
  RequestRelay(
      int self,
      Set<Integer> members,
      BiFunction<Lane, RequestEnvelope, CompletableFuture<EncodedMessage>> post,
      Consumer<Lane> disconnect,
      LongSupplier clock,
      Counters counters) {
    this.self = self;
    this.members = members;
    this.post = post;
    this.saturated = new SaturatedLanes(this::thirds, post, disconnect, clock);
    this.clock = clock;
    this.counters = counters;
    counters.add(Metric.PEER_RELAYED_REQUESTS_TOTAL, 0);
  }

  void lostConnection(int node) {
    routes.putIfAbsent(node, new RouteState());
  }

  CompletableFuture<EncodedMessage> send(RequestEnvelope envelope) {
    RouteState route = routes.get(envelope.to());
    if (route != null && clock.getAsLong() >= route.nextProbeMillis) {
      probe(envelope.to(), route);
    }
    Lane lane = Lane.of(envelope);
    int via = route == null || route.via == RpcException.NOBODY ? saturated.via(lane) : route.via;
    if (via == RpcException.NOBODY) {
      CompletableFuture<EncodedMessage> reply = post(envelope);
      return envelope.name().equals(RequestEnvelope.nameOf(ResumableCalls.ResumableCall.class))
          ? saturated.watch(lane, reply)
          : saturated.watchForSilence(lane, reply);
    }
    counters.add(Metric.PEER_RELAYED_REQUESTS_TOTAL, 1);
    return postVia(via, envelope);
  }

  void tick() {
    saturated.tick();
  }

  private CompletableFuture<EncodedMessage> post(RequestEnvelope envelope) {
    return post.apply(Lane.of(envelope), envelope);
  }

  private List<Integer> thirds(int node) {
    return members.stream().filter(member -> member != self && member != node).sorted().toList();
  }

  private CompletableFuture<EncodedMessage> postVia(int node, RequestEnvelope envelope) {
    return post(envelope.via(node)).thenApply(reply -> reply.decode(EncodedMessage.class));
  }

  /** Tries one third node, the same for as long as it serves, and then the direct connection. */
  private void probe(int node, RouteState route) {
    route.nextProbeMillis = Long.MAX_VALUE;
    List<Integer> thirds = thirds(node);
    if (thirds.isEmpty()) {
      routes.remove(node);
      return;
    }
    int third = thirds.get(Math.floorMod(self + node + route.failedProbes, thirds.size()));
    succeeds(postVia(third, RequestEnvelope.of(node, new RelayPing(), RELAYED_PING_MILLIS)))
        .thenAccept(
            relayWorks ->
                succeeds(post(RequestEnvelope.of(node, new RelayPing(), DIRECT_PING_MILLIS)))
                    .thenAccept(
                        linkWorks ->
                            probed(
                                node, route, relayWorks ? third : RpcException.NOBODY, linkWorks)));
  }

  private void probed(int node, RouteState route, int via, boolean linkWorks) {
    route.nextProbeMillis = clock.getAsLong() + PROBE_EVERY_MILLIS;
    if (linkWorks) {
      routes.remove(node);
      if (route.via != RpcException.NOBODY) {
        LOG.info("Node {} answers directly again", node);
        route.via = RpcException.NOBODY;
      }
    } else if (via == RpcException.NOBODY) {
      route.failedProbes++;
    } else if (via != route.via) {
      LOG.warn(
          "Node {} is out of reach from here, so requests to it go through node {}: check the network between the two",
          node,
          via);
      route.via = via;
    }
  }

  private static CompletableFuture<Boolean> succeeds(CompletableFuture<EncodedMessage> reply) {
    return reply.handle((_, failure) -> failure == null);
  }
}
