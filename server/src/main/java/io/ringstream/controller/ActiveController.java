package io.ringstream.controller;

import static java.util.Objects.requireNonNull;

import io.ringstream.api.ConfirmedTime;
import io.ringstream.api.Job;
import io.ringstream.api.Refusal;
import io.ringstream.api.Roll;
import io.ringstream.api.Shards;
import io.ringstream.api.Status;
import io.ringstream.api.View;
import io.ringstream.controller.build.BuildReconciler;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.job.JobLogger;
import io.ringstream.controller.job.JobScheduler;
import io.ringstream.controller.protocol.BackupMessages.BackupsResponse;
import io.ringstream.controller.protocol.ControllerMessages.AddNode;
import io.ringstream.controller.protocol.ControllerMessages.AddStage;
import io.ringstream.controller.protocol.ControllerMessages.AuditPage;
import io.ringstream.controller.protocol.ControllerMessages.CancelJob;
import io.ringstream.controller.protocol.ControllerMessages.CheckSecret;
import io.ringstream.controller.protocol.ControllerMessages.CheckedSecret;
import io.ringstream.controller.protocol.ControllerMessages.ConfirmTime;
import io.ringstream.controller.protocol.ControllerMessages.CurrentRevision;
import io.ringstream.controller.protocol.ControllerMessages.GetJobs;
import io.ringstream.controller.protocol.ControllerMessages.GetStatus;
import io.ringstream.controller.protocol.ControllerMessages.Heartbeat;
import io.ringstream.controller.protocol.ControllerMessages.HeartbeatResponse;
import io.ringstream.controller.protocol.ControllerMessages.HistoryPage;
import io.ringstream.controller.protocol.ControllerMessages.HoldList;
import io.ringstream.controller.protocol.ControllerMessages.Jobs;
import io.ringstream.controller.protocol.ControllerMessages.Policies;
import io.ringstream.controller.protocol.ControllerMessages.PollWatermark;
import io.ringstream.controller.protocol.ControllerMessages.PullHistory;
import io.ringstream.controller.protocol.ControllerMessages.ReadAudit;
import io.ringstream.controller.protocol.ControllerMessages.ReadFloor;
import io.ringstream.controller.protocol.ControllerMessages.ReadResponse;
import io.ringstream.controller.protocol.ControllerMessages.ReadRevision;
import io.ringstream.controller.protocol.ControllerMessages.RecordAudit;
import io.ringstream.controller.protocol.ControllerMessages.ReportRingFailure;
import io.ringstream.controller.protocol.ControllerMessages.ReportShardProgress;
import io.ringstream.controller.protocol.ControllerMessages.ReportTaggingCount;
import io.ringstream.controller.protocol.ControllerMessages.RevokeToken;
import io.ringstream.controller.protocol.ControllerMessages.Role;
import io.ringstream.controller.protocol.ControllerMessages.ShardProgressResponse;
import io.ringstream.controller.protocol.ControllerMessages.SubmitJob;
import io.ringstream.controller.protocol.ControllerMessages.Usage;
import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.controller.protocol.HistoryMark;
import io.ringstream.controller.protocol.IngestFileMessages.MetadataVersion;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.protocol.RealmMessages.StoredRealms;
import io.ringstream.controller.protocol.RestoreMessages.CurrentRestore;
import io.ringstream.controller.protocol.ShardCountMessages.GrowShards;
import io.ringstream.controller.protocol.WitnessMessages.CheckMark;
import io.ringstream.controller.reconcile.DirectoryReconciler;
import io.ringstream.controller.reconcile.ForestRebuilder;
import io.ringstream.controller.reconcile.MembershipReconciler;
import io.ringstream.controller.reconcile.ReplicaReconciler;
import io.ringstream.controller.reconcile.RingReconciler;
import io.ringstream.controller.reconcile.RoutingReconciler;
import io.ringstream.controller.reconcile.ShardGrowth;
import io.ringstream.controller.reconcile.ShardQuorumRecovery;
import io.ringstream.controller.reconcile.SlowNodeDetector;
import io.ringstream.controller.state.AuditEntryBuilder;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.DiskRoom;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.state.ShardProgress;
import io.ringstream.controller.view.ViewDescriptions;
import io.ringstream.controller.view.ViewReconciler;
import io.ringstream.metadata.AccessTokens;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.JobAndAuditArchive;
import io.ringstream.metadata.JobRecord;
import io.ringstream.platform.config.NodeAddress;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.config.SecurityConfig;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest.Done;
import io.ringstream.service.Author;
import io.ringstream.service.FencingToken;
import io.ringstream.watch.WatchEnvironment;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The Raft leader of the controller, for one uninterrupted term. It serves requests by passing them
 * to the {@link CommitBatcher}.
 */
