package io.ringstream.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Refusal;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.compile.PredicateCompiler;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/**
 * Compiles predicates one at a time, on a loop that does nothing else. Any thread may call.
 *
 * @param loop may be blocked: the first predicate takes a second or so
 */
public record PredicateCompileQueue(EventLoop loop) {
  /** A client gets its reply within 5 s, and a job must not be submitted long after that. */
  static final long MAX_WAIT_MILLIS = 4_000;

  /** Fails with a {@link Refusal} if the predicate is invalid, or has waited too long. */
  public CompletableFuture<Formula> compile(String predicate, long nowMillis) {
    long deadlineMillis = loop.nowMillis() + MAX_WAIT_MILLIS;
    return loop.submitReadOnly(
        () -> {
          if (loop.nowMillis() > deadlineMillis) {
            throw Refusal.unavailable("This node has too many predicates to check. Send it again.");
          }
          return completedFuture(
              PredicateCompiler.compile(predicate, Instant.ofEpochMilli(nowMillis)));
        });
  }
}
