package io.ringstream.controller.job;

import io.ringstream.api.Job;
import io.ringstream.controller.build.BuildStatus;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.state.PausedForests;
import io.ringstream.controller.view.ViewSwitch;
import io.ringstream.metadata.BuildProgress;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.ForestProgress;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobProgress;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobRecord.Failed;
import io.ringstream.metadata.JobStep;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs the jobs that change the groups. A new generation is built beside the serving one, for one
 * job or several, and {@link JobSwitch} switches to it in a single commit. Until then they have no
 * visible effect.
 */
final class JobBuilds {
  private static final String NO_CAPACITY =
      "It would make the forest too large for the disks. Nothing was changed: order a cut or free some space, and try again.";

  private final NodeLiveness liveness;
  private final HeadReportTracker ringProgress;
  private final BuildStatus.Source bases;

  private final LongSupplier nowMillis;
  private final JobSwitch jobSwitch;
  private @Nullable WorkRate baseRate;
  private long ratedGeneration;

  /** The last generation that was ready, and had to wait for the watches. */
  private long readyGeneration;

  JobBuilds(
      NodeLiveness liveness,
      HeadReportTracker ringProgress,
      BuildStatus.Source bases,
      TagChecks tagChecks,
      LongSupplier nowMillis) {

    this.bases = bases;
    this.nowMillis = nowMillis;
    this.liveness = liveness;
    this.ringProgress = ringProgress;
    this.jobSwitch = new JobSwitch(tagChecks, new ViewSwitch(liveness, ringProgress, nowMillis));
  }