final class ActiveController implements CommitBatcher.Listener {
  private static final long NEXT_HEARTBEAT_MILLIS = 1_000;
  private static final long RECONCILE_EVERY_MILLIS = 80;
  private static final long MAX_CREDIT_LINKS = 500_000;

  private final int self;
  private final long tenureId;
  private final boolean acceptsLoss;
  private final ReplicatedLog<Boolean> log;
  private final EventLoop loop;
  private final SecurityConfig security;
  private final InstantSource calendar;
  private final BiConsumer<NextControllerState, NodeLiveness> migration;
  private final CommitBatcher rounds;
  private final NodeLiveness liveness;
  private final FailureDetector detector;
  private final HeadReportTracker ringProgress;
  private final IngestCredits throttle;
  private final RingReconciler ring;
  private final ForestRebuilder rebuilder;
  private final BuildReconciler builds;
  private final ViewReconciler views;
  private final ViewDescriptions viewDescriptions;
  private final ReplicaReconciler replicaReconciler;
  private final ShardGrowth growth;
  private final RoutingReconciler routing;
  private final JobScheduler jobs;
  private final JobLogger jobLogger;
  private final MembershipReconciler members;
  private final ArchiveRetention retention;
  private final ChangeFence fence;
  private final TimeGuard timeGuard;
  private final Heartbeats heartbeats;
  private final ProgressFence progressFence;
  private final WatchCoordinator watches;
  private final SlowNodeDetector slowNodes;
  private final ShardQuorumRecovery recovery;
  private final List<ShardProgress> reported;
  private final BuildPace pace;
  private final LongPolls polls;
  private final ClientMarkCheck clientMarks;
  private @Nullable DiskRoom diskRoom;
  private long nextReconcileMillis = Long.MIN_VALUE;

