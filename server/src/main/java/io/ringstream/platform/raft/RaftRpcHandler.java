package io.ringstream.platform.raft;

import io.ringstream.platform.disk.DiskLedger.Reservation;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.raft.RaftMessages.AppendErasure;
import io.ringstream.platform.raft.RaftMessages.AskHolds;
import io.ringstream.platform.raft.RaftMessages.AskVote;
import io.ringstream.platform.raft.RaftMessages.ConfirmTerm;
import io.ringstream.platform.raft.RaftMessages.Holds;
import io.ringstream.platform.raft.RaftMessages.RaftCall;
import io.ringstream.platform.raft.RaftMessages.RaftReply;
import io.ringstream.platform.raft.RaftMessages.TermConfirmed;
import io.ringstream.platform.raft.RaftMessages.Vote;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.LifeCycle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles Raft requests from a group's candidates and its leader, as far as {@link RejoinGuard},
 * the {@link OpeningFence} and the {@link RecoveryEpoch} allow. Each call blocks until what its
 * reply promises is on disk.
 */
final class RaftRpcHandler {
  private static final Logger LOG = LoggerFactory.getLogger(RaftRpcHandler.class);
  private static final long MAX_LAG_MILLIS = 5_000;

  private static final long ASK_MILLIS = 2_000;
  private static final long ERASE_MILLIS = 10_000;

  private final int group;
  private final RaftServer server;
  private final RatisStateMachine<?> machine;
  private final RejoinGuard rejoinGuard;
  private final OpeningFence fence;
  private final RecoveryEpoch epoch;
  private final FloorCheck floorCheck;
  private final SnapshotEpochGuard snapshotCheck;
  private final MembershipElections elections;
  private final Supplier<RaftServer.Division> division;
  private final LoopRpc endpoint;
  private final LogReservations room;
  private final LeaderWatch leaderWatch;
  private final Runnable onPromise;
  private final Semaphore following = new Semaphore(1);
  private final AtomicBoolean askedForSnapshot = new AtomicBoolean();
  private boolean isShortOfRoom;
  private boolean installed;
  private volatile boolean isInLeadersCall;
  private volatile long leaderCalledMillis = Long.MIN_VALUE / 2;
  // A commit index that the leader has announced, and since when this member has lagged behind it.
  private volatile long owedIndex = -1;
  private volatile long owedSinceMillis;

  RaftRpcHandler(
      int group,
      RaftServer server,
      RatisStateMachine<?> machine,
      RejoinGuard rejoinGuard,
      OpeningFence fence,
      RecoveryEpoch epoch,
      FloorCheck floorCheck,
      SnapshotEpochGuard snapshotCheck,
      MembershipElections elections,
      Supplier<RaftServer.Division> division,
      LoopRpc endpoint,
      LogReservations room,
      LeaderWatch leaderWatch,
      Runnable onPromise) {
    this.leaderWatch = leaderWatch;
    this.onPromise = onPromise;
    this.room = room;
    this.group = group;
    this.server = server;
    this.machine = machine;
    this.rejoinGuard = rejoinGuard;
    this.fence = fence;
    this.epoch = epoch;
    this.floorCheck = floorCheck;
    this.snapshotCheck = snapshotCheck;
    this.elections = elections;
    this.division = division;
    this.endpoint = endpoint;
  }

  /** Whether the leader committed something a while ago that this member has yet to apply. */
  boolean lags() {
    return isShortOf(owedIndex) && endpoint.loop().nowMillis() - owedSinceMillis > MAX_LAG_MILLIS;
  }

  Vote vote(AskVote ask) throws IOException {
    fence.require(ask.from());
    var request = RequestVoteRequestProto.parseFrom(ask.proto());
    requireInEpoch(request.getCandidateTerm());
    LogEntryId last = RatisTransport.idOf(request.getCandidateLastEntry());
    if (!epoch.admits(last) || !floorCheck.mayVoteFor(last)) {
      throw new IOException("the candidate may lack entries that were acknowledged");
    }
    // Ratis's timer also runs while this member syncs what the leader has brought.
    if (request.getPreVote() && isInLeadersCall && !leaderWatch.hasLostLeader()) {
      throw new IOException("the leader is still waiting for this member");
    }
    boolean free = rejoinGuard.votesFreely(RatisTransport.electionTerm(request));
    boolean hasLiveLeader =
        endpoint.loop().nowMillis() - leaderCalledMillis
            < RatisSettings.MIN_ELECTION_TIMEOUT_MILLIS;
    var reply = elections.vote(request, hasLiveLeader, leaderWatch.hasLostLeader()).orElse(null);
    if (reply == null) {
      reply = server.requestVote(request);
    }
    machine.syncLogFolder();
    if (reply.getServerReply().getSuccess()) {
      onPromise.run();
      if (!request.getPreVote()) {
        rejoinGuard.voted(request.getCandidateTerm());
      }
    }
    return new Vote(
        fence.own(),
        reply.toByteArray(),
        rejoinGuard.memory(epoch, free, RatisTransport.idOf(reply.getLastEntry())));
  }

