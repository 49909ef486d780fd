package io.ringstream.controller;

import io.ringstream.api.Roll;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.job.HoldUpdater;
import io.ringstream.controller.job.PolicyUpdater;
import io.ringstream.controller.protocol.ControllerMessages.AddNode;
import io.ringstream.controller.protocol.ControllerMessages.AddStage;
import io.ringstream.controller.protocol.ControllerMessages.AskIncarnation;
import io.ringstream.controller.protocol.ControllerMessages.CancelJob;
import io.ringstream.controller.protocol.ControllerMessages.CheckSecret;
import io.ringstream.controller.protocol.ControllerMessages.ConfirmTime;
import io.ringstream.controller.protocol.ControllerMessages.DrainNode;
import io.ringstream.controller.protocol.ControllerMessages.GetJobs;
import io.ringstream.controller.protocol.ControllerMessages.GetMetadata;
import io.ringstream.controller.protocol.ControllerMessages.GetStatus;
import io.ringstream.controller.protocol.ControllerMessages.Heartbeat;
import io.ringstream.controller.protocol.ControllerMessages.HeartbeatResponse;
import io.ringstream.controller.protocol.ControllerMessages.Incarnation;
import io.ringstream.controller.protocol.ControllerMessages.IssueFence;
import io.ringstream.controller.protocol.ControllerMessages.LiftHold;
import io.ringstream.controller.protocol.ControllerMessages.LimitToken;
import io.ringstream.controller.protocol.ControllerMessages.ListHolds;
import io.ringstream.controller.protocol.ControllerMessages.ListNodes;
import io.ringstream.controller.protocol.ControllerMessages.ListPolicies;
import io.ringstream.controller.protocol.ControllerMessages.ListTokens;
import io.ringstream.controller.protocol.ControllerMessages.MetadataResponse;
import io.ringstream.controller.protocol.ControllerMessages.OfferToken;
import io.ringstream.controller.protocol.ControllerMessages.PollWatermark;
import io.ringstream.controller.protocol.ControllerMessages.PullHistory;
import io.ringstream.controller.protocol.ControllerMessages.ReadAudit;
import io.ringstream.controller.protocol.ControllerMessages.ReadFinalWatermark;
import io.ringstream.controller.protocol.ControllerMessages.ReadFloor;
import io.ringstream.controller.protocol.ControllerMessages.ReadRevision;
import io.ringstream.controller.protocol.ControllerMessages.ReadUsage;
import io.ringstream.controller.protocol.ControllerMessages.ReadWatermark;
import io.ringstream.controller.protocol.ControllerMessages.RecordAudit;
import io.ringstream.controller.protocol.ControllerMessages.RemoveNode;
import io.ringstream.controller.protocol.ControllerMessages.RemovePolicy;
import io.ringstream.controller.protocol.ControllerMessages.ReportRingFailure;
import io.ringstream.controller.protocol.ControllerMessages.ReportShardProgress;
import io.ringstream.controller.protocol.ControllerMessages.ReportTaggingCount;
import io.ringstream.controller.protocol.ControllerMessages.RevokeToken;
import io.ringstream.controller.protocol.ControllerMessages.SetHold;
import io.ringstream.controller.protocol.ControllerMessages.SetPolicy;
import io.ringstream.controller.protocol.ControllerMessages.SetToken;
import io.ringstream.controller.protocol.ControllerMessages.SetTokenExpiry;
import io.ringstream.controller.protocol.ControllerMessages.SubmitJob;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.protocol.ShardCountMessages.CountShards;
import io.ringstream.controller.protocol.ShardCountMessages.GrowShards;
import io.ringstream.controller.protocol.UpgradeMessages.RaiseFeatureLevel;
import io.ringstream.controller.protocol.WitnessMessages.CheckMark;
import io.ringstream.controller.protocol.WitnessMessages.ReadMark;
import io.ringstream.controller.state.AuditEntryBuilder;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.metadata.ReplicaPlacement;
import io.ringstream.model.Label;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ScrubSchedule;
import io.ringstream.platform.raft.RaftReplicaHandle;
import io.ringstream.platform.raft.RecoveryEpoch;
import io.ringstream.platform.raft.ReplicatedLog;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.service.Author;
import io.ringstream.watch.WatchEnvironment;
import io.ringstream.watch.WatchMemory;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of the controller, if it has one. It keeps the Raft log, and runs the {@link
 * ActiveController} while it is the leader.
 */
public final class ControllerReplica {

