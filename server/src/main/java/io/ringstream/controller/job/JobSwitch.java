package io.ringstream.controller.job;

import io.ringstream.api.Job;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.view.ViewSwitch;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobRecord.Done;
import java.util.List;
import java.util.Optional;

/**
 * The state machine by which every job takes effect. Whoever does a job's work, with a new
 * generation or without, hands it in once a round. {@link SwitchState} has the states. An instance
 * follows one set of jobs at a time.
 */
public final class JobSwitch {
  private final TagChecks tagChecks;
  private final ViewSwitch views;

  JobSwitch(TagChecks tagChecks, ViewSwitch views) {
    this.tagChecks = tagChecks;
    this.views = views;
  }

  /** Works out the jobs' state, does what it calls for in this round, and returns it. */
  SwitchState advance(
      NextControllerState pendingState,
      JobWork work,
      Optional<SwitchState.Failing> failure,
      WatchGate watches) {
    views.noteRunning(work.jobs());
    SwitchState state = failure.isPresent() ? failure.get() : stateOf(pendingState, work, watches);
    switch (state) {
      case SwitchState.Failing it -> JobScheduler.end(pendingState, it.job(), it.outcome());
      case SwitchState.Working _, SwitchState.CheckingTags _, SwitchState.AwaitingViews _ -> {}
      case SwitchState.AtWatches it -> actAtWatches(pendingState, it);
    }
    if (state instanceof SwitchState.TakingEffect) {
      switch (work) {
        case JobWork.NewGeneration it -> takeEffect(pendingState, it);
        case JobWork.InPlace it -> takeEffect(pendingState, it);
        case JobWork.EmptyCut it -> takeEffect(pendingState, it);
      }
    }
    return state;
  }

  /** Does what that state calls for in the rings and in the watches' log. */
  public static void actAtWatches(NextControllerState pendingState, SwitchState.AtWatches state) {
    switch (state) {
      case SwitchState.AwaitingOtherSwitch _, SwitchState.AwaitingFreeze _ -> {}
      case SwitchState.AwaitingWatchedForest _ -> {
        // A build may take hours, and no question is to wait for it.
        if (pendingState.freeze() != null) {
          pendingState.thawRings();
        }
      }
      case SwitchState.Freezing it -> pendingState.freezeRings(it.owner(), it.watermarks());
      case SwitchState.CheckingWatches it -> it.openChecks().forEach(Runnable::run);
      case SwitchState.TakingEffect it -> it.endedMatches().forEach(pendingState::change);
    }
  }

  private SwitchState stateOf(NextControllerState pendingState, JobWork work, WatchGate watches) {
    if (!work.isFinished()) {
      return new SwitchState.Working();
    } else if (work instanceof JobWork.EmptyCut) {
      return pendingState.freeze() == null
          ? new SwitchState.TakingEffect(List.of())
          : new SwitchState.AwaitingOtherSwitch();
    } else if (work.jobs().stream()
        .anyMatch(job -> tagChecks.isAwaitedBy(pendingState.metadata(), job))) {
      return new SwitchState.CheckingTags();
    } else if (views.holdsBack(pendingState, work.jobs())) {
      return new SwitchState.AwaitingViews();
    }
    return watches.stateOf(pendingState, work);
  }

  /** The jobs get consecutive watermarks, and the generation answers from the last of them. */
  private void takeEffect(NextControllerState pendingState, JobWork.NewGeneration work) {
    long floor = pendingState.switchWatermark(work.building());
    long watermark = floor;
    long kept = work.links();
    ClusterMetadata metadata = pendingState.metadata();
    for (JobRecord job : work.jobs().reversed()) {
      JobMatchCounts counts = work.counts().of(job, work.building());
      long dropped = job.kind() == Job.Kind.CUT ? counts.dropped() : 0;
      JobRecord done = job.in(new Done(watermark--, dropped, kept, false, counts));
      metadata = metadata.with(done);
      kept += dropped;
    }
    pendingState.revise(metadata.withGenerations(work.building().withFloor(floor), null));
    views.takeEffect(pendingState, work.jobs(), floor);
    PolicyUpdater.cancelOutdatedAging(pendingState);
  }

  /** No answer, not even a stale one, may be from before a cut that is done. */
  private static void takeEffect(NextControllerState pendingState, JobWork.EmptyCut work) {
    var done = new Done(pendingState.switchWatermark(), 0, work.links(), false, work.counts());
    JobScheduler.end(pendingState, work.cut(), done);
    for (Forest forest : pendingState.metadata().forests().byView().values()) {
      if (forest.serving() != null) {
        pendingState.revise(
            pendingState.metadata().with(forest.serving().withFloor(done.watermark())));
      }
    }
  }

  private void takeEffect(NextControllerState pendingState, JobWork.InPlace work) {
    var done = new Done(pendingState.switchWatermark(), 0, 0, false, work.counts());
    JobScheduler.end(pendingState, work.job(), done);
    views.takeEffect(pendingState, work.jobs(), done.watermark());
  }
}
