package io.ringstream.home;

import io.ringstream.home.HomeMessages.DeliverLetters;
import io.ringstream.home.HomeMessages.Letter;
import io.ringstream.home.HomeMessages.LetterReplies;
import io.ringstream.home.HomeMessages.NameStates;
import io.ringstream.home.HomeMessages.RelayLetters;
import io.ringstream.home.HomeMessages.RoundStep;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.rpc.RpcException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;

/**
 * Carries the requests of a round's windows over the {@link HomeGrid}. For each step of the round,
 * it combines first the letters of a node's windows, and then those of a row's nodes. Letters of
 * different steps never share a request, because the reply to a later step may wait for an earlier.
 */
final class HomeRelay {
  /** A sender may never come, if its window has moved to another replica. */
  private static final long COMMON_WAIT_MILLIS = 150;

  private static final long LATER_WAIT_MILLIS = 10;

  /** Each hop gives up before the one that called it, so that the right node is blamed. */
  private static final long HOP_TIMEOUT_MILLIS = 2_000;

  private final LoopRpc endpoint;
  private final Map<RoundStep, Gathering> gatherings = new HashMap<>();

  /** One instance either sends for a node's windows, or serves its row. */
  HomeRelay(LoopRpc endpoint) {
    this.endpoint = endpoint;
  }

  /** Sends each letter straight to its home, at once. */
  CompletableFuture<LetterReplies> sendDirectly(List<Letter> letters) {
    return scatter(
        letters,
        place -> letters.get(place).home(),
        false,
        (home, one) ->
            endpoint
                .peers()
                .call(home, one.getFirst().request(), WindowFeeder.TIMEOUT_MILLIS)
                .thenApply(states -> LetterReplies.of(List.of(states))));
  }

  /** There must be a letter for every home, though it may be empty. */
  CompletableFuture<LetterReplies> send(
      HomeGrid grid, GridRoute route, RoundStep step, List<Letter> letters) {
    return gather(
        step,
        route.nodeWindows(),
        letters,
        all ->
            scatter(
                all,
                place -> grid.relay(endpoint.self(), all.get(place).home()),
                step.isCommon(),
                (relay, some) ->
                    endpoint
                        .peers()
                        .call(
                            relay,
                            new RelayLetters(step, route.rowNodes(), some),
                            WindowFeeder.TIMEOUT_MILLIS + 2 * HOP_TIMEOUT_MILLIS)));
  }

  CompletableFuture<LetterReplies> relay(RelayLetters request) {
    return gather(
        request.step(),
        request.senders(),
        request.letters(),
        all ->
            scatter(
                all,
                place -> all.get(place).home(),
                false,
                (home, some) ->
                    endpoint
                        .peers()
                        .call(
                            home,
                            new DeliverLetters(some),
                            WindowFeeder.TIMEOUT_MILLIS + HOP_TIMEOUT_MILLIS)));
  }

  private CompletableFuture<LetterReplies> gather(
      RoundStep step,
      int senders,
      List<Letter> letters,
      Function<List<Letter>, CompletableFuture<LetterReplies>> onward) {
    return gatherings.computeIfAbsent(step, _ -> new Gathering(step, senders, onward)).add(letters);
  }

  private CompletableFuture<LetterReplies> scatter(
      List<Letter> letters,
      IntUnaryOperator nodeOfPlace,
      boolean evenIfEmpty,
      BiFunction<Integer, List<Letter>, CompletableFuture<LetterReplies>> call) {
    var placesByNode = new TreeMap<Integer, List<Integer>>();
    for (int place = 0; place < letters.size(); place++) {
      List<Integer> places =
          placesByNode.computeIfAbsent(nodeOfPlace.applyAsInt(place), _ -> new ArrayList<>());
      if (!letters.get(place).hasNothing()) {
        places.add(place);
      }
    }
    placesByNode.values().removeIf(places -> places.isEmpty() && !evenIfEmpty);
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

  /** The letters of one step, while more senders are expected. */
  private final class Gathering {
    private final RoundStep step;
    private final Function<List<Letter>, CompletableFuture<LetterReplies>> onward;
    private List<Letter> letters = new ArrayList<>();
    private CompletableFuture<LetterReplies> replies = new CompletableFuture<>();
    private int missing;
    private boolean isWaiting;

    Gathering(
        RoundStep step,
        int senders,
        Function<List<Letter>, CompletableFuture<LetterReplies>> onward) {
      this.step = step;
      this.missing = senders;
      this.onward = onward;
    }

    CompletableFuture<LetterReplies> add(List<Letter> more) {
      int from = letters.size();
      letters.addAll(more);
      int to = letters.size();
      CompletableFuture<LetterReplies> own = replies.thenApply(all -> all.between(from, to));
      if (--missing == 0) {
        gatherings.remove(step);
        sendOn();
      } else if (!isWaiting) {
        isWaiting = true;
        endpoint
            .loop()
            .after(step.isCommon() ? COMMON_WAIT_MILLIS : LATER_WAIT_MILLIS, this::stopWaiting);
      }
      return own;
    }

    /** It keeps the count for a while, so that the last sender need not wait as well. */
    private void stopWaiting() {
      if (isWaiting) {
        sendOn();
        endpoint.loop().after(HOP_TIMEOUT_MILLIS, () -> gatherings.remove(step, this));
      }
    }

    private void sendOn() {
      onward.apply(letters).thenAccept(replies::complete);
      letters = new ArrayList<>();
      replies = new CompletableFuture<>();
      isWaiting = false;
    }
  }

  /** The first failure ends the wait, since the other replies may be waiting for the lost one. */
  private final class AwaitedReplies {
    final CompletableFuture<LetterReplies> all = new CompletableFuture<>();
    private final List<NameStates> states;
    private int missing;
    private int lastNode = RpcException.NOBODY;
    private long lastMillis = endpoint.loop().nowMillis();
    private long lateMillis;

    AwaitedReplies(int letters, int nodes) {
      this.states = new ArrayList<>(Collections.nCopies(letters, NameStates.NONE));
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
      lateMillis = endpoint.loop().nowMillis() - lastMillis;
      lastMillis += lateMillis;
      // A relay is not to blame for a home that it had to wait for.
      lastNode = reply.lateMillis() > lateMillis / 2 ? reply.lastNode() : node;
      missing--;
      finishIfComplete();
    }

    void finishIfComplete() {
      if (missing == 0) {
        all.complete(new LetterReplies(false, states, lastNode, lateMillis));
      }
    }
  }
}
