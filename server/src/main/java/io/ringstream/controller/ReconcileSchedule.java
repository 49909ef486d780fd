package io.ringstream.controller;

import io.ringstream.controller.protocol.ControllerMessages.EraReport;
import io.ringstream.controller.protocol.ControllerMessages.Heartbeat;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.RingCheckpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides in which rounds the {@link Reconcilers} run. In a large cluster a run holds up its
 * watermark for milliseconds, so a calm one reconciles only on changes, and otherwise twice a
 * second. A change that this class overlooks is therefore acted on later, but never missed.
 */
final class ReconcileSchedule {
  static final long BUSY_MILLIS = 80;
  static final long CALM_MILLIS = 500;

  /** By then the failure detector is asking the node, and the reconcilers' timeouts are near. */
  private static final long LATE_MILLIS = 500;

  private final NodeLiveness liveness;
  private final HeadReportTracker ringProgress;
  private final BuildPace pace;
  private final LongSupplier clock;
  private final Map<Integer, List<?>> statements = new HashMap<>();
  private long changedStatements;
  private @Nullable Inputs reconciled;
  private long earliestMillis = Long.MIN_VALUE;
  private long latestMillis = Long.MIN_VALUE;

  private record Inputs(ClusterMetadata metadata, long changedStatements, List<HeadNews> heads) {}

  private record HeadNews(EraReport eras, Optional<Integer> firstStage) {}

  ReconcileSchedule(
      NodeLiveness liveness, HeadReportTracker ringProgress, BuildPace pace, LongSupplier clock) {
    this.liveness = liveness;
    this.ringProgress = ringProgress;
    this.pace = pace;
    this.clock = clock;
  }

  void heard(Heartbeat beat, ClusterMetadata metadata) {
    int node = beat.node().id();
    if (metadata.isLarge() && metadata.membership().member(node).isPresent()) {
      List<?> statement = withoutGauges(beat);
      if (!statement.equals(statements.put(node, statement))) {
        changedStatements++;
      }
    }
  }

  /** If this returns true, the caller must reconcile. */
  boolean takeTurn(ClusterMetadata metadata) {
    long now = clock.getAsLong();
    if (now < earliestMillis) {
      return false;
    }
    Inputs inputs = isCalm(metadata) ? inputs(metadata) : null;
    if (inputs != null && inputs.equals(reconciled) && now < latestMillis) {
      return false;
    }
    reconciled = inputs;
    earliestMillis = now + pace.waitMillis(BUSY_MILLIS);
    latestMillis = now + CALM_MILLIS;
    return true;
  }

  /**
   * Jobs, new generations and silent nodes go by timers and by figures that change all the time.
   */
  private boolean isCalm(ClusterMetadata metadata) {
    return metadata.isLarge()
        && metadata.jobs().current().isEmpty()
        && metadata.forests().generations().stream().allMatch(metadata.forests()::serves)
        && metadata.membership().memberIds().stream().noneMatch(node -> isInDoubt(node));
  }

  private boolean isInDoubt(int node) {
    return (liveness.isLate(node, LATE_MILLIS) || liveness.isDown(node))
        && !liveness.isAwayFor(node, NodeLiveness.BUSY_MILLIS);
  }

  private Inputs inputs(ClusterMetadata metadata) {
    return new Inputs(
        metadata,
        changedStatements,
        metadata.forests().generations().stream().map(this::newsOf).toList());
  }

  private HeadNews newsOf(ForestGeneration generation) {
    return new HeadNews(
        ringProgress.eras(generation),
        ringProgress.progress(generation).map(RingCheckpoint::firstStage));
  }

  /** What the heartbeat says, apart from sizes and times. */
  private static List<?> withoutGauges(Heartbeat beat) {
    NodeReport report = beat.nodeReport();
    return List.of(
        beat.zone(),
        beat.isStopping(),
        report.incarnation(),
        report.metadataVersion(),
        report.purgedThrough(),
        report.disk().full(),
        report.journals(),
        report.copies().stream()
            .map(it -> List.of(it.group(), it.complete(), it.leads(), it.members()))
            .toList(),
        report.partitions().stream()
            .map(it -> List.of(it.partition(), it.stages(), it.stagesInEpoch(), it.paused()))
            .toList());
  }
}
