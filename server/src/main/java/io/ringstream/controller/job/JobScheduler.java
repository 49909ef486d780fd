package io.ringstream.controller.job;

import io.ringstream.api.Code;
import io.ringstream.api.Identity;
import io.ringstream.api.Job;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.controller.build.BuildStatus;
import io.ringstream.controller.protocol.ControllerMessages;
import io.ringstream.controller.protocol.ControllerMessages.Jobs;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.protocol.ReportCutSearch;
import io.ringstream.controller.protocol.TagMessages;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.view.ViewSwitch;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.JobProgress;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.JobRecord.Cancelled;
import io.ringstream.metadata.JobRecord.Done;
import io.ringstream.metadata.JobRecord.Failed;
import io.ringstream.metadata.JobRecord.Queued;
import io.ringstream.metadata.JobRecord.Running;
import io.ringstream.metadata.JobSpec;
import io.ringstream.metadata.StoredHold;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.service.Author;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Admits, cancels and ends jobs. {@link JobBuilds}, {@link CountingTaggings} and {@link EmptyCuts}
 * run them, in the order that {@link JobQueue} allows, and {@link JobSwitch} makes them take
 * effect.
 */
public final class JobScheduler {
  private static final int MAX_WAITING = 64;

  /** Analysts leave the rest of the queue to admins and policies. */
  private static final int MAX_WAITING_FOR_ANALYSTS = 48;

  /** Hunters in turn leave some to analysts. */
  private static final int MAX_WAITING_FOR_HUNTERS = 32;

  private static final long MAX_LIST_BYTES = 4 << 20;

  private final NodeLiveness liveness;
  private final TagChecks tagChecks = new TagChecks();
  private final JobBuilds builds;
  private final CountingTaggings taggings;
  private final EmptyCuts emptyCuts;
  private final JobSubmissionLimiter quotas;
  private final DiskPressure diskPressure;
  private final JobSizeCache weights = new JobSizeCache();
  private int purgedEverywhere;

  public JobScheduler(
      NodeLiveness liveness,
      HeadReportTracker ringProgress,
      BuildStatus.Source bases,
      LongSupplier nowMillis) {
    this.diskPressure = new DiskPressure(liveness, nowMillis);
    this.quotas = new JobSubmissionLimiter(nowMillis);
    this.liveness = liveness;
    this.builds = new JobBuilds(liveness, ringProgress, bases, tagChecks, nowMillis);
    this.emptyCuts =
        new EmptyCuts(
            ringProgress,
            new JobSwitch(tagChecks, new ViewSwitch(liveness, ringProgress, nowMillis)),
            nowMillis);
    this.taggings =
        new CountingTaggings(
            nowMillis, new JobSwitch(tagChecks, new ViewSwitch(liveness, ringProgress, nowMillis)));
  }

  /**
   * The newest job with that id; for a mute, that may be its unmute. {@code earlier} is what the
   * asking node has found among the retired jobs.
   */
  public static Optional<JobRecord> find(
      ClusterMetadata metadata, Job.Kind kind, String id, JobAndAuditArchive.Lookup earlier) {
    Optional<JobRecord> recent =
        list(metadata, kind).reversed().stream()
            .filter(job -> job.spec().id().equals(id))
            .findFirst();
    if (recent.isEmpty() && earlier.through() < metadata.jobs().retired()) {
      throw Refusal.unavailable(JobAndAuditArchive.INCOMPLETE);
    }
    return recent.or(() -> Optional.ofNullable(earlier.newest()));
  }

  /** Returns as many of the newest jobs as fit in one reply, oldest first. */
  public List<JobRecord> newest(ClusterMetadata metadata, Job.Kind kind) {
    return JobRecord.asManyAsFit(list(metadata, kind).reversed(), MAX_LIST_BYTES, weights::bytes)
        .reversed();
  }

  public ControllerMessages.Usage usage(ControllerState state) {
    return diskPressure.usage(state);
  }

  /** How many of the first jobs every member has purged, as far as this leader has seen. */
  public int purgedEverywhere() {
    return purgedEverywhere;
  }

  /** The jobs of that kind that are not retired. */
  public static List<JobRecord> list(ClusterMetadata metadata, Job.Kind kind) {
    return metadata.jobs().between(metadata.jobs().retired(), metadata.jobs().placed()).stream()
        .filter(
            job -> job.kind() == kind || (kind == Job.Kind.MUTE && job.kind() == Job.Kind.UNMUTE))
        .toList();
  }

  public static Refusal unknown(Job.Kind kind, String id) {
    return new Refusal(
        Code.NOT_FOUND, "There is no " + kind.name().toLowerCase(Locale.ROOT) + " " + id + ".");
  }