  ActiveController(
      LoopRpc endpoint,
      ReplicatedLog<Boolean> log,
      ControllerStateMachine machine,
      NodeConfig config,
      long startedMillis,
      ClusterClock calendar,
      BiConsumer<NextControllerState, NodeLiveness> migration,
      WatchEnvironment watchEnvironment) {
    this.security = config.security();
    this.calendar = calendar;
    this.timeGuard = new TimeGuard(calendar);
    this.migration = migration;
    int shards = requireNonNull(machine.state()).metadata().shards().size();
    this.self = endpoint.self();
    this.tenureId = watchEnvironment.random().nextLong();
    this.acceptsLoss = config.acceptsLoss();
    this.log = log;
    this.loop = endpoint.loop();
    this.throttle = new IngestCredits(shards);
    this.liveness = new NodeLiveness(loop::nowMillis, startedMillis);
    this.ringProgress = new HeadReportTracker(loop::nowMillis);
    var directory = new DirectoryReconciler(liveness, config.replaceAfter());
    this.ring = new RingReconciler(liveness, ringProgress, directory, loop::nowMillis);
    this.rebuilder =
        new ForestRebuilder(
            liveness, ringProgress, directory, loop::nowMillis, config.replaceAfter());
    this.replicaReconciler = new ReplicaReconciler(liveness, config.replaceAfter());
    this.growth = new ShardGrowth(liveness);
    this.routing = new RoutingReconciler(liveness, loop::nowMillis);
    this.builds = new BuildReconciler(endpoint, liveness);
    this.views =
        new ViewReconciler(
            liveness,
            ringProgress,
            builds,
            rebuilder::isLost,
            loop::nowMillis,
            config.budget().filterCacheBytes());
    this.viewDescriptions = new ViewDescriptions(liveness, ringProgress, builds, rebuilder::isLost);
    this.jobs = new JobScheduler(liveness, ringProgress, builds, loop::nowMillis);
    this.jobLogger = new JobLogger(requireNonNull(machine.state()).metadata());
    this.retention = new ArchiveRetention(liveness::isUp);
    this.members = new MembershipReconciler(liveness);
    this.slowNodes = new SlowNodeDetector(liveness, loop::nowMillis);
    this.recovery = new ShardQuorumRecovery(liveness);
    this.reported = new ArrayList<>(Collections.nCopies(shards, ShardProgress.NONE));
    this.rounds = new CommitBatcher(log, machine, loop, MinAppendInterval.CONTROLLER_MILLIS, this);
    this.detector =
        new FailureDetector(endpoint, liveness, () -> rounds.state().metadata().memberIds());

    this.heartbeats = new Heartbeats(endpoint, liveness, () -> calendar.reading().millis());
    this.pace = new BuildPace(loop::nowMillis);
    this.polls = new LongPolls(loop, rounds::state, pace);
    this.clientMarks = new ClientMarkCheck(loop);
    this.fence = new ChangeFence(log, loop.nowMillis());
    this.progressFence = new ProgressFence(fence::issue);
    this.watches =
        new WatchCoordinator(
            rounds,
            fence,
            loop,
            calendar,
            () -> timeGuard.doubtfulMillis(rounds.state()),
            watchEnvironment,
            config.budget().watchBytes(),
            new WatchSwitchGuard.RingHealth(ringProgress, rebuilder::isLost));

    liveness
        .archives()
        .noteArchived(rounds.state().metadata().retiredJobs(), rounds.state().auditArchived());
  }

  boolean hasEnded() {
    return rounds.hasEnded();
  }

  void end() {
    rounds.end();
    detector.stop();
    builds.stop();
  }

  ChangeFence fence() {
    return fence;
  }

  TimeGuard timeGuard() {
    return timeGuard;
  }

  WatchCoordinator watches() {
    return watches;
  }

  CompletableFuture<HeartbeatResponse> heartbeat(Heartbeat beat) {
    heartbeats.heard(beat, rounds.state().metadata());
    return polls.hold(
        state -> Heartbeats.hasNews(beat, state),
        state ->
            heartbeats.reply(
                beat, state, log.lastCommitted().orElse(beat.testimony().mark().entry())));
  }

  CompletableFuture<ShardProgressResponse> reached(ReportShardProgress report) {
    int shard = report.shard();
    if (shard >= reported.size()) {
      // Only a later leader can have added that shard.
      throw RpcException.notLeader(RpcException.NOBODY);
    }
    if (progressFence.admits(report)) {
      reported.set(shard, reported.get(shard).with(report));
    }
    FencingToken token = progressFence.tokenOf(shard);
    liveness.noteShort(shard, report.end() < rounds.state().ledger().positions()[shard]);
    throttle.waiting(shard, report.waitingLinks());
    liveness.noteSize(new NodeReport.ShardSize(shard, report.end(), report.storedBytes(), 0));
    diskRoom = null;
    return rounds.afterNextRound(
        state -> {
          if (report.entry().epoch() != state.metadata().placement(shard).epoch().number()) {
            // The watermark ranges may describe other links, which a newer epoch stored at this
            // leader's positions.
            throw Refusal.unavailable("the shard has gone on in a new epoch");
          }
          DiskRoom room = diskRoom(state);
          long credit = Math.min(MAX_CREDIT_LINKS, throttle.creditOf(shard));
          return new ShardProgressResponse(
              state.ledger().positions()[shard],
              state.ledger().stamps().get(shard),
              credit,
              room.isFull(shard),
              liveness.largeBatches().credit(room, shard, report.end(), report.demand()),
              room.greatestCredit(shard),
              token,
              state.metadata().routing().version());
        });
  }

