package io.ringstream.controller;

import io.ringstream.api.Refusal;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.Author;
import io.ringstream.service.FencingToken;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Keeps a change that was delayed or repeated from undoing a newer one. It remembers the highest
 * {@link FencingToken} that it has seen for each subject, also from a request that changed nothing.
 * A request with a lower one is <i>overtaken</i>: it succeeds only if there is nothing left for it
 * to change. So is one from another term, since the memory is not replicated.
 *
 * <p>The network can deliver a request long after its client hung up, and the hang-up later still.
 * Such a request gets a high number. So it is also overtaken by any that was issued a token between
 * the last sign of life on its connection and now, if the client can have given up by then.
 */
final class ChangeFence {
  static final int MAX_REMEMBERED = 10_000;

  /**
   * Changes by different secrets that are this close count as concurrent. Otherwise a thief who
   * keeps sending requests about a token would overtake every attempt to revoke it.
   */
  static final long CONCURRENT_MILLIS = 1_000;

  /** No client gives up sooner. A repeat on a new connection so gets through any flood. */
  static final long MIN_PATIENCE_MILLIS = 500;

  /** Somebody else steps in only when the request has failed, which takes five seconds. */
  static final long MIN_HANDOVER_MILLIS = 4_500;

  private record Latest(long number, long issuedMillis) {
    Latest max(Latest other) {
      return number >= other.number ? this : other;
    }
  }

  private final ReplicatedLog<?> log;
  private final LongSupplier nowMillis;

  /** By subject, and by subject and secret. The one that was set longest ago comes first. */
  private final SequencedMap<String, Latest> highest = new LinkedHashMap<>();

  private long lastIssued;
  private Latest highestForgotten;

  ChangeFence(ReplicatedLog<?> log, LongSupplier nowMillis) {
    this.log = log;
    this.nowMillis = nowMillis;
    // A node can start a second active controller in one term. Its numbers follow the first one's.
    this.lastIssued = nowMillis.getAsLong() << 20;
    this.highestForgotten = new Latest(lastIssued, nowMillis.getAsLong());
  }

  FencingToken issue(String subject) {
    long term = term().orElseThrow(() -> RpcException.notLeader(RpcException.NOBODY));
    long now = nowMillis.getAsLong();
    return new FencingToken(subject, term, ++lastIssued, now, now);
  }

  /** Runs the decision about a change, unless the change is unauthorized or comes too late. */
  void decide(NextControllerState pendingState, Author author, Runnable decision) {
    AuthorCheck.require(pendingState, author);
    FencingToken fence = author.fence();
    if (fence == null) {
      decision.run();
      return;
    }
    boolean isOfThisTerm = term().equals(Optional.of(fence.term()));
    boolean isOvertaken = !isOfThisTerm || isOvertaken(author, fence);
    if (isOfThisTerm) {
      // One that only looks old may succeed, and its client then counts on it.
      remember(fence.subject(), fence);
      remember(bySecret(author, fence), fence);
    }
    if (isOvertaken) {
      pendingState.refusingChanges(
          Refusal.unavailable(
              "A newer request, or a new active controller, has overtaken this one. Send it again if you still want it."),
          decision);
    } else {
      decision.run();
    }
  }

  private boolean isOvertaken(Author author, FencingToken fence) {
    if (fence.number() <= highestForgotten.number()) {
      return true;
    }
    Latest own = highest(bySecret(author, fence));
    Latest any = highest(fence.subject());
    if (own.issuedMillis() - fence.sentAfterMillis() > MIN_PATIENCE_MILLIS
        || any.issuedMillis() - fence.sentAfterMillis() > MIN_HANDOVER_MILLIS) {
      return true;
    }
    boolean isConcurrent =
        nowMillis.getAsLong() - fence.issuedMillis() < CONCURRENT_MILLIS
            && own.number() < fence.number();
    return any.number() > fence.number() && !isConcurrent;
  }

  private Latest highest(String key) {
    return highest.getOrDefault(key, highestForgotten);
  }

  private void remember(String key, FencingToken fence) {
    highest.putLast(key, highest(key).max(new Latest(fence.number(), fence.issuedMillis())));
    if (highest.size() > MAX_REMEMBERED) {
      highestForgotten = highestForgotten.max(highest.pollFirstEntry().getValue());
    }
  }

  private Optional<Long> term() {
    return log.lastCommitted().map(LogEntryId::term);
  }

  private static String bySecret(Author author, FencingToken fence) {
    return fence.subject() + " " + author.secretSha256();
  }
}
