package io.ringstream.platform.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the connections that hold up the ring although a way through a third node is free. While a
 * call of the ring is overdue, one ping queues behind it and another goes round. A node that is
 * busy, paused or dead delays both, and so gets no detour. A line on which even an idle connection
 * is silent is broken, and is left to {@link RequestRelay}. Only the network's thread touches this.
 */
final class SaturatedLanes {
  private static final Logger LOG = LoggerFactory.getLogger(SaturatedLanes.class);

  static final long OVERDUE_MILLIS = 500;
  static final long PING_MILLIS = 1_000;

  /** Only load can show that a connection is wide again, so it is simply tried after this long. */
  static final long DETOUR_MILLIS = 30_000;

  private final IntFunction<List<Integer>> thirds;
  private final BiFunction<Lane, RequestEnvelope, CompletableFuture<EncodedMessage>> post;
  private final Consumer<Lane> disconnect;
  private final LongSupplier clock;
  private final Map<Lane, LaneState> lanes = new HashMap<>();

  private static final class LaneState {
    final Deque<Long> openCallsSinceMillis = new ArrayDeque<>();
    int via = RpcException.NOBODY;
    int probes;
    CompletableFuture<Boolean> search = completedFuture(false);
    long nextProbeMillis = Long.MIN_VALUE;
    long detourEndMillis = Long.MIN_VALUE;
  }

  /**
   * @param thirds the nodes through which a node might be reached
   * @param disconnect breaks a connection, so that {@link ResumableCalls} sends its calls again
   */
  SaturatedLanes(
      IntFunction<List<Integer>> thirds,
      BiFunction<Lane, RequestEnvelope, CompletableFuture<EncodedMessage>> post,
      Consumer<Lane> disconnect,
      LongSupplier clock) {
    this.thirds = thirds;
    this.post = post;
    this.disconnect = disconnect;
    this.clock = clock;
  }

  /** The node that carries this lane's requests for now, or {@link RpcException#NOBODY}. */
  int via(Lane lane) {
    LaneState state = lanes.get(lane);
    return state == null ? RpcException.NOBODY : state.via;
  }

  /** If the call's connection falls silent and a detour is found, it counts as merely broken. */
  <R> CompletableFuture<R> watch(Lane lane, CompletableFuture<R> call) {
    LaneState state = stateOf(lane);
    Long sinceMillis = clock.getAsLong();
    state.openCallsSinceMillis.add(sinceMillis);
    call.whenComplete((_, _) -> state.openCallsSinceMillis.remove(sinceMillis));
    return call.exceptionallyCompose(
        failure ->
            OutboundConnection.SILENT.equals(RpcException.cause(failure))
                ? findDetour(lane, state)
                    .thenCompose(found -> failedFuture(found ? OutboundConnection.BROKEN : failure))
                : failedFuture(failure));
  }

  /** For any other call, which fails at once. Its caller's next try may then find a detour. */
  <R> CompletableFuture<R> watchForSilence(Lane lane, CompletableFuture<R> call) {
    call.whenComplete(
        (_, failure) -> {
          if (OutboundConnection.SILENT.equals(failure)) {
            findDetour(lane, stateOf(lane));
          }
        });
    return call;
  }

  private LaneState stateOf(Lane lane) {
    return lanes.computeIfAbsent(lane, _ -> new LaneState());
  }

  void tick() {
    Map.copyOf(lanes).forEach(this::check);
  }

  private void check(Lane lane, LaneState state) {
    long now = clock.getAsLong();
    if (now < state.nextProbeMillis) {
      return;
    }
    if (now >= state.detourEndMillis) {
      state.via = RpcException.NOBODY;
      Long oldest = state.openCallsSinceMillis.peek();
      if (oldest != null && now - oldest >= OVERDUE_MILLIS) {
        state.nextProbeMillis = Long.MAX_VALUE;
        compareRoutes(lane, state, answers(lane, ping(lane)))
            .thenRun(() -> state.nextProbeMillis = now + OVERDUE_MILLIS);
      }
    } else if (state.via != RpcException.NOBODY) {
      checkDetour(lane, state);
    }
  }