  /** Confirms that this member knows no later term than the leader's. It does not block. */
  TermConfirmed confirm(ConfirmTerm ask) throws IOException {
    fence.require(ask.from());
    long leaderTerm = ask.term();
    requireInEpoch(leaderTerm);
    if (!mayFollow(leaderTerm) || term() > leaderTerm) {
      throw new IOException("there may be a later leader");
    }
    return new TermConfirmed(fence.own());
  }

  /** A trimmed entry cannot be compared, so the reply also names the oldest one that can. */
  Holds holds(AskHolds ask) throws IOException {
    LogEntryId entry = ask.entry();
    LogEntryId snapshot = machine.lastOfSnapshot();
    boolean held = entry.equals(logged(entry.index())) || entry.equals(snapshot);
    LogEntryId first = logged(division.get().getRaftLog().getStartIndex());
    boolean logIsOlder = !first.equals(LogEntryId.NONE) && first.index() < snapshot.index();
    if (!division.get().getInfo().isLeader() || term() != ask.term()) {
      throw new IOException("not the leader of that term");
    }
    return new Holds(held, logIsOlder ? first : snapshot);
  }

  /** Ratis breaks if two calls overlap, as a retry and its late original can after a partition. */
  RaftReply handle(RaftCall call) throws IOException {
    fence.require(call.from());
    if (!following.tryAcquire()) {
      throw new IOException("still busy with the leader's last call");
    }
    try {
      isInLeadersCall = true;
      return handleAlone(call);
    } finally {
      isInLeadersCall = false;
      following.release();
    }
  }

  /** By log matching, a log that has a committed entry has the same entries before it. */
  void commitThrough(LogEntryId committed) {
    if (!following.tryAcquire()) {
      return;
    }
    try {
      RaftServer.Division member = division.get();
      if (member.getInfo().isAlive()
          && !member.getInfo().isLeader()
          && machine.getLifeCycleState() == LifeCycle.State.RUNNING
          && committed.index() > member.getRaftLog().getLastCommittedIndex()
          && committed.equals(logged(committed.index()))) {
        RatisInternals.commit(member, committed);
      }
    } catch (IOException | IllegalStateException | IllegalArgumentException closed) {
      // The log has closed meanwhile. Its next instance asks again.
    } finally {
      following.release();
    }
  }

