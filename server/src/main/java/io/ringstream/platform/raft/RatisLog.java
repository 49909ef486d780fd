package io.ringstream.platform.raft;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.platform.disk.CorruptFileException;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.raft.RaftMessages.AppendErasure;
import io.ringstream.platform.raft.RaftMessages.ConfirmTerm;
import io.ringstream.platform.raft.RaftMessages.Opening;
import io.ringstream.platform.raft.RaftMessages.TermConfirmed;
import io.ringstream.platform.raft.RaftMessages.Welcome;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link ReplicatedLog} implemented with Ratis. Each replica has a Ratis server of its own, so
 * that it can fail and close independently.
 */
final class RatisLog<R> implements ReplicatedLog<R>, LeaderWatch.Member {
  private static final Logger LOG = LoggerFactory.getLogger(RatisLog.class);
  private static final long RETRY_MILLIS = 100;
  private static final long CALL_MILLIS = 2_000;

  private static final int MAX_CLOSE_WAITS = 300;

  private final int group;
  private final LoopRpc endpoint;
  private final Path folder;
  private final Executor blocking;
  private final List<Integer> hint;
  private final RecoveryEpoch epoch;
  private final RejoinGuard rejoinGuard;
  private final OpeningFence fence;
  private final FloorCheck floorCheck;
  private final SnapshotEpochGuard snapshotCheck;
  private final RatisStateMachine<R> machine;
  private final RaftGroupId groupId;
  private final RatisTransport transport;
  private final RaftServer server;
  private final GroupReconfigurer reconfigurer;
  private final EntryProposer proposer;
  private final RaftRpcHandler responder;
  private final MembershipElections elections;
  private final LeaderWatch leaderWatch;
  private final EarlyElection earlyElection;
  private volatile RaftServer.@Nullable Division division;

  RatisLog(
      int group,
      Path folder,
      List<Integer> hint,
      RecoveryEpoch epoch,
      @Nullable CopiedLog copy,
      long snapshotBytes,
      ReplicatedStateMachine<R> machine,
      LoopRpc endpoint,
      Executor blocking,
      LogReservations room)
      throws IOException {
    this.group = group;
    this.endpoint = endpoint;
    this.folder = folder;
    this.blocking = blocking;
    this.hint = hint;
    this.epoch = epoch;
    this.floorCheck = new FloorCheck(epoch);
    this.snapshotCheck = new SnapshotEpochGuard(epoch);
    this.rejoinGuard = new RejoinGuard(endpoint.self(), new SecureRandom().nextLong(), copy);
    this.elections = new MembershipElections(this::division, hint, rejoinGuard);
    this.fence = new OpeningFence(group, endpoint.peers(), rejoinGuard.nonce());
    this.machine =
        new RatisStateMachine<>(
            machine,
            rejoinGuard,
            snapshotBytes,
            () -> division != null && isLeader() ? syncedByFollowers().values() : List.of());
    this.groupId = RaftGroupId.valueOf(new UUID(1, Integer.toUnsignedLong(group)));
    // Ratis shuts a member down that stands for election and is not among the members it was given.
    List<RaftPeer> members =
        hint.contains(endpoint.self()) ? GroupReconfigurer.peers(hint) : List.of();
    this.transport =
        new RatisTransport(
            group,
            endpoint.peers(),
            epoch,
            floorCheck,
            rejoinGuard,
            fence,
            elections,
            this::standing,
            () -> isSound(false),
            new CandidacyCheck(this::isStillStalled));
    this.server =
        RaftServer.newBuilder()
            .setServerId(RatisTransport.peerId(endpoint.self()))
            .setGroup(RaftGroup.valueOf(groupId, members))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setProperties(RatisSettings.forFolder(folder))
            .setParameters(transport.asParameters())
            .setStateMachine(this.machine)
            .build();
    this.reconfigurer =
        new GroupReconfigurer(
            server,
            groupId,
            blocking,
            () -> division().getRaftLog().getFlushIndex(),
            this::syncedByFollowers);
    this.proposer = new EntryProposer(server, groupId, blocking);
    this.leaderWatch = new LeaderWatch(group, endpoint, this);
    this.earlyElection =
        new EarlyElection(this::division, this::standing, endpoint.loop(), blocking);
    this.responder =
        new RaftRpcHandler(
            group,
            server,
            this.machine,
            rejoinGuard,
            fence,
            epoch,
            floorCheck,
            snapshotCheck,
            elections,
            this::division,
            endpoint,
            room,
            leaderWatch,
            earlyElection::promised);
  }

  void start(boolean trustDisk, boolean acceptsLoss) throws IOException {
    division = server.getDivision(groupId);
    elections.pause();
    server.start();
    RatisInternals.stopPauseMonitor(server);
    // Ratis would wait for the missing entries for ever.
    SnapshotInfo snapshot = machine.getLatestSnapshot();
    if (division().getRaftLog().getStartIndex()
        > (snapshot == null ? 0 : snapshot.getIndex() + 1)) {
      throw new CorruptFileException(folder, "it does not reach back to its snapshot");
    }
    if (trustDisk && division().getRaftLog().getNextIndex() > 0) {
      rejoinGuard.waive();
      if (acceptsLoss) {
        rejoinGuard.acceptLossAfter(RatisInternals.lastEntry(division()));
      }
    } else if (epoch.vouched()) {
      rejoinGuard.vouch();
    }
    snapshotCheck.opened(machine.lastOfSnapshot(), entryNearestFloor());
    elections.allowStanding();
    elections.resume();
    leaderWatch.start();
    endpoint
        .loop()
        .execute(new RejoinDriver(group, this, hint, rejoinGuard, fence, endpoint)::proceed);
  }

