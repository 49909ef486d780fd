package io.ringstream.controller.reconcile;

import io.ringstream.api.Restore;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.state.PausedForests;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.StoredRestore;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a forest must be built again from the links, because all replicas of some part of it
 * are damaged or out of reach. Those replicas may come back. So the serving forest is never given
 * up before its replacement is ready, and the replacement is dropped if the forest recovers first.
 *
 * <p>It also replaces a forest that the cluster has outgrown, because a generation keeps its number
 * of partitions, and one of an earlier release. Those answer until the replacement has caught up.
 */
public final class ForestRebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(ForestRebuilder.class);
  private static final long UNAVAILABLE_MILLIS = 5_000;

  /** How long a running job keeps its progress, in the hope that the serving forest comes back. */
  private static final long JOB_WAIT_MILLIS = 30_000;

  private static final long MIN_WAIT_MILLIS = 40_000;
  private static final long REBUILT_LINKS_PER_MILLI = 1_000;

  private static final long RENEW_AGAIN_MILLIS = 30 * 60_000;

  private final NodeLiveness liveness;
  private final HeadReportTracker ringProgress;
  private final DirectoryReconciler directory;
  private final LongSupplier clock;
  private final long replaceAfterMillis;
  private final Map<Long, Long> unavailableSinceMillis = new HashMap<>();
  private long nextRenewalMillis = Long.MIN_VALUE;

  public ForestRebuilder(
      NodeLiveness liveness,
      HeadReportTracker ringProgress,
      DirectoryReconciler directory,
      LongSupplier clock,
      Duration replaceAfter) {
    this.liveness = liveness;
    this.ringProgress = ringProgress;
    this.directory = directory;
    this.clock = clock;
    this.replaceAfterMillis = replaceAfter.toMillis();
  }

  public boolean isLost(ForestGeneration generation) {
    return generation.wasDiscarded() || unavailableMillis(generation) >= UNAVAILABLE_MILLIS;
  }

  public void reconcile(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    observe(metadata);
    ForestGeneration serving = metadata.forests().serving();
    ForestGeneration building = metadata.forests().building();
    if (isLost(serving)) {
      ringProgress.stuck(serving.ringEpochId());
    }
    StoredRestore restore = metadata.restore();
    if (restore != null && restore.progress().step() == Restore.Step.LINKS) {
      // One bulk build follows when all links are in.
      return;
    }
    if (building == null || metadata.isFolding()) {
      replaceIfNeeded(pendingState);
    } else if (metadata.isReplacingForest()) {
      advanceReplacement(pendingState, building);
    } else if ((unavailableMillis(serving) >= JOB_WAIT_MILLIS || serving.wasDiscarded())
        && pendingState.watches().needsMainForest()) {
      // The job cannot take effect until the watches have been checked in the graph before it.
      LOG.warn(
          "Part of generation {} is missing, so the job waits for a replacement", serving.id());
      pendingState.revise(metadata.building(serving.jobsThrough()));
    } else {
      restartIfLost(pendingState, building);
    }
  }

  private void replaceIfNeeded(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration serving = metadata.forests().serving();
    if (isLost(serving)) {
      LOG.warn("Part of generation {} is missing, so a replacement is built", serving.id());
      pendingState.revise(metadata.building(serving.jobsThrough()));
    } else if (shouldRenew(metadata)) {
      LOG.info(
          "Generation {} {}, so a replacement is built",
          serving.id(),
          serving.isOfEarlierRelease() ? "is of an earlier release" : "has too few partitions");
      pendingState.revise(metadata.building(serving.jobsThrough()));
    }
  }

  private void advanceReplacement(NextControllerState pendingState, ForestGeneration building) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration serving = metadata.forests().serving();
    if (metadata.wantsNewForest() && !isLost(serving)) {
      renew(pendingState, building);
    } else if (isAvailable(serving)) {
      LOG.info("Generation {} is available again, and needs no replacement", serving.id());
      pendingState.revise(metadata.withGenerations(serving, null));
    } else if (ringProgress.hasNearlyCaughtUp(building)) {
      // Nothing answers now, and only a serving ring slows ingest down until it has caught up.
      takeOver(pendingState, building);
    } else {
      restartIfLost(pendingState, building);
    }
  }

  private void restartIfLost(NextControllerState pendingState, ForestGeneration building) {
    if (isLost(building) && !mayComeBack(pendingState, building)) {
      LOG.warn("Part of generation {} is lost, so its build starts again", building.id());
      pendingState.revise(pendingState.metadata().building(building.jobsThrough()));
    }
  }

  private static void takeOver(NextControllerState pendingState, ForestGeneration building) {
    ClusterMetadata metadata = pendingState.metadata();
    LOG.info(
        "Generation {} replaces generation {}", building.id(), metadata.forests().serving().id());
    pendingState.revise(
        metadata.withGenerations(building.withFloor(pendingState.watermark()), null));
  }

  private boolean shouldRenew(ClusterMetadata metadata) {
    return metadata.wantsNewForest()
        && clock.getAsLong() >= nextRenewalMillis
        && new JobQueue(metadata).nextToBuild().isEmpty()
        && (metadata.forests().serving().isOfEarlierRelease()
            || metadata.membership().workers().stream().allMatch(liveness::isUp));
  }

  /** A job's generation does as well, so a job never waits for this one. */
  private void renew(NextControllerState pendingState, ForestGeneration building) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration serving = metadata.forests().serving();
    boolean lacksRoom =
        (!serving.isOfEarlierRelease()
                && building.directory().partitions().size()
                    == serving.directory().partitions().size())
            || new PausedForests(liveness).blockingNode(building).isPresent();
    if (lacksRoom) {
      LOG.warn("The disks have no room for a second forest. It is tried again later");
      nextRenewalMillis = clock.getAsLong() + RENEW_AGAIN_MILLIS;
    }
    if (lacksRoom || isLost(building) || !new JobQueue(metadata).nextToBuild().isEmpty()) {
      pendingState.revise(metadata.withGenerations(serving, null));
    } else if (ringProgress.mayTakeOver(building, serving, pendingState.ringWatermark())) {
      takeOver(pendingState, building);
    }
  }

  private void observe(ClusterMetadata metadata) {
    unavailableSinceMillis.keySet().removeIf(id -> metadata.forests().generation(id).isEmpty());
    for (ForestGeneration generation : metadata.forests().generations()) {
      if (isAvailable(generation)) {
        unavailableSinceMillis.remove(generation.id());
      } else if (!hasDirectory(generation)) {
        unavailableSinceMillis.putIfAbsent(generation.id(), clock.getAsLong());
      } else {
        // The forest is only being repaired, and a repair has no time limit.
        unavailableSinceMillis.remove(generation.id());
      }
    }
  }

  /**
   * Whether the generation is known to be available. A new leader knows this of none, so it changes
   * nothing until it has more reports.
   */
  private boolean isAvailable(ForestGeneration generation) {
    return ringProgress.progress(generation).isPresent() && hasDirectory(generation);
  }

  private boolean hasDirectory(ForestGeneration generation) {
    return generation.directory().retired() == 0 || directory.isAvailable(generation);
  }

  /**
   * A node that is down may have what a build lacks. Waiting for it pays only for about as long as
   * starting again would take, because the job must also end if that node never returns.
   */
  private boolean mayComeBack(NextControllerState pendingState, ForestGeneration generation) {
    long restartMillis = pendingState.checkpoint(generation).fed() / REBUILT_LINKS_PER_MILLI;
    long waitMillis = Math.min(replaceAfterMillis, Math.max(MIN_WAIT_MILLIS, restartMillis));
    return pendingState.metadata().membership().memberIds().stream().anyMatch(liveness::isDown)
        && unavailableMillis(generation) < waitMillis;
  }

  private long unavailableMillis(ForestGeneration generation) {
    Long since = unavailableSinceMillis.get(generation.id());
    return since == null ? -1 : clock.getAsLong() - since;
  }
}