  /** A repeated order keeps the scope and the {@code now} of the first. */
  public static boolean isNew(ClusterMetadata metadata, ControllerMessages.SubmitJob request) {
    JobSpec spec = request.spec();
    return find(metadata, spec.kind(), spec.id(), request.earlier()).isEmpty();
  }

  public void place(NextControllerState pendingState, ControllerMessages.SubmitJob request) {
    JobSpec spec = request.spec();
    JobRecord known =
        find(pendingState.metadata(), spec.kind(), spec.id(), request.earlier()).orElse(null);
    if (known == null || (known.kind() == Job.Kind.UNMUTE && known.state() instanceof Done)) {
      if (!request.isRestored()) {
        pendingState.metadata().requireRestoredLinks();
      }
      TagRights.require(pendingState, request);
      requireCurrentHolds(pendingState.metadata(), request);
      PolicyUpdater.requireCurrent(pendingState.metadata(), request.decision());
      TaggingFailures.admit(pendingState.metadata(), spec);
      if (spec.kind() == Job.Kind.MUTE && !request.isRestored()) {
        MuteCostLimit.requireCapacity(pendingState.metadata(), spec, weights);
      }
      enqueueWithinQuota(
          pendingState,
          TaggingFailures.withFirstTry(
              pendingState.metadata(), DoubtfulLinks.sparedBy(request, pendingState.metadata())),
          request.author());
      TaggingFailures.dismissIfOrderedAgain(pendingState, spec, request.author());
    } else if (known.kind() == Job.Kind.UNMUTE && !known.hasEnded()) {
      throw new Refusal(
          Code.CONFLICT,
          "The mute "
              + spec.id()
              + " is being lifted. Order it again once that is done, or now under another id.");
    } else if (!known.spec().predicate().equals(spec.predicate())
        || !Objects.equals(known.spec().tag(), spec.tag())
        || !Objects.equals(known.spec().maxDropped(), spec.maxDropped())
        || (request.isRestored() && readsAnotherNow(known.spec(), spec))) {
      throw new Refusal(
          Code.CONFLICT, "The id " + spec.id() + " is taken by a different job: choose another.");
    }
  }

  /** A repeated order has a later {@code now} too, but a backup's mute brings its own. */
  private static boolean readsAnotherNow(JobSpec known, JobSpec restored) {
    return known.atMillis() != restored.atMillis()
        && !Arrays.equals(CborCodec.encode(known.formula()), CborCodec.encode(restored.formula()));
  }

  /** Returns whether there is such a job. */
  public boolean withdraw(NextControllerState pendingState, ControllerMessages.CancelJob request) {
    Optional<JobRecord> job =
        find(pendingState.metadata(), request.kind(), request.id(), request.earlier());
    job.ifPresent(known -> withdraw(pendingState, request, known));
    return job.isPresent();
  }

  private void withdraw(
      NextControllerState pendingState, ControllerMessages.CancelJob request, JobRecord job) {
    JobSpec spec = job.spec();
    request.author().requireMayChange("job", spec.id(), spec.by());
    boolean inForce =
        job.kind() == Job.Kind.UNMUTE ? job.state() instanceof Failed : job.state() instanceof Done;
    if (inForce && request.kind() == Job.Kind.MUTE) {
      enqueueWithinQuota(
          pendingState,
          new JobSpec(
              Job.Kind.UNMUTE,
              spec.id(),
              spec.predicate(),
              spec.formula(),
              null,
              request.by(),
              request.atMillis()),
          request.author());
    } else if (inForce) {
      throw new Refusal(Code.CONFLICT, "It has taken effect, and is final.");
    } else if (!job.hasEnded() && job.kind() != Job.Kind.UNMUTE) {
      end(pendingState, job, new Cancelled());
    } else {
      TaggingFailures.dismiss(pendingState, failed -> failed.number() == job.number());
    }
  }

  /** Starts jobs, and takes those that have a build one step on. */
  public void reconcile(NextControllerState pendingState, WatchGate watches) {
    markPurged(pendingState);
    PolicyUpdater.cancelOutdatedAging(pendingState);
    ClusterMetadata metadata = pendingState.metadata();
    diskPressure.observe(metadata);
    if (metadata.jobs().current().isPresent()
        && metadata.inheritance().migration().areLinksFinal()) {
      if (!emptyCuts.holdsBackBuild(metadata)) {
        builds.reconcile(pendingState, watches);
      }
      taggings.startNext(pendingState);
    }
  }

  public void counted(
      NextControllerState pendingState,
      ControllerMessages.ReportTaggingCount report,
      WatchGate watches) {
    taggings.counted(pendingState, report, watches);
  }

  public void searched(
      NextControllerState pendingState, ReportCutSearch report, WatchGate watches) {
    emptyCuts.searched(pendingState, report, watches);
  }

