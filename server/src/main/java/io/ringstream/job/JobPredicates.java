package io.ringstream.job;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.PredicateText;
import io.ringstream.api.Refusal;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.job.TimeOnlyHolds;
import io.ringstream.metadata.ClockJumps.EarlierNow;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.RetentionRule;
import io.ringstream.metadata.StoredHold;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.predicate.Formula;
import io.ringstream.predicate.compile.PredicateCompiler;
import io.ringstream.predicate.eval.TagEffect;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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
   * What the protections and {@code spared} keep from a cut of {@code drop} at that time, if
   * anything. A link from before a jump of the clocks goes only if it would also go without that
   * jump.
   */
  CompletableFuture<Optional<Formula>> compileKept(
      Protections protections, String drop, @Nullable String spared, long nowMillis) {
    List<Supplier<CompletableFuture<Formula>>> parts = new ArrayList<>();
    protections.holds().values().stream()
        .flatMap(hold -> Stream.ofNullable(hold.alsoKeeps()))
        .forEach(formula -> parts.add(() -> completedFuture(formula)));
    protections.inDoubt().forEach(formula -> parts.add(() -> completedFuture(formula)));
    Collection<String> holds =
        StoredHold.predicates(protections.holds()).values().stream()
            .flatMap(keep -> Stream.concat(Stream.of(keep), TimeOnlyHolds.byArrival(keep).stream()))
            .toList();
    Stream.concat(holds.stream(), Stream.ofNullable(spared))
        .forEach(keep -> parts.add(() -> orEveryLink(compileNow(keep, nowMillis))));
    for (EarlierNow earlier : protections.jumps().withoutJumps(nowMillis)) {
      holds.stream()
          .filter(PredicateText::usesNow)
          .forEach(keep -> parts.add(() -> among(earlier, compile(keep, earlier.nowMillis()))));
      if (PredicateText.usesNow(drop)) {
        parts.add(
            () -> among(earlier, compile(drop, earlier.nowMillis()).thenApply(Formula.Not::new)));
      }
    }
    return oneAtATime(parts)
        .thenApply(each -> each.isEmpty() ? Optional.empty() : Optional.of(new Formula.Or(each)));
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

  /** The compiler's queue is short. */
  private static CompletableFuture<List<Formula>> oneAtATime(
      List<Supplier<CompletableFuture<Formula>>> parts) {
    CompletableFuture<List<Formula>> all = completedFuture(List.of());
    for (Supplier<CompletableFuture<Formula>> part : parts) {
      all =
          all.thenCompose(
              earlier ->
                  part.get()
                      .thenApply(
                          next -> Stream.concat(earlier.stream(), Stream.of(next)).toList()));
    }
    return all;
  }

  private static CompletableFuture<Formula> among(
      EarlierNow links, CompletableFuture<Formula> kept) {
    var beforeTheJump = new Formula.ReceivedBefore(links.receivedBeforeMillis());
    return orEveryLink(kept).thenApply(formula -> new Formula.And(List.of(beforeTheJump, formula)));
  }

  /** A hold that compiled when it was set may fail at another time. It then keeps every link. */
  private static CompletableFuture<Formula> orEveryLink(CompletableFuture<Formula> kept) {
    return kept.exceptionallyCompose(
        failure ->
            RpcException.cause(failure) instanceof Refusal refusal
                    && refusal.code() == Code.INVALID_PREDICATE
                ? completedFuture(new Formula.Constant(true))
                : failedFuture(failure));
  }
}
