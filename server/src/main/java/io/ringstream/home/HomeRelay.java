package io.ringstream.home;

import io.ringstream.home.HomeMessages.CarryLetters;
import io.ringstream.home.HomeMessages.DeliverLetters;
import io.ringstream.home.HomeMessages.Leg;
import io.ringstream.home.HomeMessages.Letter;
import io.ringstream.home.HomeMessages.LetterReplies;
import io.ringstream.home.HomeMessages.NameStates;
import io.ringstream.home.HomeMessages.RelayLetters;
import io.ringstream.home.HomeMessages.RoundStep;
import io.ringstream.home.HomeMessages.Stop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;

/**
 * Carries the requests of a round's windows to the homes, over the {@link HomeGrid} or through
 * {@linkplain RoundPlan.Hubs hubs}. At each {@link Stop} it gathers the letters of one step, and
 * sends one request to each of the next stops.
 */
final class HomeRelay {
  /** Each hop gives up before the one that called it, so that the right node is blamed. */
  private static final long HOP_TIMEOUT_MILLIS = 2_000;

  private final LoopRpc endpoint;
  private final Gatherings passing;

  HomeRelay(LoopRpc endpoint) {
    this.endpoint = endpoint;
    this.passing = new Gatherings(endpoint.loop());
  }

  /** Sends each letter straight to its home, at once. */
  CompletableFuture<LetterReplies> sendDirectly(List<Letter> letters) {
    return scatter(
        letters,
        IntUnaryOperator.identity(),
        Reach.NEEDED_NODES,
        (home, one) ->
            endpoint
                .peers()
                .call(home, one.getFirst().request(), WindowFeeder.TIMEOUT_MILLIS)
                .thenApply(states -> LetterReplies.of(List.of(states))));
  }

  /** Sends the letters of one window. There must be one for every home, though it may be empty. */
  CompletableFuture<LetterReplies> send(
      HomeGrid grid, GridRoute route, RoundStep step, List<Letter> letters) {
    RoundPlan plan = route.plan();
    RoundPlan.Hubs hubs = plan == null ? null : plan.hubs();
    int self = endpoint.self();
    return passing.add(
        new Leg(step, plan, self, Straggler.NONE, Stop.FEEDER, 1, route.nodeWindows()),
        letters,
        (windows, awaited, all) ->
            sendTo(
                plan == null
                    ? new Leg(step, null, self, awaited, Stop.RELAY, 1, route.rowNodes())
                    : new Leg(step, plan, self, awaited, Stop.RELAY, windows, plan.rowWindows()),
                all,
                home -> hubs == null ? grid.relay(self, home) : hubs.sending()));
  }

  CompletableFuture<LetterReplies> relay(RelayLetters request) {
    return relay(
        new Leg(
            request.step(),
            null,
            RpcException.NOBODY,
            Straggler.NONE,
            Stop.RELAY,
            1,
            request.senders()),
        request.letters());
  }

  /** Passes on letters that have reached a relay or a hub. */
  CompletableFuture<LetterReplies> relay(Leg leg, List<Letter> letters) {
    RoundPlan plan = leg.plan();
    RoundPlan.Hubs hubs = plan == null || leg.to() == Stop.RECEIVING_HUB ? null : plan.hubs();
    return passing.add(
        leg,
        letters,
        (count, awaited, all) ->
            sendTo(
                new Leg(
                    leg.step(),
                    plan,
                    endpoint.self(),
                    awaited,
                    hubs == null ? Stop.HOME : Stop.RECEIVING_HUB,
                    count,
                    plan == null ? count : plan.windows()),
                all,
                hubs == null ? IntUnaryOperator.identity() : hubs::receivingFor));
  }

  private CompletableFuture<LetterReplies> sendTo(
      Leg leg, List<Letter> letters, IntUnaryOperator nodeForHome) {
    return scatter(letters, nodeForHome, Reach.of(leg), (node, some) -> call(node, leg, some));
  }

