package io.ringstream.controller;

import io.ringstream.api.ConfirmedTime;
import io.ringstream.api.Status;
import io.ringstream.controller.changes.ChangeCollector;
import io.ringstream.controller.changes.ChangeGaps;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.job.JobLogger;
import io.ringstream.controller.protocol.BackupMessages.BackupsResponse;
import io.ringstream.controller.protocol.ControllerMessages.ConfirmTime;
import io.ringstream.controller.protocol.ControllerMessages.GetStatus;
import io.ringstream.controller.protocol.ControllerMessages.Heartbeat;
import io.ringstream.controller.protocol.ControllerMessages.HeartbeatResponse;
import io.ringstream.controller.protocol.IngestFileMessages.MetadataVersion;
import io.ringstream.controller.protocol.RealmMessages.StoredRealms;
import io.ringstream.controller.protocol.RestoreMessages.CurrentRestore;
import io.ringstream.controller.rename.NameDoubts;
import io.ringstream.controller.state.AuditEntryBuilder;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.controller.view.ViewDescriptions;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.rpc.RpcRequest.Done;
import io.ringstream.service.Author;
import io.ringstream.watch.WatchEnvironment;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The Raft leader of the controller, for one uninterrupted term. It holds what the term has learnt,
 * and takes part in each round of the {@link CommitBatcher}. Each subject's requests have a class
 * of their own, such as {@link JobRequests}.
 */
final class ActiveController implements CommitBatcher.Listener {
  /** The author of a read that waits for the next round, as a change does. */
  static final Author READER = Author.cluster(AuditEntryBuilder.CLUSTER);

  private final int self;
  private final long tenureId;
  private final NodeConfig config;
  private final ReplicatedLog<Boolean> log;
  private final EventLoop loop;
  private final InstantSource calendar;
  private final BiConsumer<NextControllerState, NodeLiveness> migration;
  private final CommitBatcher rounds;
  private final ChangeFence fence;
  private final LongPolls polls;
  private final BuildPace pace;
  private final NodeLiveness liveness;
  private final FailureDetector detector;
  private final Heartbeats heartbeats;
  private final HeadReportTracker ringProgress;
  private final ShardReports shardReports;
  private final Reconcilers reconcilers;
  private final MemberRequests members;
  private final WatchCoordinator watches;
  private final ViewDescriptions viewDescriptions;
  private final TimeGuard timeGuard;
  private final ClientMarkCheck clientMarks;
  private final JobLogger jobLogger;
  private final ChangeCollector changes;
  private final ReconcileSchedule schedule;

  ActiveController(
      LoopRpc endpoint,
      ReplicatedLog<Boolean> log,
      ControllerStateMachine machine,
      NodeConfig config,
      long startedMillis,
      ClusterClock calendar,
      BiConsumer<NextControllerState, NodeLiveness> migration,
      WatchEnvironment watchEnvironment) {
    this.self = endpoint.self();
    this.tenureId = watchEnvironment.random().nextLong();
    this.config = config;
    this.log = log;
    this.loop = endpoint.loop();
    this.calendar = calendar;
    this.migration = migration;
    this.timeGuard = new TimeGuard(calendar);
    this.clientMarks = new ClientMarkCheck(loop);
    this.liveness = new NodeLiveness(loop::nowMillis, startedMillis);
    log.silentLeader().ifPresent(last -> liveness.inherit(last.node(), last.silentMillis()));
    this.ringProgress = new HeadReportTracker(loop::nowMillis);
    this.heartbeats = new Heartbeats(endpoint, liveness, () -> calendar.reading().millis());
    this.reconcilers = new Reconcilers(endpoint, config, liveness, ringProgress, heartbeats);
    this.viewDescriptions =
        new ViewDescriptions(
            liveness, ringProgress, reconcilers.builds, reconcilers.rebuilder::isLost);
    this.rounds = new CommitBatcher(log, machine, loop, MinAppendInterval.CONTROLLER_MILLIS, this);
    this.detector = new FailureDetector(endpoint, liveness, () -> rounds.state().metadata());
    this.jobLogger = new JobLogger(rounds.state().metadata());
    this.pace = new BuildPace(loop::nowMillis);
    this.schedule = new ReconcileSchedule(liveness, ringProgress, pace, loop::nowMillis);
    this.polls = new LongPolls(loop, rounds::state, pace);
    this.fence = new ChangeFence(log, loop.nowMillis());
    this.shardReports = new ShardReports(rounds, liveness, ringProgress, fence, loop::nowMillis);
    this.changes =
        new ChangeCollector(
            endpoint, rounds::state, decision -> rounds.pendingRequest(decision, _ -> Done.DONE));
    this.members = new MemberRequests(this, loop);
    this.watches =
        new WatchCoordinator(
            rounds,
            fence,
            loop,
            calendar,
            () -> timeGuard.doubtfulMillis(rounds.state()),
            watchEnvironment,
            config.budget().watchBytes(),
            () ->
                liveness.unusedBytesOfMost(
                    rounds.state().metadata().placements().control().holders()),
            new WatchSwitchGuard.RingHealth(ringProgress, reconcilers.rebuilder::isLost));
    noteArchived(rounds.state());
  }