  /** The replies of one round share one count. */
  private DiskRoom diskRoom(ControllerState state) {
    if (diskRoom == null) {
      diskRoom = DiskRoom.of(liveness, state, ringProgress);
    }
    return diskRoom;
  }

  CompletableFuture<WatermarkResponse> poll(PollWatermark poll) {
    if (poll.progress() != null
        && rounds.state().metadata().generation(poll.ringEpoch()).isPresent()) {
      ringProgress.heard(poll.ringEpoch(), poll.progress(), poll.stoodAt());
      ringProgress.heard(poll.ringEpoch(), poll.eras());
    }
    Function<ControllerState, WatermarkResponse> answer =
        state -> {
          ForestGeneration generation = state.metadata().generation(poll.ringEpoch()).orElse(null);
          Role role =
              generation == null
                  ? Role.SUPERSEDED
                  : state.metadata().serves(generation) ? Role.SERVING : Role.BUILDING;
          return new WatermarkResponse(
              state.ledger().ringWatermark(),
              state.ledger().watermark(),
              state.ledger().ringPositions(),
              reported.stream().mapToInt(ShardProgress::leader).toArray(),
              state.metadata().shards().stream()
                  .mapToInt(shard -> shard.epoch().number())
                  .toArray(),
              role,
              generation == null ? 0 : generation.floor(),
              state.metadata().version());
        };
    return poll.fresh()
        ? rounds.read(answer)
        : polls.hold(state -> state.ledger().ringWatermark() > poll.known(), answer);
  }

  CompletableFuture<Done> extend(AddStage request) {
    return rounds.pendingRequest(
        pendingState -> ring.extend(pendingState, request.ringEpoch(), request.stage()),
        _ -> Done.DONE);
  }

  CompletableFuture<Done> broken(ReportRingFailure report) {
    return rounds.pendingRequest(
        pendingState ->
            ring.broken(pendingState, report.ringEpoch(), report.suspect(), report.slowSender()),
        _ -> Done.DONE);
  }

  CompletableFuture<Jobs> place(SubmitJob request) {
    return rounds.pendingRequest(
        by(
            request.author(),
            pendingState -> {
              timeGuard.requireTrustedTime(pendingState, request);
              jobs.place(pendingState, request);
            }),
        state -> find(state, request.spec().kind(), request.spec().id(), request.earlier()));
  }

  /**
   * The order of an unknown job may still be on its way. So its cancellation is accepted, which
   * outdates that order's revision, and only the reply says that there is no such job.
   */
  CompletableFuture<Jobs> withdraw(CancelJob request) {
    var wasKnown = new AtomicBoolean();
    return rounds.pendingRequest(
        by(request.author(), pendingState -> wasKnown.set(jobs.withdraw(pendingState, request))),
        state -> {
          if (!wasKnown.get()) {
            throw JobScheduler.unknown(request.kind(), request.id());
          }
          return find(state, request.kind(), request.id(), request.earlier());
        });
  }

  CompletableFuture<Jobs> find(GetJobs request) {
    // A job must not be seen running above the watermark at which it then takes effect.
    return watches
        .switchGuard()
        .readThawed(state -> find(state, request.kind(), request.id(), request.earlier()));
  }

  CompletableFuture<Done> counted(ReportTaggingCount report) {
    return rounds.pendingRequest(
        pendingState ->
            jobs.counted(
                pendingState,
                report,
                tagging -> watches.switchGuard().prepareTagging(pendingState, tagging)),
        _ -> Done.DONE);
  }

