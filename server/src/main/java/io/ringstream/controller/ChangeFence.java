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
 */
final class ChangeFence {
  static final int MAX_REMEMBERED = 10_000;

  /**
   * Changes by different secrets that are this close count as concurrent. Otherwise a thief who
   * keeps sending requests about a token would overtake every attempt to revoke it.
   */
  static final long CONCURRENT_MILLIS = 1_000;

  private final ReplicatedLog<?> log;
  private final LongSupplier nowMillis;

  /** By subject, and by subject and secret. The one that was set longest ago comes first. */
  private final SequencedMap<String, Long> highest = new LinkedHashMap<>();

  private long lastIssued;
  private long highestForgotten;

  ChangeFence(ReplicatedLog<?> log, LongSupplier nowMillis) {
    this.log = log;
    this.nowMillis = nowMillis;
    // A node can start a second active controller in one term. Its numbers follow the first one's.
    this.lastIssued = nowMillis.getAsLong() << 20;
    this.highestForgotten = lastIssued;
  }

  FencingToken issue(String subject) {
    long term = term().orElseThrow(() -> RpcException.notLeader(RpcException.NOBODY));
    return new FencingToken(subject, term, ++lastIssued, nowMillis.getAsLong());
  }

  /** Runs the decision about a change, unless the change is unauthorized or comes too late. */
  void decide(NextControllerState pendingState, Author author, Runnable decision) {
    AuthorCheck.require(pendingState, author);
    FencingToken fence = author.fence();
    if (fence == null) {
      decision.run();
    } else if (isOvertaken(author, fence)) {
      pendingState.refusingChanges(
          Refusal.unavailable(
              "A newer request, or a new active controller, has overtaken this one. Send it again if you still want it."),
          decision);
    } else {
      remember(fence.subject(), fence.number());
      remember(bySecret(author, fence), fence.number());
      decision.run();
    }
  }

  private boolean isOvertaken(Author author, FencingToken fence) {
    if (!term().equals(Optional.of(fence.term())) || fence.number() <= highestForgotten) {
      return true;
    }
    boolean isConcurrent =
        nowMillis.getAsLong() - fence.issuedMillis() < CONCURRENT_MILLIS
            && highest(bySecret(author, fence)) < fence.number();
    return highest(fence.subject()) > fence.number() && !isConcurrent;
  }

  private long highest(String key) {
    return highest.getOrDefault(key, highestForgotten);
  }

  private void remember(String key, long number) {
    highest.putLast(key, Math.max(highest(key), number));
    if (highest.size() > MAX_REMEMBERED) {
      highestForgotten = Math.max(highestForgotten, highest.pollFirstEntry().getValue());
    }
  }

  private Optional<Long> term() {
    return log.lastCommitted().map(LogEntryId::term);
  }

  private static String bySecret(Author author, FencingToken fence) {
    return fence.subject() + " " + author.secretSha256();
  }
}
