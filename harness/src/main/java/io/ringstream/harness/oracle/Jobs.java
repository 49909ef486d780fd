package io.ringstream.harness.oracle;

import static io.ringstream.harness.oracle.Promise.HOLDS_CANCEL_CUTS;
import static io.ringstream.harness.oracle.Promise.ORDERS_ARE_STABLE;
import static io.ringstream.harness.oracle.Promise.ORDERS_TAKE_TURNS;
import static java.util.Objects.requireNonNullElse;

import io.ringstream.api.Job;
import io.ringstream.api.Job.Kind;
import io.ringstream.harness.history.Exchange;
import io.ringstream.harness.history.History.Ordering;
import io.ringstream.harness.history.Instruction;
import io.ringstream.harness.http.Client;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/** What became of each job, as the cluster told it. */
final class Jobs {
  private final Verdict verdict;
  private final HoldTimeline holds;
  private final SeenWatermarks cutsSeenDone = new SeenWatermarks();
  private final Map<Instruction, Long> placedNanos = new HashMap<>();
  private final Map<Instruction, Long> acceptedNanos = new HashMap<>();
  private final Map<Instruction, Long> scopes = new HashMap<>();
  private final Map<Instruction, Outcome> outcomes = new HashMap<>();

  private final Map<Instruction, Long> endedNanos = new HashMap<>();
  private final Map<Instruction, Long> lastUnderWayNanos = new HashMap<>();

  private record Outcome(
      Job.State state, long watermark, long dropped, long held, long matched, boolean overLimit) {}

  Jobs(List<Ordering> orderings, HoldTimeline holds, SeenWatermarks seen, Verdict verdict) {
    this.holds = holds;
    this.verdict = verdict;
    for (Ordering ordering : orderings) {
      Instruction instruction = ordering.instruction();
      placedNanos.merge(instruction, ordering.exchanges().getFirst().sentNanos(), Math::min);
      for (Exchange exchange : ordering.exchanges()) {
        verdict.require(exchange.reply().status() != 404, ORDERS_ARE_STABLE, instruction, exchange);
        new Replies(verdict)
            .read(exchange, Job.class, instruction, false)
            .ifPresent(job -> accept(instruction, job, exchange, seen));
      }
    }
  }

  SeenWatermarks cutsSeenDone() {
    return cutsSeenDone;
  }

  /** When the job was first sent. */
  long placedNanos(Instruction instruction) {
    return placedNanos.getOrDefault(instruction, Long.MIN_VALUE);
  }

  /** The jobs that were done, by scope. */
  List<Effect> effects() {
    return outcomes.entrySet().stream()
        .filter(entry -> entry.getValue().state() == Job.State.DONE)
        .map(entry -> effect(entry.getKey(), entry.getValue()))
        .sorted(Comparator.comparingLong(Effect::scope))
        .toList();
  }

  /** The cuts that failed for their {@code max_dropped}. They had no effect. */
  List<Effect> overLimit() {
    return outcomes.entrySet().stream()
        .filter(entry -> entry.getValue().overLimit())
        .map(entry -> effect(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** To be called once {@code seen} holds the whole history. */
  void check(SeenWatermarks seen) {
    var taken = new HashSet<Long>();
    placedNanos.forEach(
        (instruction, nanos) -> {
          boolean ended = outcomes.containsKey(instruction);
          verdict.require(ended, ORDERS_ARE_STABLE, instruction, "was never seen to end");
          long scope = scopes.getOrDefault(instruction, -1L);
          boolean own = scope > seen.highestBefore(nanos) && taken.add(scope);
          verdict.require(own, ORDERS_TAKE_TURNS, instruction, "has the used scope", scope);
        });
    outcomes.forEach(this::checkEnd);
    long lastCut = 0;
    for (Effect effect : effects()) {
      long earliest = Math.max(effect.scope(), effect.is(Kind.CUT) ? lastCut : 0);
      verdict.require(effect.watermark() >= earliest, ORDERS_TAKE_TURNS, effect, "is too early");
      lastCut = effect.is(Kind.CUT) ? effect.watermark() : lastCut;
    }
  }

  private void checkEnd(Instruction instruction, Outcome outcome) {
    boolean staysEnded =
        lastUnderWayNanos.getOrDefault(instruction, Long.MIN_VALUE)
            <= endedNanos.getOrDefault(instruction, Long.MAX_VALUE);
    verdict.require(staysEnded, ORDERS_ARE_STABLE, instruction, "was under way after", outcome);
    boolean cancelled = outcome.state() == Job.State.CANCELLED;
    boolean listed = instruction.kind() == Kind.CUT && holds.cancelled(instruction.id());
    verdict.require(
        !cancelled || listed, ORDERS_ARE_STABLE, instruction, "was cancelled, but by nobody");
    verdict.require(
        cancelled || !listed, HOLDS_CANCEL_CUTS, instruction, "was listed, but is", outcome);
    boolean outlasted =
        instruction.kind() == Kind.CUT
            && holds.wasSetBetween(
                acceptedNanos.getOrDefault(instruction, Long.MAX_VALUE),
                lastUnderWayNanos.getOrDefault(instruction, Long.MIN_VALUE));
    verdict.require(!outlasted, HOLDS_CANCEL_CUTS, instruction, "went on after a hold was set");
  }

  private void accept(Instruction instruction, Job job, Exchange exchange, SeenWatermarks seen) {
    long scope = scopes.computeIfAbsent(instruction, _ -> job.scope());
    boolean same = job.scope() == scope && job.kind() == instruction.kind();
    verdict.require(same, ORDERS_ARE_STABLE, instruction, "had scope", scope, exchange);
    seen.add(exchange, job.scope());
    acceptedNanos.merge(instruction, exchange.receivedNanos(), Math::min);
    if (!Client.hasEnded(job)) {
      lastUnderWayNanos.merge(instruction, exchange.sentNanos(), Math::max);
    } else if (same) {
      endedNanos.merge(instruction, exchange.receivedNanos(), Math::min);
      long watermark = requireNonNullElse(job.watermark(), -1L);
      var outcome =
          new Outcome(
              job.state(),
              watermark,
              requireNonNullElse(job.dropped(), -1L),
              requireNonNullElse(job.held(), -1L),
              requireNonNullElse(job.matched(), -1L),
              requireNonNullElse(job.reason(), "").contains("max_dropped"));
      Outcome first = outcomes.computeIfAbsent(instruction, _ -> outcome);
      verdict.require(first.equals(outcome), ORDERS_ARE_STABLE, instruction, first, exchange);
      if (job.state() == Job.State.DONE) {
        seen.add(exchange, watermark);
        if (instruction.kind() == Kind.CUT) {
          cutsSeenDone.add(exchange, watermark);
        }
      }
    }
  }

  private Effect effect(Instruction instruction, Outcome outcome) {
    long scope = scopes.getOrDefault(instruction, -1L);
    return new Effect(
        instruction,
        scope,
        outcome.watermark(),
        outcome.dropped(),
        outcome.held(),
        outcome.matched(),
        holds.inForceAt(placedNanos.getOrDefault(instruction, 0L)));
  }
}