  private LogEntryId entryNearestFloor() {
    var log = division().getRaftLog();
    long index = Math.min(epoch.floor().index(), log.getNextIndex() - 1);
    return index < 0 ? LogEntryId.NONE : RatisStateMachine.idOf(log.getTermIndex(index));
  }

  @Override
  @SuppressWarnings("unchecked") // The state machine wraps each of its results in an Outcome<R>.
  public CompletableFuture<R> append(byte[] entry) {
    return submit(LogEntryCodec.data(entry))
        .thenApply(message -> ((RatisStateMachine.Outcome<R>) message).result());
  }

  @Override
  public boolean isLeader() {
    return division().getInfo().isLeaderReady();
  }

  @Override
  public CompletableFuture<RpcRequest.Done> confirmLeadership() {
    RejoinGuard.TermAndConfig standing = standing();
    if (!isLeader() || term() != standing.term()) {
      return failedFuture(RpcException.notLeader(leader()));
    }
    var ask = new ConfirmTerm(group, fence.own(), standing.term());
    return ParallelMemberRpc.until(
            standing.electorates().stream().flatMap(Set::stream).collect(Collectors.toSet()),
            member -> fence.call(member, ask, CALL_MILLIS),
            Map.of(endpoint.self(), new TermConfirmed(fence.own())),
            agreed ->
                standing.electorates().stream()
                    .allMatch(
                        all -> 2 * all.stream().filter(agreed::containsKey).count() > all.size()))
        .thenApply(_ -> RpcRequest.Done.DONE);
  }

  @Override
  public Optional<LogEntryId> lastCommitted() {
    return Optional.of(machine.lastApplied()).filter(entry -> entry.term() == term());
  }

  @Override
  public Map<Integer, Long> syncedByFollowers() {
    return division().getRaftConf().getCurrentPeers().stream()
        .map(peer -> RatisTransport.node(peer.getId()))
        .filter(node -> node != endpoint.self())
        .collect(Collectors.toMap(node -> node, transport.followers()::syncedBy));
  }

  @Override
  public List<Integer> incompleteFollowers() {
    return syncedByFollowers().keySet().stream()
        .filter(transport.followers()::lacksData)
        .sorted()
        .toList();
  }

  @Override
  public CompletableFuture<RpcRequest.Done> nextFollowerSync() {
    return transport.followers().nextSync();
  }

  @Override
  public Optional<MemberElectionState> candidacy() {
    // Ratis runs no election timer for a new member until it has caught up, so that member would
    // name a lost leader for ever.
    if (leader() != RpcException.NOBODY
        && division().getInfo().getLifeCycleState() != LifeCycle.State.STARTING) {
      return Optional.empty();
    }
    try {
      LogEntryId logged = RatisStateMachine.idOf(division().getRaftLog().getLastEntryTermIndex());
      LogEntryId last = logged.equals(LogEntryId.NONE) ? machine.lastOfSnapshot() : logged;
      return Optional.of(
          new MemberElectionState(
              epoch.number(), last, rejoinGuard.votesFreely(term() + 1), floorCheck.isShort(last)));
    } catch (IllegalStateException | IllegalArgumentException closed) {
      return Optional.empty();
    }
  }

  @Override
  public void learnFloor(LogEntryId acknowledged) {
    floorCheck.learn(acknowledged);
  }

  @Override
  public void commitThrough(LogEntryId acknowledged) {
    blocking.execute(() -> responder.commitThrough(acknowledged));
  }

  @Override
  public void salvage() {
    machine.salvage(division().getRaftLog());
  }

  @Override
  public boolean isReadableIn(int wanted) {
    return epoch.number() >= wanted && snapshotCheck.isSettled(machine.lastApplied());
  }

  @Override
  public int leader() {
    RaftPeerId leader = division().getInfo().getLeaderId();
    return leader == null ? RpcException.NOBODY : RatisTransport.node(leader);
  }

  @Override
  public Optional<SilentLeader> silentLeader() {
    return leaderWatch.silentLeader();
  }

  @Override
  public CompletableFuture<RpcRequest.Done> standAgainst(int lost) {
    return earlyElection.stand(lost, leaderWatch::hasLostLeader);
  }

  @Override
  public boolean isCaughtUp() {
    return rejoinGuard.isOver()
        && leader() != RpcException.NOBODY
        && (isLeader() || !responder.lags());
  }