  boolean hasEnded() {
    return rounds.hasEnded();
  }

  void end() {
    rounds.end();
    detector.stop();
    reconcilers.builds.stop();
  }

  CommitBatcher rounds() {
    return rounds;
  }

  ChangeFence fence() {
    return fence;
  }

  LongPolls polls() {
    return polls;
  }

  NodeLiveness liveness() {
    return liveness;
  }

  HeadReportTracker ringProgress() {
    return ringProgress;
  }

  ChangeCollector changes() {
    return changes;
  }

  ShardReports shardReports() {
    return shardReports;
  }

  Reconcilers reconcilers() {
    return reconcilers;
  }

  MemberRequests members() {
    return members;
  }

  WatchCoordinator watches() {
    return watches;
  }

  ViewDescriptions viewDescriptions() {
    return viewDescriptions;
  }

  TimeGuard timeGuard() {
    return timeGuard;
  }

  ClientMarkCheck clientMarks() {
    return clientMarks;
  }

  /**
   * Makes a change in the next round, unless it is late, and records it under its author's name.
   */
  <R> CompletableFuture<R> decide(
      Author author, Consumer<NextControllerState> change, Function<ControllerState, R> reply) {
    return rounds.pendingRequest(
        next ->
            fence.decide(
                next,
                author,
                () -> next.audit().attribute(author.name(), () -> change.accept(next))),
        reply);
  }

  CompletableFuture<Done> decide(Author author, Consumer<NextControllerState> change) {
    return decide(author, change, _ -> Done.DONE);
  }

  <T> CompletableFuture<T> readMetadata(Function<ClusterMetadata, T> part) {
    return rounds.read(state -> part.apply(state.metadata()));
  }

  CompletableFuture<MetadataVersion> versionAfter(
      Author author, Consumer<NextControllerState> change) {
    return decide(author, change, state -> new MetadataVersion(state.metadata().version()));
  }

  CompletableFuture<CurrentRestore> restore(Author author, Consumer<NextControllerState> change) {
    return decide(author, change, state -> new CurrentRestore(state.metadata().restore()));
  }

  CompletableFuture<BackupsResponse> backups(Author author, Consumer<NextControllerState> change) {
    return decide(
        author,
        change,
        state ->
            new BackupsResponse(
                state.metadata().backups(), state.metadata().placements().shards().size()));
  }

  CompletableFuture<StoredRealms> realms(Author author, Consumer<NextControllerState> change) {
    return decide(
        author,
        change,
        state -> new StoredRealms(state.metadata().version(), state.metadata().naming().realms()));
  }