  /** All calls of a connection that fell silent share one search. */
  private CompletableFuture<Boolean> findDetour(Lane lane, LaneState state) {
    if (state.search.isDone()) {
      state.search =
          quickThird(lane, state, () -> true)
              .thenApply(
                  third -> {
                    if (third != RpcException.NOBODY) {
                      beginDetour(lane, state, third);
                    }
                    return state.via != RpcException.NOBODY;
                  });
    }
    return state.search;
  }

  private CompletableFuture<Void> compareRoutes(
      Lane lane, LaneState state, CompletableFuture<Boolean> direct) {
    long lateMillis = clock.getAsLong() + PING_MILLIS / 2;
    return direct.thenAcceptBoth(
        quickThird(lane, state, () -> !direct.isDone()),
        (directWorks, third) -> {
          if (third != RpcException.NOBODY && !directWorks && clock.getAsLong() >= lateMillis) {
            beginDetour(lane, state, third);
            disconnect.accept(lane);
          }
        });
  }

  /** A node through which a ping returns quickly, provided that the direct line is not broken. */
  private CompletableFuture<Integer> quickThird(
      Lane lane, LaneState state, BooleanSupplier isWanted) {
    List<Integer> candidates = thirds.apply(lane.node());
    if (candidates.isEmpty()) {
      return completedFuture(RpcException.NOBODY);
    }
    int third = candidates.get(Math.floorMod(lane.node() + state.probes++, candidates.size()));
    long soonMillis = clock.getAsLong() + PING_MILLIS / 2;
    return answersVia(third, lane)
        .thenCompose(
            does ->
                does && clock.getAsLong() < soonMillis && isWanted.getAsBoolean()
                    ? answers(new Lane(lane.node(), Lane.Kind.IDLE), ping(lane))
                    : completedFuture(false))
        .thenApply(works -> works ? third : RpcException.NOBODY);
  }

  private void beginDetour(Lane lane, LaneState state, int third) {
    LOG.warn(
        "A connection to node {} is saturated, so its requests go through node {} for {} s: check the bandwidth between this node and node {}",
        lane.node(),
        third,
        DETOUR_MILLIS / 1_000,
        lane.node());
    state.via = third;
    state.detourEndMillis = clock.getAsLong() + DETOUR_MILLIS;
  }

  /** The ping avoids the large messages, since a detour that is merely busy must stay. */
  private void checkDetour(Lane lane, LaneState state) {
    state.nextProbeMillis = Long.MAX_VALUE;
    int third = state.via;
    answersVia(third, new Lane(lane.node(), Lane.Kind.SMALL))
        .thenAccept(
            works -> {
              state.nextProbeMillis = clock.getAsLong() + OVERDUE_MILLIS;
              if (!works) {
                endDetour(state, third);
              }
            });
  }

  /**
   * A detour is replaced early only if its third node is gone. Otherwise no connection would last
   * on a slow network.
   */
  private void endDetour(LaneState state, int third) {
    state.via = RpcException.NOBODY;
    var idle = new Lane(third, Lane.Kind.IDLE);
    answers(idle, ping(idle))
        .thenAccept(
            lives -> {
              if (!lives && state.via == RpcException.NOBODY) {
                state.detourEndMillis = Long.MIN_VALUE;
              }
            });
  }

  private CompletableFuture<Boolean> answersVia(int third, Lane lane) {
    RequestEnvelope relayed = ping(lane).via(third);
    return answers(Lane.of(relayed), relayed);
  }

  private CompletableFuture<Boolean> answers(Lane lane, RequestEnvelope ping) {
    return post.apply(lane, ping).handle((_, failure) -> failure == null);
  }

  private static RequestEnvelope ping(Lane lane) {
    var ping = RequestEnvelope.of(lane.node(), new RequestRelay.RelayPing(), PING_MILLIS);
    return new RequestEnvelope(
        ping.to(), ping.name(), lane.kind() == Lane.Kind.BULK, PING_MILLIS, ping.body());
  }
}