  void reconcile(NextControllerState pendingState, WatchGate watches) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration building = metadata.forests().building();
    if (building != null && !metadata.isReplacingForest()) {
      advance(pendingState, building, watches);
    } else if (building == null || !pendingState.watches().needsMainForest()) {
      // A job's own forest replaces a lost one too. But watches need the graph from before the
      // job, for the matches that the job will end.
      start(pendingState, new JobQueue(metadata).nextToBuild());
    }
  }

  JobProgress progress(ControllerState state) {
    ClusterMetadata metadata = state.metadata();
    ForestGeneration building = metadata.forests().building();
    if (building == null || metadata.isReplacingForest()) {
      return new JobProgress(
          building == null ? JobStep.READING : JobStep.WAITING_FOR_FOREST, 0, null);
    }
    Optional<BuildProgress> base = bases.statusOf(building).map(BuildStatus::progress);
    if (base.isPresent()) {
      WorkRate rate = noteRate(building, base.get());
      return new JobProgress(
          base.get().step(), rate.share(), rate.secondsLeft(nowMillis.getAsLong()));
    }
    long saved = state.ledger().saved();
    ForestProgress reached = latest(building, state.savedProgress(building));
    JobStep step =
        building.id() == readyGeneration
            ? JobStep.CHECKING_WATCHES
            : hasPassedTheScopes(metadata, building, reached)
                ? JobStep.CATCHING_UP
                : JobStep.READING;
    return new JobProgress(
        step,
        Math.min(1, reached.fed() / (double) Math.max(1, saved)),
        ringProgress.secondsLeft(building, saved));
  }

  private WorkRate noteRate(ForestGeneration building, BuildProgress progress) {
    WorkRate earlier = ratedGeneration == building.id() ? baseRate : null;
    ratedGeneration = building.id();
    baseRate = WorkRate.of(earlier, progress.done(), progress.left(), nowMillis.getAsLong());
    return baseRate;
  }

  private static void start(NextControllerState pendingState, List<JobRecord> jobs) {
    if (!jobs.isEmpty()) {
      ClusterMetadata metadata = pendingState.metadata();
      for (JobRecord job : jobs) {
        metadata = metadata.with(job.in(new JobRecord.Running()));
      }
      pendingState.revise(metadata.building(jobs.getLast().number()));
    }
  }

  private void advance(
      NextControllerState pendingState, ForestGeneration building, WatchGate watches) {
    ClusterMetadata metadata = pendingState.metadata();
    List<JobRecord> jobs = new JobQueue(metadata).waitingFor(building);

    ForestProgress saved = pendingState.savedProgress(building);
    Optional<BuildStatus> base = bases.statusOf(building);
    base.ifPresent(status -> noteRate(building, status.progress()));
    JobMatchCounts counts = base.map(BuildStatus::counts).orElse(saved.counts());
    boolean isFinished =
        hasPassedTheScopes(metadata, building, saved)
            && ringProgress.mayTakeOver(
                building, metadata.forests().serving(), pendingState.ringWatermark());
    var work =
        new JobWork.NewGeneration(
            jobs, building, saved.counts(), latest(building, saved).links(), isFinished);
    SwitchState state =
        jobSwitch.advance(pendingState, work, firstFailure(pendingState, work, counts), watches);
    if (state instanceof SwitchState.AtWatches) {
      readyGeneration = building.id();
    }
  }

  /**
   * Without an earlier job of the build, a cut would drop no fewer links. So its failure stands
   * whatever becomes of the others.
   */
  private Optional<SwitchState.Failing> firstFailure(
      NextControllerState pendingState, JobWork.NewGeneration work, JobMatchCounts counts) {
    return work.jobs().stream()
        .flatMap(
            job ->
                lackOfRoom(pendingState, job, work.building())
                    .or(() -> CountLimits.failure(job, counts.of(job, work.building())))
                    .or(() -> CutDelays.failure(pendingState.metadata(), job))
                    .map(outcome -> new SwitchState.Failing(job, outcome))
                    .stream())
        .findFirst()
        .or(() -> outdatedAging(pendingState.metadata(), work, counts));
  }

  /** A flood that is cut just after aging has ordered its cut would cost its token's real links. */
  private static Optional<SwitchState.Failing> outdatedAging(
      ClusterMetadata metadata, JobWork.NewGeneration work, JobMatchCounts counts) {
    ToLongFunction<JobRecord> dropped =
        job -> job.kind() == Job.Kind.CUT ? counts.of(job, work.building()).dropped() : 0;
    long inAll = work.jobs().stream().mapToLong(dropped).sum();
    return work.jobs().stream()
        .filter(
            job -> PolicyUpdater.isOutdatedAging(metadata, job, inAll - dropped.applyAsLong(job)))
        .findFirst()
        .map(job -> new SwitchState.Failing(job, new JobRecord.Cancelled()));
  }

  private static boolean hasPassedTheScopes(
      ClusterMetadata metadata, ForestGeneration building, ForestProgress progress) {
    return new JobQueue(metadata)
        .waitingFor(building).stream().allMatch(job -> progress.hasReached(job.positions()));
  }

  private ForestProgress latest(ForestGeneration building, ForestProgress saved) {
    return ringProgress.progress(building).map(ForestProgress.class::cast).orElse(saved);
  }

  private Optional<Failed> lackOfRoom(
      NextControllerState pendingState, JobRecord job, ForestGeneration building) {
    return outgrowsTheDisks(pendingState, job, building)
        ? Optional.of(new Failed(NO_CAPACITY))
        : new PausedForests(liveness).blockingNode(building).map(this::noRoomOn);
  }

  /**
   * The disks keep room for a second forest as large as the first. A job that brings muted links
   * back can need far more, and would fill every disk and so stop every node.
   */
  private boolean outgrowsTheDisks(
      NextControllerState pendingState, JobRecord job, ForestGeneration building) {
    return (job.kind() == Job.Kind.UNMUTE || job.kind() == Job.Kind.TAGGING)
        && pendingState.savedProgress(building).blocks()
            > pendingState.savedProgress(pendingState.metadata().forests().serving()).blocks()
        && pendingState.metadata().membership().workers().stream()
            .flatMap(node -> liveness.nodeReport(node).stream())
            .anyMatch(nodeReport -> nodeReport.disk().hasOnlyItsReserve());
  }

  /** Names the room that would restore the node's reserve and margin, which hold any cut. */
  private Failed noRoomOn(int node) {
    NodeReport.Disk disk = liveness.lastNodeReport(node).orElseThrow().disk();
    long mebibytes = Math.max(1, Math.ceilDiv(disk.marginBytes() - disk.freeBytes(), 1 << 20));
    return new Failed(
        String.format(
            Locale.ROOT,
            "The disk of node %d has no room for this job's forest. Nothing was changed: free at least %,d MiB there, or order a cut that keeps far fewer entities.",
            node,
            mebibytes));
  }
}