  CompletableFuture<HeartbeatResponse> heartbeat(Heartbeat beat) {
    hear(beat);
    return polls.hold(state -> Heartbeats.hasNews(beat, state), state -> reply(beat, state));
  }

  void hear(Heartbeat beat) {
    heartbeats.heard(beat, rounds.state().metadata());
    schedule.heard(beat, rounds.state().metadata());
  }

  HeartbeatResponse reply(Heartbeat beat, ControllerState state) {
    return heartbeats.reply(
        beat, state, log.lastCommitted().orElse(beat.testimony().mark().entry()));
  }

  CompletableFuture<ConfirmedTime> confirmTime(ConfirmTime request) {
    ClockVote clocks = heartbeats.clocks();
    List<Integer> voters = rounds.state().metadata().membership().memberIds();
    long millis = clocks.majorityMillis(voters);
    boolean hasJumped = clocks.time(voters).filter(time -> time.jumped()).isPresent();
    return decide(
        request.author(),
        pendingState -> {
          timeGuard.confirm(pendingState, request, millis, hasJumped);
          clocks.accept(millis);
        },
        _ -> new ConfirmedTime(Instant.ofEpochMilli(millis)));
  }

  List<String> policiesWaitingForTime() {
    return timeGuard.waitingPolicies(rounds.state());
  }

  CompletableFuture<Status> status(GetStatus asker) {
    return rounds
        .read(
            state ->
                new StatusBuilder(
                        state, liveness, ringProgress, shardReports.credits(), config.security())
                    .describe(self, asker, watches.warnings())
                    .withMoreWarnings(clientMarks.warnings())
                    .withMoreWarnings(members.warnings(state.metadata()))
                    .withMoreWarnings(heartbeats.clockWarnings(state.metadata())))
        .thenApply(status -> viewDescriptions.addTo(status, rounds.state()))
        .thenApply(status -> timeGuard.describe(status, rounds.state()));
  }

  @Override
  public void beforePendingRequests(NextControllerState pendingState) {
    pendingState.belongTo(tenureId, config.acceptsLoss());
    ClusterMetadata metadata = pendingState.metadata();
    pendingState.audit().date(calendar.instant());
    timeGuard.observe(pendingState);
    if (metadata.inheritance().upgradedMillis() == 0) {
      heartbeats
          .time(metadata)
          .ifPresent(
              time -> pendingState.revise(metadata.withUpgradedMillis(Math.max(1, time.millis()))));
    }
    migration.accept(pendingState, liveness);
    watches.expiries().reconcile(pendingState);
    pendingState.advance(shardReports.reported());
  }

  @Override
  public void afterPendingRequests(NextControllerState pendingState) {
    NameDoubts.reconcile(rounds.state().metadata(), pendingState, calendar.millis());
    watches.renamings().reconcile(pendingState);
    if (schedule.takeTurn(pendingState.metadata())) {
      reconcilers.reconcile(pendingState, rounds.state().metadata(), watches.switchGuard());
    }
    ChangeGaps.write(rounds.state(), pendingState);
  }

  @Override
  public long idleMillis(long usualMillis) {
    return pace.waitMillis(usualMillis);
  }

  /** Whoever waits for news is answered last, when every part knows of it. */
  @Override
  public void committed(ControllerState state) {
    ClusterMetadata metadata = state.metadata();
    pace.committed(metadata);
    liveness.committed(metadata);
    noteArchived(state);
    jobLogger.committed(metadata);
    ringProgress.committed(state);
    watches.committed();
    reconcilers.builds.drive(metadata);
    shardReports.committed(
        state, reconcilers.rebuilder.isLost(metadata.forests().serving()), loop.nowMillis());
    if (heartbeats.takeNewsOfLoss()) {
      polls.releaseAll();
    }
    polls.releaseDue(state);
  }

  private void noteArchived(ControllerState state) {
    liveness.archives().noteArchived(state.metadata().jobs().retired(), state.auditArchived());
  }
}