  private RaftReply handleAlone(RaftCall call) throws IOException {
    MessageLite reply =
        switch (call.verb()) {
          case APPEND -> {
            var request = AppendEntriesRequestProto.parseFrom(call.proto());
            requireMayFollow(request.getServerRequest(), request.getLeaderTerm());
            if (!isShortOf(owedIndex)) {
              owedSinceMillis = endpoint.loop().nowMillis();
              owedIndex = request.getLeaderCommit();
            }
            yield appendIfItFits(request);
          }
          case INSTALL_SNAPSHOT -> {
            var request = InstallSnapshotRequestProto.parseFrom(call.proto());
            requireMayFollow(request.getServerRequest(), request.getLeaderTerm());
            yield install(request);
          }
          case STAND_FOR_ELECTION ->
              server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(call.proto()));
        };
    leaderCalledMillis = endpoint.loop().nowMillis();
    leaderWatch.heard();
    elections.unite();
    if (call.verb() != RaftMessages.Verb.APPEND) {
      machine.syncLogFolder();
    }
    return new RaftReply(fence.own(), reply.toByteArray(), machine.lacksSkippedData());
  }

  /**
   * Entries that were committed without this member need room. New ones have credit from the
   * controller. The controller's own log is small, and a member that lags in it would weaken the
   * whole cluster.
   */
  private AppendEntriesReplyProto appendIfItFits(AppendEntriesRequestProto request)
      throws IOException {
    if (group < 0
        || request.getEntriesCount() == 0
        || request.getEntries(0).getIndex() > request.getLeaderCommit()) {
      return append(request);
    }
    boolean areTheLast = request.getEntriesList().getLast().getIndex() >= request.getLeaderCommit();
    Optional<Reservation> reserved = room.tryReserve(request.getSerializedSize(), areTheLast);
    if (reserved.isEmpty()) {
      return appendNothing(request);
    }
    try (var _ = reserved.get()) {
      AppendEntriesReplyProto reply = append(request);
      room.noteAppended(request.getSerializedSize());
      return reply;
    }
  }

  /**
   * The member still learns which of its own entries are committed. It asks the leader to erase its
   * log, so that a snapshot comes in place of the rest. After a failure Ratis would send these very
   * entries for ever, but it ignores a reply of {@code NOT_LEADER} in its own term.
   */
  private AppendEntriesReplyProto appendNothing(AppendEntriesRequestProto request)
      throws IOException {
    AppendEntriesReplyProto reply = append(request.toBuilder().clearEntries().build());
    if (reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS) {
      return reply;
    }
    if (!isShortOfRoom) {
      isShortOfRoom = true;
      askedForSnapshot.set(false);
      LOG.warn(
          "This disk has no room for what shard {} has missed, so it asks for a snapshot. If the shard has no leader, free some space",
          group);
    }
    if (askedForSnapshot.compareAndSet(false, true)) {
      endpoint
          .peers()
          .call(leaderIn(request.getServerRequest()), new AppendErasure(group), ERASE_MILLIS)
          .whenComplete((_, failure) -> askedForSnapshot.set(failure == null));
    }
    return reply.toBuilder().setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER).build();
  }

  private static int leaderIn(RaftRpcRequestProto header) {
    return RatisTransport.node(RaftPeerId.valueOf(header.getRequestorId()));
  }

  private AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    AppendEntriesReplyProto reply =
        elections.correcting(request.getEntriesList(), () -> server.appendEntries(request));
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS
        && request.getEntriesCount() > 0) {
      isShortOfRoom = false;
      machine.durability().secureAppended(request.getEntriesList().getLast().getIndex());
    } else {
      machine.syncLogFolder();
    }
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
      requireNoLaterVote(request.getLeaderTerm());
    }
    return reply;
  }

  /**
   * Ratis releases its lock between accepting entries and logging them. A vote in between has not
   * seen them, so its candidate may lack them, and they must not count towards a commit.
   */
  private void requireNoLaterVote(long leaderTerm) throws IOException {
    // A vote reads the log and raises the term under this lock.
    synchronized (division.get()) {
      if (term() > leaderTerm) {
        throw new IOException("a later term began during the append");
      }
    }
  }

  /** Ratis would forget to load a snapshot that arrives while the last one is being loaded. */
  private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    if (installed && machine.getLifeCycleState() != LifeCycle.State.RUNNING) {
      throw new IOException("still loading the leader's last snapshot");
    }
    installed = false;
    RaftServer.Division member = server.getDivision(machine.getGroupId());
    if (request.getLeaderTerm() < member.getInfo().getCurrentTerm()) {
      // Ratis refuses a deposed leader's snapshot, yet would take over its list of members.
      return server.installSnapshot(
          request.toBuilder().clearLastRaftConfigurationLogEntryProto().build());
    }
    var incoming = new IncomingSnapshot(member, request);
    if (incoming.isNeedless()) {
      return incoming.alreadyHeld();
    }
    if (member.getInfo().getLastAppliedIndex() < member.getRaftLog().getLastCommittedIndex()) {
      // An entry that is still being applied may be a list of members, and would be written over
      // the snapshot's.
      throw new IOException("still applying its own entries");
    }
    machine.expect(incoming);
    // Ratis swaps the folder, in which the state machine may be saving a snapshot of its own.
    synchronized (machine.getStateMachineStorage()) {
      InstallSnapshotReplyProto reply =
          elections.correcting(List.of(), () -> server.installSnapshot(incoming.forRatis()));
      installed =
          request.getSnapshotChunk().getDone()
              && reply.getResult() == InstallSnapshotResult.SUCCESS;
      if (installed) {
        machine.durability().secureSnapshot();
      }
      return reply;
    }
  }

  private void requireMayFollow(RaftRpcRequestProto header, long leaderTerm) throws IOException {
    requireInEpoch(leaderTerm);
    if (leaderTerm < term()) {
      // Ratis refuses this leader, and its reply makes the leader step down. If this member began
      // an election just before it crashed, that reply is the only news of its term.
      return;
    }
    if (!mayFollow(leaderTerm)) {
      throw new IOException("still rejoining, and not sure that this leader is the newest");
    }
    int leader = leaderIn(header);
    snapshotCheck.requireHeldBy(
        entry -> {
          var ask = new AskHolds(group, leaderTerm, entry);
          Holds reply = RatisTransport.await(endpoint.peers().call(leader, ask, ASK_MILLIS));
          return reply.surely() || SnapshotEpochGuard.precedes(entry, reply.oldest(), this::logged);
        },
        leaderTerm,
        machine.lastApplied());
  }

  /** Returns {@link LogEntryId#NONE} if this member's log has no entry at that index. */
  private LogEntryId logged(long index) {
    return index < 0
        ? LogEntryId.NONE
        : RatisStateMachine.idOf(division.get().getRaftLog().getTermIndex(index));
  }

  private boolean mayFollow(long leaderTerm) {
    return rejoinGuard.mayFollow(leaderTerm) && floorCheck.mayFollow(leaderTerm);
  }

  private void requireInEpoch(long term) throws IOException {
    if (!epoch.includes(term)) {
      throw new IOException("term " + term + " is not in this member's epoch");
    }
  }

  private long term() {
    return division.get().getInfo().getCurrentTerm();
  }

  private boolean isShortOf(long index) {
    return division.get().getInfo().getLastAppliedIndex() < index;
  }
}
