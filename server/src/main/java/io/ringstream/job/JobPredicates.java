package io.ringstream.job;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.RetentionRule;
import io.ringstream.metadata.StoredHold;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.predicate.eval.TagEffect;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compiles the predicates of jobs and holds as of a given time. Any thread may call. */
final class JobPredicates {
  private final PredicateCompileQueue predicates;
  private final ClusterClock calendar;

  JobPredicates(EventLoop compiler, ClusterClock calendar) {
    this.predicates = new PredicateCompileQueue(compiler);
    this.calendar = calendar;
  }

  /** Compiles as of a time just read, on which a majority must agree if the predicate uses it. */
  CompletableFuture<Formula> compileNow(String predicate, long nowMillis) {
    return compileNow(predicate, nowMillis, PredicateCompileQueue.SHARED_TURN);
  }

  CompletableFuture<Formula> compileNow(String predicate, long nowMillis, String token) {
    return predicates
        .compile(predicate, nowMillis, token)
        .thenApply(
            formula -> {
              calendar.requireAgreedFor(predicate, nowMillis);
              return formula;
            });
  }

  CompletableFuture<Formula> compile(String predicate, long nowMillis) {
    return predicates.compile(predicate, nowMillis);
  }

  /**
   * What the holds and {@code spared} keep from a cut that is submitted at that time, if anything.
   */
  CompletableFuture<Optional<Formula>> compileHolds(
      Map<String, StoredHold> holds, @Nullable String spared, long nowMillis) {
    CompletableFuture<List<Formula>> all =
        completedFuture(
            holds.values().stream().flatMap(hold -> Stream.ofNullable(hold.alsoKeeps())).toList());
    Collection<String> predicates = StoredHold.predicates(holds).values();
    for (String keep : Stream.concat(predicates.stream(), Stream.ofNullable(spared)).toList()) {
      all =
          all.thenCompose(
              earlier ->
                  compileHold(keep, nowMillis)
                      .thenApply(
                          next -> Stream.concat(earlier.stream(), Stream.of(next)).toList()));
    }
    return all.thenApply(
        each -> each.isEmpty() ? Optional.empty() : Optional.of(new Formula.Or(each)));
  }

  /** Completes with the first of the rules under which that tagging could have a link deleted. */
  CompletableFuture<Optional<RetentionRule>> firstDeleting(
      List<RetentionRule> rules, JobSpec tagging) {
    CompletableFuture<Optional<RetentionRule>> first = completedFuture(Optional.empty());
    for (RetentionRule rule : rules) {
      first =
          first.thenCompose(
              found ->
                  found.isPresent()
                      ? completedFuture(found)
                      : predicates.inTurn(
                          tagging.by(),
                          () -> Optional.of(rule).filter(_ -> mayDelete(rule, tagging))));
    }
    return first;
  }

  private static boolean mayDelete(RetentionRule rule, JobSpec tagging) {
    try {
      Formula outline =
          PredicateCompiler.outline(rule.predicate(), Instant.ofEpochMilli(tagging.atMillis()));
      TagEffect effect = TagEffect.of(outline, Objects.requireNonNull(tagging.tag()));
      return rule.drops() ? effect.mayAdd() : effect.mayRemove();
    } catch (Refusal _) {
      // It may compile at another time, and nobody knows to what.
      return true;
    }
  }

  /** A hold that compiled when it was set may fail at another time. It then keeps every link. */
  private CompletableFuture<Formula> compileHold(String keep, long nowMillis) {
    return compileNow(keep, nowMillis)
        .exceptionallyCompose(
            failure ->
                RpcException.cause(failure) instanceof Refusal refusal
                        && refusal.code() == Code.INVALID_PREDICATE
                    ? completedFuture(new Formula.Constant(true))
                    : failedFuture(failure));
  }
}
