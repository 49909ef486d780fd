package io.ringstream.net;

import io.ringstream.metrics.Counters;
import io.ringstream.metrics.Metric;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends letters through a third node while the link to their own is broken, so that nothing above
 * the network has to know of such faults. Only the network's thread touches it.
 *
 * <p>A detour is taken only once it is proved: the node has answered that way, and then failed to
 * answer directly. So requests to a node that is dead fail as soon as they ever did.
 */
final class Detours {
  private static final Logger LOG = LoggerFactory.getLogger(Detours.class);
  static final long SCOUT_EVERY_MILLIS = 1_000;
  private static final long DIRECT_KNOCK_MILLIS = 500;
  private static final long DETOURED_KNOCK_MILLIS = 2_000;

  private final int self;
  private final Set<Integer> members;
  private final Function<Letter, CompletableFuture<Message>> post;
  private final LongSupplier clock;
  private final Counters counters;
  private final Map<Integer, Doubt> doubts = new HashMap<>();

  /** Asks for nothing but a reply. */
  record Knock() implements Request<Request.Done> {}

  /** What is known of the ways to a node, from a lost connection until it answers directly. */
  private static final class Doubt {
    int via = PeerFailure.NOBODY;
    int failedScouts;
    long nextScoutMillis = Long.MIN_VALUE;
  }

  /**
   * @param members a live view
   * @param post sends a letter straight to its node
   */
  Detours(
      int self,
      Set<Integer> members,
      Function<Letter, CompletableFuture<Message>> post,
      LongSupplier clock,
      Counters counters) {
    this.self = self;
    this.members = members;
    this.post = post;
    this.clock = clock;
    this.counters = counters;
    counters.add(Metric.PEER_DETOURS_TOTAL, 0);
  }

  void lostConnection(int node) {
    doubts.putIfAbsent(node, new Doubt());
  }

  CompletableFuture<Message> send(Letter letter) {
    Doubt doubt = doubts.get(letter.to());
    if (doubt != null && clock.getAsLong() >= doubt.nextScoutMillis) {
      scout(letter.to(), doubt);
    }
    if (doubt == null || doubt.via == PeerFailure.NOBODY) {
      return post.apply(letter);
    }
    counters.add(Metric.PEER_DETOURS_TOTAL, 1);
    return postVia(doubt.via, letter);
  }

  private CompletableFuture<Message> postVia(int node, Letter letter) {
    return post.apply(Letter.of(node, letter, letter.timeoutMillis()))
        .thenApply(reply -> reply.decode(Message.class));
  }

  /** Tries one third node, the same for as long as it serves, and then the link itself. */
  private void scout(int node, Doubt doubt) {
    doubt.nextScoutMillis = Long.MAX_VALUE;
    List<Integer> thirds =
        members.stream().filter(member -> member != self && member != node).sorted().toList();
    if (thirds.isEmpty()) {
      doubts.remove(node);
      return;
    }
    int third = thirds.get(Math.floorMod(self + node + doubt.failedScouts, thirds.size()));
    succeeds(postVia(third, Letter.of(node, new Knock(), DETOURED_KNOCK_MILLIS)))
        .thenAccept(
            detourWorks ->
                succeeds(post.apply(Letter.of(node, new Knock(), DIRECT_KNOCK_MILLIS)))
                    .thenAccept(
                        linkWorks ->
                            scouted(
                                node, doubt, detourWorks ? third : PeerFailure.NOBODY, linkWorks)));
  }

  private void scouted(int node, Doubt doubt, int via, boolean linkWorks) {
    doubt.nextScoutMillis = clock.getAsLong() + SCOUT_EVERY_MILLIS;
    if (linkWorks) {
      doubts.remove(node);
      if (doubt.via != PeerFailure.NOBODY) {
        LOG.info("Node {} answers directly again", node);
        doubt.via = PeerFailure.NOBODY;
      }
    } else if (via == PeerFailure.NOBODY) {
      doubt.failedScouts++;
    } else if (via != doubt.via) {
      LOG.warn(
          "Node {} is out of reach from here, so requests to it go through node {}: check the network between the two",
          node,
          via);
      doubt.via = via;
    }
  }

  private static CompletableFuture<Boolean> succeeds(CompletableFuture<Message> reply) {
    return reply.handle((_, failure) -> failure == null);
  }
}