  private static final long SNAPSHOT_BYTES = 4 << 20;
  private static final long CHECK_EVERY_MILLIS = 200;
  private static final Author READER = Author.cluster(AuditEntryBuilder.CLUSTER);

  private final NodeConfig config;
  private final long startedMillis;
  private final LoopRpc endpoint;
  private final MetadataCache metadataCache;
  private final ControllerClient client;
  private final ClusterClock calendar;
  private final ClusterFounder founder;
  private final WatchEnvironment watches;
  private final RaftReplicaHandle<Boolean, ControllerStateMachine> replicaHandle;
  private final BiConsumer<NextControllerState, NodeLiveness> migration;
  private final SoleMemberGuard soleMemberGuard;
  private final WitnessCheck witnesses;
  private @Nullable ActiveController activeController;
  private volatile Supplier<List<String>> moreWarnings = List::of;
  private volatile BooleanSupplier isUnfit = () -> false;

  public ControllerReplica(
      NodeConfig config,
      long incarnation,
      LoopRpc endpoint,
      EventLoop maintenance,
      ReplicatedLog.Factory logs,
      MetadataCache metadataCache,
      ControllerClient client,
      ClusterClock calendar,
      Supplier<Label> newKey,
      WatchEnvironment watches,
      BiConsumer<NextControllerState, NodeLiveness> migration) {
    this.migration = migration;
    this.calendar = calendar;
    this.config = config;
    this.startedMillis = endpoint.loop().nowMillis();
    this.endpoint = endpoint;
    this.metadataCache = metadataCache;
    this.client = client;
    this.watches = watches;
    this.replicaHandle =
        new RaftReplicaHandle<>(
            ClusterMetadata.CONTROLLER_GROUP,
            config.data().resolve("control"),
            SNAPSHOT_BYTES,
            logs,
            maintenance,
            ControllerStateMachine::new);
    this.founder =
        new ClusterFounder(config, endpoint.loop(), client, replicaHandle, newKey, calendar);
    metadataCache.watch(endpoint.loop(), _ -> founder.noteCluster());
    this.soleMemberGuard = new SoleMemberGuard(config, endpoint, metadataCache, replicaHandle);
    new Invitations(config, endpoint, metadataCache, client);
    this.witnesses = new WitnessCheck(config, endpoint, client.witness(), replicaHandle::taken);
    client
        .witness()
        .start(new LoopRpc(endpoint.peers(), maintenance), config.scrubEvery().toMillis());
    endpoint
        .loop()
        .execute(
            () -> Optional.ofNullable(metadataCache.latest()).ifPresent(witnesses::callTheRoll));
    endpoint
        .peers()
        .serve(
            AskIncarnation.class,
            _ -> CompletableFuture.completedFuture(new Incarnation(incarnation)));
    endpoint.answer(GetMetadata.class, this::metadataResponse);
    endpoint.serve(Heartbeat.class, this::heartbeat);
    endpoint.serve(ReportShardProgress.class, request -> activeController().reached(request));
    endpoint.serve(PollWatermark.class, request -> activeController().poll(request));
    endpoint.serve(AddStage.class, request -> activeController().extend(request));
    endpoint.serve(ReportRingFailure.class, request -> activeController().broken(request));
    endpoint.answer(IssueFence.class, ask -> activeController().fence().issue(ask.subject()));
    endpoint.serve(ReadRevision.class, request -> activeController().revision(request));
    endpoint.answer(ReadMark.class, _ -> activeController().mark());
    endpoint.serve(CheckMark.class, request -> activeController().checkMark(request));
    endpoint.serve(SubmitJob.class, request -> activeController().place(request));
    endpoint.serve(CancelJob.class, request -> activeController().withdraw(request));
    endpoint.serve(ReadUsage.class, _ -> activeController().usage());
    endpoint.serve(ReportTaggingCount.class, request -> activeController().counted(request));
    endpoint.serve(GetJobs.class, request -> activeController().find(request));
    endpoint.serve(
        SetPolicy.class,
        request ->
            activeController()
                .policies(
                    request.author(),
                    pendingState ->
                        TimeGuard.settingPolicy(
                            pendingState,
                            request,
                            () -> PolicyUpdater.set(pendingState, request))));
    endpoint.serve(ConfirmTime.class, request -> activeController().confirmTime(request));
    endpoint.serve(
        RemovePolicy.class,
        request ->
            activeController()
                .policies(
                    request.author(),
                    pendingState -> PolicyUpdater.remove(pendingState, request.id())));
    endpoint.serve(
        SetHold.class,
        set ->
            activeController()
                .holds(set.author(), pendingState -> HoldUpdater.set(pendingState, set)));
    endpoint.serve(
        LiftHold.class,
        lift ->
            activeController()
                .holds(lift.author(), pendingState -> HoldUpdater.lift(pendingState, lift)));
    endpoint.serve(ListHolds.class, _ -> activeController().holds(READER, _ -> {}));
    endpoint.serve(ListPolicies.class, _ -> activeController().policies(READER, _ -> {}));
    endpoint.serve(CountShards.class, _ -> activeController().shards());
    endpoint.serve(GrowShards.class, ask -> activeController().growShards(ask));
    endpoint.serve(AddNode.class, this::addNode);
    endpoint.serve(
        DrainNode.class,
        ask ->
            activeController()
                .changeMembers(
                    ask.author(), (all, pendingState) -> all.drain(pendingState, ask.node())));
    endpoint.serve(
        RemoveNode.class,
        ask ->
            activeController()
                .changeMembers(
                    ask.author(), (all, pendingState) -> all.remove(pendingState, ask.node())));
    endpoint.serve(
        RaiseFeatureLevel.class,
        raise ->
            activeController()
                .decide(
                    raise.author(),
                    pendingState -> FeatureLevelUpdater.raise(pendingState, raise)));
    endpoint.serve(ListNodes.class, _ -> activeController().changeMembers(READER, (_, _) -> {}));
    new IngestFileUpdater(this::activeController).serve(endpoint);
    new RestoreUpdater(this::activeController).serve(endpoint);
    new BackupUpdater(this::activeController).serve(endpoint);
    new RealmUpdater(this::activeController).serve(endpoint);
    new SignOnUpdater(this::activeController).serve(endpoint);
    new ViewRequests(this::activeController).serve(endpoint);
    endpoint.serve(
        SetToken.class,
        set ->
            activeController()
                .tokens(set.author(), pendingState -> AccessTokenUpdater.set(pendingState, set)));
    endpoint.serve(
        LimitToken.class,
        limit ->
            activeController()
                .tokens(
                    limit.author(), pendingState -> AccessTokenUpdater.limit(pendingState, limit)));
    endpoint.serve(
        OfferToken.class,
        offer ->
            activeController()
                .tokens(
                    Author.cluster(offer.token().createdBy()),
                    pendingState -> AccessTokenUpdater.offer(pendingState, offer)));
    endpoint.serve(
        SetTokenExpiry.class,
        ask ->
            activeController()
                .tokens(
                    ask.author(), pendingState -> AccessTokenUpdater.expire(pendingState, ask)));
    endpoint.serve(RevokeToken.class, revoke -> activeController().revoke(revoke));
    endpoint.serve(CheckSecret.class, request -> activeController().check(request));
    endpoint.serve(ListTokens.class, _ -> activeController().tokens(READER, _ -> {}));
    WatchCoordinator.serve(endpoint, () -> activeController().watches());
    endpoint.serve(RecordAudit.class, request -> activeController().record(request));
    endpoint.answer(PullHistory.class, request -> activeController().archivePage(request));
    endpoint.serve(ReadAudit.class, request -> activeController().audit(request));
    endpoint.serve(ReadWatermark.class, _ -> activeController().read());
    endpoint.serve(ReadFinalWatermark.class, _ -> activeController().readFinal());
    endpoint.serve(ReadFloor.class, request -> activeController().floor(request));
    endpoint.serve(
        GetStatus.class,
        request ->
            activeController()
                .status(request)
                .thenApply(status -> status.withMoreWarnings(moreWarnings.get())));
    endpoint.loop().every(CHECK_EVERY_MILLIS, this::check);
    ScrubSchedule.repeat(endpoint.loop(), config.scrubEvery(), replicaHandle::scrub);
    ScrubSchedule.repeat(endpoint.loop(), config.scrubEvery(), metadataCache::scrub);
  }