  private CompletableFuture<LetterReplies> call(int node, Leg leg, List<Letter> letters) {
    long timeoutMillis = WindowFeeder.TIMEOUT_MILLIS + HOP_TIMEOUT_MILLIS * leg.to().hopsLeft;
    if (leg.plan() != null) {
      return endpoint
          .peers()
          .call(node, new CarryLetters(leg, LetterCodec.encode(letters)), timeoutMillis)
          .thenApply(reply -> LetterCodec.decodeReplies(reply.replies()));
    }
    return endpoint
        .peers()
        .call(
            node,
            leg.to() == Stop.HOME
                ? new DeliverLetters(letters)
                : new RelayLetters(leg.step(), leg.expected(), letters),
            timeoutMillis);
  }

  private CompletableFuture<LetterReplies> scatter(
      List<Letter> letters,
      IntUnaryOperator nodeForHome,
      Reach reach,
      BiFunction<Integer, List<Letter>, CompletableFuture<LetterReplies>> call) {
    var placesByNode = new TreeMap<Integer, List<Integer>>();
    for (int place = 0; place < letters.size(); place++) {
      Letter letter = letters.get(place);
      List<Integer> places =
          placesByNode.computeIfAbsent(
              nodeForHome.applyAsInt(letter.home()), _ -> new ArrayList<>());
      if (reach == Reach.ALL_HOMES || !letter.hasNothing()) {
        places.add(place);
      }
    }
    placesByNode.values().removeIf(places -> places.isEmpty() && reach == Reach.NEEDED_NODES);
    var replies = new AwaitedReplies(letters.size(), placesByNode.size());
    placesByNode.forEach(
        (node, places) ->
            endpoint
                .loop()
                .when(
                    call.apply(node, places.stream().map(letters::get).toList()),
                    reply -> replies.accept(node, places, reply),
                    _ -> replies.accept(node, places, LetterReplies.failedAt(node))));
    replies.finishIfComplete();
    return replies.all;
  }

  /** Who must hear of a step, even if no letter has anything for it. */
  private enum Reach {
    NEEDED_NODES,
    /** The next stops count their senders. */
    NEXT_STOPS,
    /** Empty letters travel too, since a later stop learns its next ones only from them. */
    ALL_HOMES;

    /** A home counts windows to learn that it has all of a round's claims, or all its growths. */
    static Reach of(Leg leg) {
      if (!leg.step().isCommon()) {
        return NEEDED_NODES;
      }
      if (leg.plan() == null) {
        return leg.to() == Stop.HOME ? NEEDED_NODES : NEXT_STOPS;
      }
      boolean homeCounts =
          (leg.step().number() == 0 && leg.plan().countsClaims()) || leg.bringsGrowths();
      return leg.to() != Stop.HOME || homeCounts ? ALL_HOMES : NEEDED_NODES;
    }
  }

  /** The first failure ends the wait, since the other replies may be waiting for the lost one. */
  private final class AwaitedReplies {
    final CompletableFuture<LetterReplies> all = new CompletableFuture<>();
    private final List<NameStates> states;
    private final int nodes;
    private int missing;
    private long lastMillis = endpoint.loop().nowMillis();
    private Straggler last = Straggler.NONE;
    private Straggler lastSender = Straggler.NONE;

    AwaitedReplies(int letters, int nodes) {
      this.states = new ArrayList<>(Collections.nCopies(letters, NameStates.NONE));
      this.nodes = nodes;
      this.missing = nodes;
    }

    void accept(int node, List<Integer> places, LetterReplies reply) {
      if (reply.failed()) {
        all.complete(reply);
        return;
      }
      for (int i = 0; i < places.size(); i++) {
        states.set(places.get(i), reply.states().get(i));
      }
      long lateMillis = endpoint.loop().nowMillis() - lastMillis;
      lastMillis += lateMillis;
      var awaited = new Straggler(reply.lastNode(), reply.lateMillis());
      // The only relay of a sender comes after no other.
      last =
          nodes == 1 && awaited.node() != RpcException.NOBODY
              ? awaited
              : new Straggler(node, lateMillis).behind(awaited);
      lastSender = lastSender.orLater(reply.sender());
      missing--;
      finishIfComplete();
    }

    void finishIfComplete() {
      if (missing == 0) {
        all.complete(
            new LetterReplies(false, states, last.node(), last.lateMillis(), null)
                .afterSender(lastSender));
      }
    }
  }
}