  CompletableFuture<Usage> usage() {
    return rounds.read(jobs::usage);
  }

  CompletableFuture<Policies> policies(Author author, Consumer<NextControllerState> change) {
    return rounds.pendingRequest(
        by(author, change), state -> new Policies(state.metadata().policies()));
  }

  CompletableFuture<ConfirmedTime> confirmTime(ConfirmTime request) {
    ClockVote clocks = heartbeats.clocks();
    List<Integer> members = rounds.state().metadata().memberIds();
    long millis = clocks.majorityMillis(members);
    boolean hasJumped = clocks.time(members).filter(time -> time.jumped()).isPresent();
    return rounds.pendingRequest(
        by(
            request.author(),
            pendingState -> {
              timeGuard.confirm(pendingState, request, millis, hasJumped);
              clocks.accept(millis);
            }),
        _ -> new ConfirmedTime(Instant.ofEpochMilli(millis)));
  }

  List<String> policiesWaitingForTime() {
    return timeGuard.waitingPolicies(rounds.state());
  }

  CompletableFuture<HoldList> holds(Author author, Consumer<NextControllerState> change) {
    return rounds.pendingRequest(
        by(author, change), state -> new HoldList(state.metadata().holds()));
  }

  CompletableFuture<MetadataVersion> versionAfter(
      Author author, Consumer<NextControllerState> change) {
    return rounds.pendingRequest(
        by(author, change), state -> new MetadataVersion(state.metadata().version()));
  }

  CompletableFuture<CurrentRestore> restore(Author author, Consumer<NextControllerState> change) {
    return rounds.pendingRequest(
        by(author, change), state -> new CurrentRestore(state.metadata().restore()));
  }

  CompletableFuture<BackupsResponse> backups(Author author, Consumer<NextControllerState> change) {
    return rounds.pendingRequest(
        by(author, change),
        state -> new BackupsResponse(state.metadata().backups(), state.metadata().shards().size()));
  }

  CompletableFuture<View.Listing> views(Author author, Consumer<NextControllerState> change) {
    return rounds.pendingRequest(by(author, change), viewDescriptions::list);
  }

  CompletableFuture<StoredRealms> realms(Author author, Consumer<NextControllerState> change) {
    return rounds.pendingRequest(
        by(author, change),
        state -> new StoredRealms(state.metadata().version(), state.metadata().realms()));
  }

  CompletableFuture<Roll> changeMembers(
      Author author, BiConsumer<MembershipReconciler, NextControllerState> change) {
    return rounds.pendingRequest(
        by(author, pendingState -> change.accept(members, pendingState)),
        state -> members.roll(state.metadata()));
  }

  /**
   * A node that has just been stopped was last heard at its old address, so this waits for its next
   * heartbeat.
   */
  CompletableFuture<Roll> addNode(AddNode request) {
    var roll = new CompletableFuture<Roll>();
    addOnceHeard(request, loop.nowMillis(), roll);
    return roll;
  }

  private void addOnceHeard(AddNode request, long askedMillis, CompletableFuture<Roll> roll) {
    Optional<NodeAddress> heard = liveness.announcedAfter(request.node(), askedMillis);
    if (hasEnded()) {
      roll.completeExceptionally(RpcException.notLeader(RpcException.NOBODY));
    } else if (heard.isEmpty() && loop.nowMillis() - askedMillis < NEXT_HEARTBEAT_MILLIS) {
      loop.after(RECONCILE_EVERY_MILLIS, () -> addOnceHeard(request, askedMillis, roll));
    } else {
      Futures.relay(
          changeMembers(
              request.author(),
              (all, pendingState) -> all.admit(pendingState, request.node(), heard)),
          roll);
    }
  }

  CompletableFuture<Shards> shards() {
    return rounds.read(state -> growth.describe(state.metadata()));
  }

