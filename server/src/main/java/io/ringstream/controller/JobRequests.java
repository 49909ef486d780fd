package io.ringstream.controller;

import io.ringstream.api.Job;
import io.ringstream.controller.job.JobScheduler;
import io.ringstream.controller.job.TagChecks;
import io.ringstream.controller.protocol.ControllerMessages.CancelJob;
import io.ringstream.controller.protocol.ControllerMessages.GetJobs;
import io.ringstream.controller.protocol.ControllerMessages.Jobs;
import io.ringstream.controller.protocol.ControllerMessages.ReadUsage;
import io.ringstream.controller.protocol.ControllerMessages.ReportTaggingCount;
import io.ringstream.controller.protocol.ControllerMessages.SubmitJob;
import io.ringstream.controller.protocol.ReportCutSearch;
import io.ringstream.controller.protocol.TagMessages.KnownTagList;
import io.ringstream.controller.protocol.TagMessages.ListKnownTags;
import io.ringstream.controller.protocol.TagMessages.ReportTagCheck;
import io.ringstream.controller.protocol.TagMessages.SetKnownTags;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.JobRecord;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The requests that order, cancel, count and read jobs. */
final class JobRequests {
  private JobRequests() {}

  static void serve(LeaderEndpoint endpoint) {
    endpoint.serve(SubmitJob.class, JobRequests::place);
    endpoint.serve(CancelJob.class, JobRequests::withdraw);
    endpoint.serve(GetJobs.class, JobRequests::get);
    endpoint.serve(ReportTaggingCount.class, JobRequests::counted);
    endpoint.serve(ReportCutSearch.class, JobRequests::searched);
    endpoint.serve(
        ReportTagCheck.class,
        (active, report) ->
            active
                .rounds()
                .pendingRequest(
                    next -> active.reconcilers().jobs.checked(next, report), _ -> Done.DONE));
    endpoint.serve(
        ListKnownTags.class,
        (active, _) -> active.decide(ActiveController.READER, _ -> {}, JobRequests::knownTags));
    endpoint.serve(
        SetKnownTags.class,
        (active, set) ->
            active.decide(
                set.author(), next -> TagChecks.declare(next, set), JobRequests::knownTags));
    endpoint.serve(
        ReadUsage.class, (active, _) -> active.rounds().read(active.reconcilers().jobs::usage));
  }

  private static CompletableFuture<Jobs> place(ActiveController active, SubmitJob request) {
    JobScheduler jobs = active.reconcilers().jobs;
    return active.decide(
        request.author(),
        pendingState -> {
          active.timeGuard().requireTrustedTime(pendingState, request);
          jobs.place(pendingState, request);
        },
        state -> find(jobs, state, request.spec().kind(), request.spec().id(), request.earlier()));
  }

  /**
   * The order of an unknown job may still be on its way. So its cancellation is accepted, which
   * outdates that order's revision, and only the reply says that there is no such job.
   */
  private static CompletableFuture<Jobs> withdraw(ActiveController active, CancelJob request) {
    JobScheduler jobs = active.reconcilers().jobs;
    var wasKnown = new AtomicBoolean();
    return active.decide(
        request.author(),
        pendingState -> wasKnown.set(jobs.withdraw(pendingState, request)),
        state -> {
          if (!wasKnown.get()) {
            throw JobScheduler.unknown(request.kind(), request.id());
          }
          return find(jobs, state, request.kind(), request.id(), request.earlier());
        });
  }

  static CompletableFuture<Jobs> get(ActiveController active, GetJobs request) {
    JobScheduler jobs = active.reconcilers().jobs;
    // A job must not be seen running above the watermark at which it then takes effect.
    return active
        .watches()
        .switchGuard()
        .readThawed(state -> find(jobs, state, request.kind(), request.id(), request.earlier()));
  }

  private static CompletableFuture<Done> counted(
      ActiveController active, ReportTaggingCount report) {
    JobScheduler jobs = active.reconcilers().jobs;
    WatchSwitchGuard guard = active.watches().switchGuard();
    return active
        .rounds()
        .pendingRequest(pendingState -> jobs.counted(pendingState, report, guard), _ -> Done.DONE);
  }

  private static CompletableFuture<Done> searched(ActiveController active, ReportCutSearch report) {
    JobScheduler jobs = active.reconcilers().jobs;
    WatchSwitchGuard guard = active.watches().switchGuard();
    return active
        .rounds()
        .pendingRequest(pendingState -> jobs.searched(pendingState, report, guard), _ -> Done.DONE);
  }

  private static Jobs find(
      JobScheduler jobs,
      ControllerState state,
      Job.Kind kind,
      @Nullable String id,
      JobAndAuditArchive.Lookup earlier) {
    ClusterMetadata metadata = state.metadata();
    List<JobRecord> found =
        id == null
            ? jobs.newest(metadata, kind)
            : List.of(
                JobScheduler.find(metadata, kind, id, earlier)
                    .orElseThrow(() -> JobScheduler.unknown(kind, id)));
    int retired =
        found.size() < JobScheduler.list(metadata, kind).size() ? 0 : metadata.jobs().retired();
    return jobs.reply(state, found, retired);
  }

  private static KnownTagList knownTags(ControllerState state) {
    return new KnownTagList(state.metadata().retention().knownTags());
  }
}
