package io.ringstream.controller;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Refusal;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.RingFreeze;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.watch.GenerationSwitchBarrier;
import io.ringstream.watch.GroupLookup;
import io.ringstream.watch.WatchEvaluator;
import io.ringstream.watch.WatchLogRecord;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link GenerationSwitchBarrier} for the job that is ready, freezes the rings while that
 * barrier checks them, and adds what it has found to the round in which the job takes effect.
 */
final class WatchSwitchGuard {
  private static final long THAW_POLL_MILLIS = 20;
  private static final long THAW_WAIT_MILLIS = 3_000;

  private final CommitBatcher rounds;
  private final WatchEvaluator evaluator;
  private final GroupLookup lookup;
  private final EventLoop loop;
  private @Nullable GenerationSwitchBarrier barrier;

  WatchSwitchGuard(
      CommitBatcher rounds, WatchEvaluator evaluator, GroupLookup lookup, EventLoop loop) {
    this.rounds = rounds;
    this.evaluator = evaluator;
    this.lookup = lookup;
    this.loop = loop;
  }

  /** A linearizable read of a state in which the rings are not frozen, or a refusal. */
  <R> CompletableFuture<R> readThawed(Function<ControllerState, R> answer) {
    return readThawed(answer, loop.nowMillis() + THAW_WAIT_MILLIS);
  }

  /** Completes when the rings are not frozen. A change to a watch would void their check. */
  CompletableFuture<?> afterThaw() {
    return afterThaw(loop.nowMillis() + THAW_WAIT_MILLIS);
  }

  /**
   * Ends a freeze that can no longer lead to a switch: its job has ended, its time is up, it is an
   * earlier leader's, or a ring has stopped, or has started again and must get past it to answer.
   */
  void reconcile(NextControllerState pendingState, Predicate<ForestGeneration> isRunning) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration building = metadata.building();
    if (barrier != null && (building == null || building.id() != barrier.generation())) {
      barrier = null;
    }
    RingFreeze freeze = pendingState.freeze();
    if (freeze != null
        && (barrier == null
            || barrier.generation() != freeze.generation()
            || !barrier.isAttempting()
            || !metadata.mainGenerations().stream()
                .allMatch(ring -> isRunning.test(ring) && ring.floor() <= freeze.watermark()))) {
      pendingState.thawRings();
    }
  }

  /**
   * After {@code true} the caller must make the job take effect in this round.
   *
   * @param lagAtMost whether both rings run, and lag by no more than so many milliseconds
   */
  boolean prepareSwitch(NextControllerState pendingState, LongPredicate lagAtMost) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration building = requireNonNull(metadata.building());
    if (barrier == null || barrier.generation() != building.id()) {
      barrier = new GenerationSwitchBarrier(building.id(), metadata.key(), evaluator, lookup, loop);
    }
    WatchLogRecord.EndedByJob ended =
        barrier.permit(pendingState.watches(), pendingState.ringWatermark()).orElse(null);
    if (ended != null) {
      if (!ended.names().isEmpty()) {
        pendingState.change(ended);
      }
      return true;
    } else if (pendingState.freeze() != null) {
      barrier.check(pendingState.watches(), pendingState.ringWatermark());
    } else if (!barrier.readHistory(pendingState.watches(), pendingState.ringWatermark())
        && barrier.beginAttempt(lagAtMost)) {
      pendingState.freezeRings(building);
    }
    return false;
  }

  private <R> CompletableFuture<R> readThawed(
      Function<ControllerState, R> answer, long deadlineMillis) {
    return afterThaw(deadlineMillis)
        .thenCompose(_ -> rounds.read(state -> state))
        .thenCompose(
            state ->
                state.ledger().freeze() == null
                    ? completedFuture(answer.apply(state))
                    : readThawed(answer, deadlineMillis));
  }

  private CompletableFuture<?> afterThaw(long deadlineMillis) {
    if (rounds.hasEnded()) {
      return failedFuture(RpcException.unknown("the active controller changed"));
    } else if (rounds.state().ledger().freeze() == null) {
      return completedFuture(true);
    } else if (loop.nowMillis() >= deadlineMillis) {
      return failedFuture(Refusal.unavailable("A job is taking effect. Send it again."));
    }
    return loop.pause(THAW_POLL_MILLIS).thenCompose(_ -> afterThaw(deadlineMillis));
  }
}