  /**
   * Policies and the migration run beside the active controller, whose status has their warnings.
   */
  public void reportWarnings(Supplier<List<String>> warnings) {
    moreWarnings = warnings;
  }

  /** A leader that nobody can call, or whose disk hangs, could not mark itself in the metadata. */
  public void resignWhile(BooleanSupplier unfit) {
    isUnfit = unfit;
  }

  /** The heap that watches take here. A node outside the controller may have all but the alerts. */
  public long watchBytes() {
    return replicaHandle
        .taken()
        .map(taken -> taken.machine().state())
        .map(state -> WatchMemory.bytesOf(state.watches()))
        .orElse(config.budget().watchBytes() - WatchMemory.ALERT_BYTES);
  }

  /** Whether that policy must wait until an admin confirms the time. Only the leader can tell. */
  public boolean waitsForTime(String policy) {
    return activeController == null || activeController.policiesWaitingForTime().contains(policy);
  }

  public boolean isActive() {
    return activeController != null && !activeController.hasEnded();
  }

  public Optional<NodeReport.ReplicaStatus> nodeReport() {
    if (replicaHandle.isLeaving()) {
      return Optional.of(NodeReport.ReplicaStatus.closed(ClusterMetadata.CONTROLLER_GROUP));
    }
    return replicaHandle
        .taken()
        .map(
            taken ->
                NodeReport.ReplicaStatus.of(ClusterMetadata.CONTROLLER_GROUP, taken.log(), true));
  }

