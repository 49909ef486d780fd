package io.ringstream.controller;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.controller.state.AuditEntryBuilder;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobRecord;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.watch.GenerationSwitchBarrier;
import io.ringstream.watch.GenerationSwitchBarrier.Forest;
import io.ringstream.watch.GenerationSwitchBarrier.Permit;
import io.ringstream.watch.GroupLookup;
import io.ringstream.watch.WatchEvaluator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link GenerationSwitchBarrier} for the job that is ready, and adds what that barrier has
 * found to the round in which the job takes effect.
 */
final class WatchSwitchGuard {
  private static final Logger LOG = LoggerFactory.getLogger(WatchSwitchGuard.class);
  private static final long HOLD_POLL_MILLIS = 50;

  private final WatchEvaluator evaluator;
  private final GroupLookup lookup;
  private final EventLoop loop;
  private @Nullable GenerationSwitchBarrier barrier;

  WatchSwitchGuard(WatchEvaluator evaluator, GroupLookup lookup, EventLoop loop) {
    this.evaluator = evaluator;
    this.lookup = lookup;
    this.loop = loop;
  }

  /** Whether the next round must give no watermark to new links. */
  boolean holdsWatermark() {
    return barrier != null && barrier.holdsWatermark();
  }

  /** Whether ingest should be slowed down, so that a hold can begin. */
  boolean awaitsCatchUp() {
    return barrier != null && barrier.awaitsCatchUp();
  }

  /** Completes when no hold is in force. A change to a watch would void the check of a hold. */
  CompletableFuture<?> afterHold() {
    return holdsWatermark()
        ? loop.pause(HOLD_POLL_MILLIS).thenCompose(_ -> afterHold())
        : completedFuture(true);
  }

  /** A hold ends as soon as its job has taken effect, or has lost its generation. */
  void committed(ClusterMetadata metadata) {
    ForestGeneration building = metadata.building();
    if (barrier != null && (building == null || building.id() != barrier.generation())) {
      barrier = null;
    }
  }

  /** After {@code true} the caller must make the job take effect in this round. */
  boolean prepareSwitch(
      NextControllerState pendingState, JobRecord job, Function<ForestGeneration, Forest> stateOf) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration building = requireNonNull(metadata.building());
    long generation = building.id();
    if (barrier == null || barrier.generation() != generation) {
      barrier = new GenerationSwitchBarrier(generation, metadata.key(), evaluator, lookup, loop);
    }
    Permit permit =
        barrier
            .trySwitch(
                pendingState.watches(),
                pendingState.watermark(),
                stateOf.apply(metadata.serving()),
                stateOf.apply(building))
            .orElse(null);
    if (permit == null) {
      return false;
    }
    if (!permit.ended().names().isEmpty()) {
      pendingState.change(permit.ended());
    }
    if (!permit.oldChecked()) {
      report(pendingState, job, "before it: a match that it ends may have raised no alert");
    }
    if (!permit.newChecked()) {
      report(pendingState, job, "after it: a name that goes on matching may alert again");
    }
    return true;
  }

  private static void report(NextControllerState pendingState, JobRecord job, String what) {
    String detail = "The watches could not be checked " + what + ".";
    LOG.warn("The job {} takes effect. {}", job.spec().id(), detail);
    pendingState
        .audit()
        .record(AuditEntryBuilder.CLUSTER, "watches.unchecked", job.spec().id(), detail);
  }
}