  @Override
  public Set<Integer> members() {
    RejoinGuard.TermAndConfig standing = standing();
    boolean settled =
        !reconfigurer.isBusy()
            && standing.electorates().size() == 1
            && standing.membersIndex() <= division().getRaftLog().getLastCommittedIndex();
    return settled ? standing.electorates().getFirst() : Set.of();
  }

  @Override
  public void reconfigure(List<Integer> wanted, boolean firstIsReady) {
    Set<Integer> members = members();
    long nowMillis = endpoint.loop().nowMillis();
    boolean isSettled = isLeader() && !members.isEmpty();
    boolean hasStalled =
        division().getInfo().isLeader() && reconfigurer.leaveIfStalled(isSettled, nowMillis);
    if (isSettled && !hasStalled) {
      reconfigurer.reconfigure(members, wanted, firstIsReady, nowMillis);
    }
  }

  private boolean isStillStalled() {
    try {
      return reconfigurer.isStillStalled(division().getRaftLog());
    } catch (IllegalStateException | IllegalArgumentException closed) {
      return false;
    }
  }

  @Override
  public void handOver(List<Integer> successors) {
    if (isLeader()) {
      reconfigurer.leave(
          successors.stream().filter(members()::contains).toList(), endpoint.loop().nowMillis());
    }
  }

  @Override
  public CompletableFuture<RpcRequest.Done> erase() {
    return new LogEraser(group, this, machine, endpoint, blocking).start();
  }

  @Override
  public void scrub() {
    isSound(true);
  }

  @Override
  public boolean isAlive() {
    return division().getInfo().isAlive() && !snapshotCheck.hasDiverged() && !fence.mustReopen();
  }

  @Override
  public void close() {
    if (fence.mustReopen()) {
      LOG.warn(
          "Another process has rejoined group {} with this node's id, so this one rejoins too",
          group);
    }
    boolean diverged = snapshotCheck.hasDiverged();
    if (diverged) {
      salvage();
    }
    if (division != null) {
      RatisInternals.stopEvicting(division);
    }
    try {
      server.close();
    } catch (IOException | RuntimeException failure) {
      LOG.warn("Group {} did not close cleanly", group, failure);
    }
    // If Ratis began to close by itself, it may hold the folder's lock a little longer.
    for (int waits = 0; waits < MAX_CLOSE_WAITS && isClosing(); waits++) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MILLIS));
    }
    machine.releaseFolder();
    if (diverged) {
      LOG.warn(
          "The replica of group {} may hold entries that were never acknowledged and that the others went on without, so it will be copied from them",
          group);
      RaftReplicaHandle.setAside(folder);
    }
  }

  RatisStateMachine<R> machine() {
    return machine;
  }

  RaftRpcHandler responder() {
    return responder;
  }

  /** The fence closes before the term is read. */
  Welcome welcome(Opening rejoining) {
    var openings = fence.welcome(rejoining);
    return new Welcome(standing(), openings);
  }

  LeaderWatch leaderWatch() {
    return leaderWatch;
  }

  OpeningFence fence() {
    return fence;
  }

  RejoinGuard.TermAndConfig standing() {
    RaftConfiguration conf = elections.logged();
    List<Set<Integer>> electorates = MembershipElections.electorates(conf);
    long term = term();
    boolean hasForgotten = rejoinGuard.isCopy() || isEmptyWithoutWitness();
    return electorates.isEmpty() || elections.isOutgrown(conf)
        ? new RejoinGuard.TermAndConfig(term, -1, List.of(Set.copyOf(hint)), hasForgotten)
        : new RejoinGuard.TermAndConfig(term, conf.getLogEntryIndex(), electorates, hasForgotten);
  }

  /** Every log begins with a list of members, which a snapshot keeps. */
  private boolean isEmptyWithoutWitness() {
    return epoch.kind() == RecoveryEpoch.Kind.UNWITNESSED
        && elections.logged().getLogEntryIndex() < 0;
  }

  CompletableFuture<Message> submit(ByteString entry) {
    if (!isLeader()) {
      return failedFuture(RpcException.notLeader(leader()));
    }
    return proposer.propose(entry);
  }

  /**
   * The state machine has all that the files hold, so an erasure repairs them: it replaces every
   * one.
   */
  private boolean isSound(boolean entriesToo) {
    try {
      RaftLogVerifier.checkSnapshots(folder);
      if (entriesToo) {
        machine.durability().scrub();
        RaftLog log = division().getRaftLog();
        long written = log.getFlushIndex();
        // A log that has closed meanwhile would throw if it were asked.
        RaftLogVerifier.checkAllEntries(
            folder,
            index -> index > written && (!isAlive() || index < log.getNextIndex()),
            index ->
                index <= Math.min(written, log.getFlushIndex())
                    && written > machine.lastOfSnapshot().index());
      }
      return true;
    } catch (IOException | UncheckedIOException damage) {
      LOG.info("Group {} writes its log anew: {}", group, damage.getMessage());
      endpoint.call(leader(), new AppendErasure(group), CALL_MILLIS);
      return false;
    }
  }

  private boolean isClosing() {
    return division != null && division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING;
  }

  private long term() {
    return division().getInfo().getCurrentTerm();
  }

  RaftServer.Division division() {
    return requireNonNull(division);
  }
}