  private CompletableFuture<Roll> addNode(AddNode request) {
    ActiveController active = activeController();
    soleMemberGuard.requireListed(request.node());
    return active.addNode(request);
  }

  private CompletableFuture<HeartbeatResponse> heartbeat(Heartbeat beat) {
    witnesses.hear(beat.node().id(), beat.testimony());
    ActiveController active = activeController();
    return witnesses.admits(beat.testimony())
        ? active.heartbeat(beat)
        : witnesses.turnAway(beat.testimony());
  }

  private void check() {
    witnesses.review();
    ClusterMetadata metadata = metadataCache.latest();
    if (metadata == null) {
      founder.lookForCluster();
    } else if (metadata.control().holders().contains(config.id())) {
      if (soleMemberGuard.passes(metadata)) {
        ReplicaPlacement placement = metadata.control();
        replicaHandle.take(
            placement.members(),
            placement.joinersOf(config.id()),
            placement.isAtRest(),
            RecoveryEpoch.ONLY);
      }
      replicaHandle
          .taken()
          .ifPresent(taken -> taken.log().reconfigure(metadata.control().target(), false));
      replicaHandle.taken().ifPresent(taken -> taken.log().handOver(successors(metadata)));
    } else if (client.isConfirmed(metadata)) {
      replicaHandle.leave();
    }
    succeed();
  }

  /** The members to which this one should hand the lead. Of two, the other could not call it. */
  private List<Integer> successors(ClusterMetadata metadata) {
    List<Integer> members = metadata.control().target();
    if (isUnfit.getAsBoolean() && members.size() >= ClusterMetadata.REPLICAS) {
      return members.stream().filter(node -> node != config.id()).toList();
    }
    return metadata.isSlow(config.id())
        ? metadataCache.fitToLead(ClusterMetadata.CONTROLLER_GROUP)
        : List.of();
  }

  private MetadataResponse metadataResponse(GetMetadata ask) {
    ClusterMetadata metadata = metadataCache.latest();
    if (metadata != null && soleMemberGuard.mustKeepSilent(metadata)) {
      throw RpcException.declined("this node is opening its log of the controller");
    }
    return new MetadataResponse(
        metadata == null ? null : PeerMetadata.passOn(config.id(), metadata, ask).orElse(null),
        founder.cofounders(),
        client.isControllerReachable(),
        config.zone());
  }

  /**
   * Starts or stops the active controller when this replica gains or loses Raft leadership. It runs
   * only while no witness objects.
   */
  private void succeed() {
    var leading =
        replicaHandle
            .taken()
            .filter(taken -> taken.log().isLeader() && taken.machine().state() != null);
    if (activeController != null
        && (leading.isEmpty() || activeController.hasEnded() || witnesses.hasObjections())) {
      activeController.end();
      activeController = null;
    }
    if (leading.isEmpty()) {
      witnesses.notLeading();
    } else if (activeController == null && witnesses.clears(leading.get())) {
      activeController =
          new ActiveController(
              endpoint,
              leading.get().log(),
              leading.get().machine(),
              config,
              startedMillis,
              calendar,
              migration,
              watches);
    }
  }

  private ActiveController activeController() {
    succeed();
    if (activeController == null) {
      witnesses.requireNotGoneBack();
      int leader = replicaHandle.taken().map(taken -> taken.log().leader()).orElse(client.leader());
      throw RpcException.notLeader(leader == config.id() ? RpcException.NOBODY : leader);
    }
    return activeController;
  }
}