  CompletableFuture<Shards> growShards(GrowShards request) {
    return rounds.pendingRequest(
        by(request.author(), pendingState -> growth.growTo(pendingState, request.count())),
        state -> growth.describe(state.metadata()));
  }

  CompletableFuture<Done> decide(Author author, Consumer<NextControllerState> change) {
    return rounds.pendingRequest(by(author, change), _ -> Done.DONE);
  }

  CompletableFuture<AccessTokens> tokens(Author author, Consumer<NextControllerState> change) {
    return rounds.pendingRequest(by(author, change), state -> state.metadata().accessTokens());
  }

  CompletableFuture<AccessTokens> revoke(RevokeToken request) {
    return rounds.pendingRequest(
        pendingState -> {
          Runnable revocation = () -> AccessTokenUpdater.revoke(pendingState, request);
          fence.decideRevocation(
              pendingState,
              request.author(),
              () -> pendingState.audit().attribute(request.by(), revocation));
        },
        state -> state.metadata().accessTokens());
  }

  CompletableFuture<CurrentRevision> revision(ReadRevision request) {
    return rounds.read(state -> new CurrentRevision(state.revisions().of(request.subject())));
  }

  <T> CompletableFuture<T> readMetadata(Function<ClusterMetadata, T> part) {
    return rounds.read(state -> part.apply(state.metadata()));
  }

  CompletableFuture<CheckedSecret> check(CheckSecret request) {
    return rounds.read(state -> AuthorCheck.check(state.metadata(), request.sha256()));
  }

  CompletableFuture<Done> checkMark(CheckMark request) {
    return rounds.read(state -> clientMarks.check(state, request));
  }

  HistoryMark mark() {
    return rounds.state().mark(LogEntryId.NONE);
  }

  CompletableFuture<AuditPage> audit(ReadAudit request) {
    return rounds.read(
        state ->
            new AuditPage(
                AuditEntryBuilder.page(state.audit(), request.after(), request.limit()),
                state.auditArchived()));
  }

  CompletableFuture<Done> record(RecordAudit event) {
    return decide(Author.cluster(event.by()), pendingState -> pendingState.audit().record(event));
  }

  HistoryPage archivePage(PullHistory request) {
    liveness.archives().noteSaved(request.node(), request.jobs(), request.audit());
    return retention.pull(rounds.state(), request);
  }

  CompletableFuture<ReadResponse> read() {
    return rounds.read(ActiveController::newest);
  }

  /**
   * The asker may not have heard of a restore. A job that was ordered before it may need to read,
   * and no restored link is saved until that job has ended.
   */
  CompletableFuture<ReadResponse> readFinal() {
    return watches
        .switchGuard()
        .readThawed(
            state -> {
              if (state.metadata().currentJob().isEmpty()) {
                state.metadata().requireRestoredLinks();
              }
              return newest(state);
            });
  }

  /** The floor includes the reports that have been counted, and are yet to be committed. */
  CompletableFuture<LogEntryId> floor(ReadFloor request) {
    progressFence.noteOpened(request);
    return rounds.afterNextRound(
        state ->
            ShardQuorumRecovery.entryToApply(liveness, state, request.shard(), request.node()));
  }

  CompletableFuture<Status> status(GetStatus asker) {
    return rounds
        .read(
            state ->
                new StatusBuilder(state, liveness, ringProgress, throttle, security)
                    .describe(self, asker, watches.warnings())
                    .withMoreWarnings(clientMarks.warnings())
                    .withMoreWarnings(jobs.warnings(state.metadata()))
                    .withMoreWarnings(growth.warnings(state.metadata()))
                    .withMoreWarnings(heartbeats.clockWarnings(state.metadata())))
        .thenApply(status -> viewDescriptions.addTo(status, rounds.state()))
        .thenApply(status -> timeGuard.describe(status, rounds.state()));
  }