  public void checked(NextControllerState pendingState, TagMessages.ReportTagCheck report) {
    tagChecks.checked(pendingState, report);
  }

  /** Adds what users are told of the unfinished jobs. */
  public Jobs reply(ControllerState state, List<JobRecord> found, int retired) {
    var queue = new JobQueue(state.metadata());
    int counting = queue.nextToCount().map(JobRecord::number).orElse(0);
    var progress = new TreeMap<Integer, JobProgress>();
    for (JobRecord job : found) {
      if (job.state() instanceof Running) {
        progress.put(
            job.number(),
            job.number() == counting ? taggings.progress(job) : builds.progress(state));
      }
    }
    return new Jobs(
        found,
        retired,
        progress,
        queue.unfinishedCuts().stream().map(Jobs.UnfinishedCut::of).toList());
  }

  /**
   * The node that received a cut compiled the holds that it knew of, which may have changed since.
   */
  private static void requireCurrentHolds(
      ClusterMetadata metadata, ControllerMessages.SubmitJob request) {
    if (request.spec().kind() == Job.Kind.CUT
        && !request.holds().equals(StoredHold.predicates(metadata.retention().holds()))) {
      throw Refusal.unavailable("The holds have just changed. Send the cut again.");
    }
  }

  private void enqueueWithinQuota(NextControllerState pendingState, JobSpec spec, Author author) {
    ClusterMetadata metadata = pendingState.metadata();
    if (author.role() == Token.Role.ADMIN) {
      enqueue(pendingState, spec);
      return;
    }
    long waitMillis = quotas.waitMillis(spec.by());
    if (waitMillis > 0) {
      throw new Refusal(
          Code.BACKPRESSURE,
          "%s has placed too many jobs. It may place the next in %d s."
              .formatted(Identity.describe(spec.by()), Math.ceilDiv(waitMillis, 1_000)));
    }
    requireFewerWaiting(
        metadata,
        author.role() == Token.Role.HUNTER ? MAX_WAITING_FOR_HUNTERS : MAX_WAITING_FOR_ANALYSTS);
    enqueue(pendingState, spec);
    quotas.charge(spec.by(), CborCodec.encode(spec.formula()).length + spec.predicate().length());
  }

  private static void requireFewerWaiting(ClusterMetadata metadata, int limit) {
    if (metadata.jobs().all().stream().filter(job -> !job.hasEnded()).count() >= limit) {
      throw new Refusal(Code.BACKPRESSURE, limit + " jobs are waiting already.");
    }
  }

  private void enqueue(NextControllerState pendingState, JobSpec spec) {
    ClusterMetadata metadata = pendingState.metadata();
    requireFewerWaiting(metadata, MAX_WAITING);
    JobListLimits.requireMemory(metadata, spec, weights);
    if (spec.kind() == Job.Kind.TAGGING) {
      JobListLimits.requireCapacityForTagging(metadata, spec, weights, purgedEverywhere);
    }
    var job =
        new JobRecord(
            metadata.jobs().placed() + 1,
            spec,
            pendingState.watermark() + 1,
            pendingState.positions(),
            new Queued());
    // The scope is used up only if the job is accepted.
    pendingState.reviseIfItFits(
        spec.kind() == Job.Kind.TAGGING
            ? CutDelays.heeding(metadata.with(job), job)
            : metadata.with(job));
    pendingState.nextWatermark();
  }

  /** A generation that was being built for the job is dropped. Its other jobs start again. */
  public static void end(NextControllerState pendingState, JobRecord job, JobRecord.State outcome) {
    ClusterMetadata metadata = pendingState.metadata().with(job.in(outcome));
    ForestGeneration building = metadata.forests().building();
    pendingState.revise(
        building != null && job.number() <= building.jobsThrough()
            ? metadata.withGenerations(metadata.forests().serving(), null)
            : metadata);
    if (job.kind() == Job.Kind.TAGGING && !(outcome instanceof Done)) {
      TaggingFailures.endedWithoutTags(pendingState, job, outcome);
    }
  }

  private void markPurged(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    // A node with an older metadata version may be about to be given a replica that it does not
    // know of yet.
    int purgedThrough =
        metadata.membership().memberIds().stream()
            .mapToInt(
                node ->
                    liveness
                        .nodeReport(node)
                        .filter(nodeReport -> liveness.knowsPlacements(nodeReport, metadata))
                        .map(NodeReport::purgedThrough)
                        .orElse(0))
            .min()
            .orElse(0);
    purgedEverywhere = Math.max(purgedEverywhere, purgedThrough);
    weights.forget(metadata.jobs().retired());
    for (JobRecord job : metadata.jobs().between(metadata.jobs().settled(), purgedThrough)) {
      if (job.awaitsPurge()) {
        pendingState.revise(pendingState.metadata().with(job.purged()));
      }
    }
  }
}
