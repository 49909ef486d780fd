package io.ringstream.controller;

import io.ringstream.api.Roll;
import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages.AddNode;
import io.ringstream.controller.protocol.ControllerMessages.AskIncarnation;
import io.ringstream.controller.protocol.ControllerMessages.ConfirmTime;
import io.ringstream.controller.protocol.ControllerMessages.GetMetadata;
import io.ringstream.controller.protocol.ControllerMessages.GetStatus;
import io.ringstream.controller.protocol.ControllerMessages.Heartbeat;
import io.ringstream.controller.protocol.ControllerMessages.HeartbeatResponse;
import io.ringstream.controller.protocol.ControllerMessages.Incarnation;
import io.ringstream.controller.protocol.ControllerMessages.MetadataResponse;
import io.ringstream.controller.protocol.NewLeader;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.controller.state.ControllerStateMachine;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Forests;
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
  private static final long SUCCEED_EVERY_MILLIS = 20;

  /**
   * A node of the ring that wins an election first sees the cluster through the loss that caused
   * it. Handing over the lead then costs less than moving a head or a stage, which needs a replay.
   */
  private static final long SHARE_WITH_RING_MILLIS = 10_000;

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
  private long activeSinceMillis;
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
    serveAsLeader();
    endpoint.loop().every(CHECK_EVERY_MILLIS, this::check);
    ScrubSchedule.repeat(endpoint.loop(), config.scrubEvery(), replicaHandle::scrub);
    ScrubSchedule.repeat(endpoint.loop(), config.scrubEvery(), metadataCache::scrub);
  }

  private void serveAsLeader() {
    var leader = new LeaderEndpoint(endpoint, this::activeController);
    ShardReports.serve(leader);
    new GatheredRequests(leader, witnesses).serve();
    RingRequests.serve(leader);
    JobRequests.serve(leader);
    RetentionRequests.serve(leader);
    MemberRequests.serve(leader);
    TokenRequests.serve(leader);
    HistoryRequests.serve(leader);
    ViewRequests.serve(leader);
    ExportRequests.serve(leader);
    new IngestFileUpdater(this::activeController).serve(endpoint);
    new RestoreUpdater(this::activeController).serve(endpoint);
    new BackupUpdater(this::activeController).serve(endpoint);
    new RealmUpdater(this::activeController).serve(endpoint);
    new SignOnUpdater(this::activeController).serve(endpoint);
    WatchCoordinator.serve(endpoint, () -> activeController().watches());
    endpoint.serve(AddNode.class, this::addNode);
    leader.serve(ConfirmTime.class, ActiveController::confirmTime);
    leader.serve(
        GetStatus.class,
        (active, ask) ->
            active.status(ask).thenApply(status -> status.withMoreWarnings(moreWarnings.get())));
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
    return activeController().members().addNode(request);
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
    } else if (metadata.placements().control().holders().contains(config.id())) {
      if (soleMemberGuard.passes(metadata)) {
        ReplicaPlacement placement = metadata.placements().control();
        replicaHandle.take(
            placement.members(),
            placement.joinersOf(config.id()),
            placement.isAtRest(),
            RecoveryEpoch.ONLY);
      }
      replicaHandle
          .taken()
          .ifPresent(
              taken -> taken.log().reconfigure(metadata.placements().control().target(), false));
      replicaHandle.taken().ifPresent(taken -> taken.log().handOver(successors(metadata)));
    } else if (client.isConfirmed(metadata)) {
      replicaHandle.leave();
    }
    succeed();
    if (replicaHandle.taken().flatMap(taken -> taken.log().silentLeader()).isPresent()) {
      // An election is near. No request may come to show its end, since all wait for that leader.
      for (long millis = SUCCEED_EVERY_MILLIS;
          millis < CHECK_EVERY_MILLIS;
          millis += SUCCEED_EVERY_MILLIS) {
        endpoint.loop().after(millis, this::succeed);
      }
    }
  }

  /** The members to which this one should hand the lead. Of two, the other could not call it. */
  private List<Integer> successors(ClusterMetadata metadata) {
    List<Integer> members = metadata.placements().control().target();
    if (isUnfit.getAsBoolean() && members.size() >= ClusterMetadata.REPLICAS) {
      return members.stream().filter(node -> node != config.id()).toList();
    }
    List<Integer> fit = metadataCache.fitToLead(ClusterMetadata.CONTROLLER_GROUP);
    if (metadata.membership().isSlow(config.id())) {
      return fit;
    }
    boolean isSettled =
        activeController != null
            && endpoint.loop().nowMillis() - activeSinceMillis >= SHARE_WITH_RING_MILLIS;
    if (!metadata.isLarge() || !isSettled) {
      return List.of();
    }
    Forests forests = metadata.forests();
    return fit.stream()
        .filter(node -> forests.mainRoleOf(node).compareTo(forests.mainRoleOf(config.id())) < 0)
        .toList();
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
      activeSinceMillis = endpoint.loop().nowMillis();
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
      NewLeader.announce(
          endpoint.peers(),
          activeController.rounds().state().metadata(),
          ClusterMetadata.CONTROLLER_GROUP,
          leading.get().log());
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