  @Override
  public void beforePendingRequests(NextControllerState pendingState) {
    pendingState.belongTo(tenureId, acceptsLoss);
    ClusterMetadata metadata = pendingState.metadata();
    pendingState.audit().date(calendar.instant());
    timeGuard.observe(pendingState);
    if (metadata.upgradedMillis() == 0) {
      heartbeats
          .time(metadata)
          .ifPresent(
              time -> pendingState.revise(metadata.withUpgradedMillis(Math.max(1, time.millis()))));
    }
    migration.accept(pendingState, liveness);
    watches.expiries().reconcile(pendingState);
    pendingState.advance(reported);
  }

  @Override
  public void afterPendingRequests(NextControllerState pendingState) {
    if (loop.nowMillis() >= nextReconcileMillis) {
      nextReconcileMillis = loop.nowMillis() + pace.waitMillis(RECONCILE_EVERY_MILLIS);
      WatchSwitchGuard guard = watches.switchGuard();
      guard.reconcile(pendingState);
      jobs.reconcile(pendingState, building -> guard.prepareJobs(pendingState, building));
      heartbeats.recordStatements(pendingState);
      slowNodes.reconcile(pendingState);
      retention.reconcile(pendingState, jobs.purgedEverywhere());
      rebuilder.reconcile(pendingState);
      views.reconcile(pendingState, building -> guard.prepareRefresh(pendingState, building));
      builds.reconcile(pendingState);
      builds.drive(rounds.state().metadata());
      ring.reconcile(pendingState);
      replicaReconciler.reconcile(pendingState);
      recovery.reconcile(pendingState);
      routing.reconcile(pendingState);
      liveness.stalls().observe(pendingState.metadata(), liveness, loop.nowMillis());
      heartbeats.reconcile(pendingState.metadata());
    }
  }

  @Override
  public long idleMillis(long usualMillis) {
    return pace.waitMillis(usualMillis);
  }

  @Override
  public void committed(ControllerState state) {
    pace.committed(state.metadata());
    int shards = state.metadata().shards().size();
    if (shards > reported.size()) {
      reported.addAll(Collections.nCopies(shards - reported.size(), ShardProgress.NONE));
      throttle.growTo(shards);
    }
    diskRoom = null;
    liveness.committed(state.metadata());
    liveness.archives().noteArchived(state.metadata().retiredJobs(), state.auditArchived());
    jobLogger.committed(state.metadata());
    ringProgress.committed(state);
    watches.committed();
    builds.drive(state.metadata());
    ForestGeneration serving = state.metadata().serving();
    HomeAssignment homes = serving.ring().homes();
    throttle.setLargeRounds(homes != null && homes.usesGrid());
    ringProgress
        .progress(serving)
        .filter(_ -> !rebuilder.isLost(serving))
        .filter(_ -> state.ledger().freeze() == null || !hasReachedFreeze(serving, state))
        .ifPresentOrElse(
            progress ->
                throttle.ringMoves(progress.fed(), state.ledger().saved(), loop.nowMillis()),
            throttle::ringStands);
    throttle.catchUp().committed(state, ringProgress, loop.nowMillis());
    polls.releaseDue(state);
  }

  private boolean hasReachedFreeze(ForestGeneration generation, ControllerState state) {
    return ringProgress.stoodAt(generation) >= state.ledger().ringWatermark();
  }

  private static ReadResponse newest(ControllerState state) {
    return new ReadResponse(
        state.ledger().watermark(), state.ledger().positions(), state.metadata().version());
  }

  private Consumer<NextControllerState> by(Author author, Consumer<NextControllerState> decision) {
    return pendingState ->
        fence.decide(
            pendingState,
            author,
            () ->
                pendingState.audit().attribute(author.name(), () -> decision.accept(pendingState)));
  }

  private Jobs find(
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
        found.size() < JobScheduler.list(metadata, kind).size() ? 0 : metadata.retiredJobs();
    return jobs.reply(state, found, retired);
  }
}
