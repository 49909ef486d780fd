package io.ringstream.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Refusal;
import io.ringstream.platform.fair.ClientKey;
import io.ringstream.platform.fair.FairQueue;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.compile.PredicateCompiler;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Compiles predicates one at a time, with tokens taking turns. Any thread may call. */
public final class PredicateCompileQueue {
  /** A client gets its reply within 5 s, and a job must not be submitted long after that. */
  static final long MAX_WAIT_MILLIS = 4_000;

  static final String SHARED_TURN = "";

  private final EventLoop loop;
  private final FairQueue<Task> waiting = new FairQueue<>();
  private boolean draining;

  private record Task(ClientKey sender, CompletableFuture<Boolean> turn) implements FairQueue.Item {
    @Override
    public long weight() {
      return 1;
    }
  }

  /** {@code loop} may be blocked: the first predicate takes a second or so. */
  public PredicateCompileQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** For the cluster's own predicates, and others whose number is small. They share one turn. */
  public CompletableFuture<Formula> compile(String predicate, long nowMillis) {
    return compile(predicate, nowMillis, SHARED_TURN);
  }

  /** Fails with a {@link Refusal} if the predicate is invalid, or has waited too long. */
  public CompletableFuture<Formula> compile(String predicate, long nowMillis, String token) {
    return inTurn(
        token, () -> PredicateCompiler.compile(predicate, Instant.ofEpochMilli(nowMillis)));
  }

  <R> CompletableFuture<R> inTurn(String token, Supplier<R> compilation) {
    long deadlineMillis = loop.nowMillis() + MAX_WAIT_MILLIS;
    var task = new Task(new ClientKey(token, ""), new CompletableFuture<>());
    CompletableFuture<R> result =
        task.turn()
            .thenCompose(
                _ ->
                    loop.submitReadOnly(
                        () -> {
                          if (loop.nowMillis() > deadlineMillis) {
                            throw Refusal.unavailable(
                                "This node has too many predicates to check. Send it again.");
                          }
                          return completedFuture(compilation.get());
                        }));
    synchronized (this) {
      waiting.add(task);
      if (!draining) {
        startNext();
      }
    }
    return result;
  }

  /** Only one waits in the loop's own queue, which goes by order of arrival. */
  private synchronized void startNext() {
    draining = !waiting.isEmpty();
    if (draining) {
      waiting.takeNext().turn().complete(true);
      loop.execute(this::startNext);
    }
  }
}
