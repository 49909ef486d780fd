package io.ringstream.platform.raft;

import io.ringstream.platform.raft.RaftMessages.AppendErasure;
import io.ringstream.platform.raft.RaftMessages.AskVote;
import io.ringstream.platform.raft.RaftMessages.ConfirmTerm;
import io.ringstream.platform.raft.RaftMessages.RaftCall;
import io.ringstream.platform.raft.RaftMessages.Verb;
import io.ringstream.platform.raft.RaftMessages.Vote;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries one group's outgoing Ratis messages over {@link Rpc}. Ratis calls it and waits. */
final class RatisTransport implements RaftServerRpc, ServerFactory {
  private static final Logger LOG = LoggerFactory.getLogger(RatisTransport.class);
  private static final String PARAMETER = "ringstream.transport";
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final long CONFIRM_EVERY_MILLIS = RatisSettings.MIN_ELECTION_TIMEOUT_MILLIS / 2;

  private final int group;
  private final Rpc peers;
  private final RecoveryEpoch epoch;
  private final FloorCheck floorCheck;
  private final RejoinGuard rejoinGuard;
  private final OpeningFence fence;
  private final MembershipElections elections;
  private final NextIndexSearch nextIndexSearch = new NextIndexSearch();
  private final AppenderWatch appenders = new AppenderWatch();
  private final Map<Integer, Runnable> joinerChecks = new ConcurrentHashMap<>();
  private final FollowerProgress followers = new FollowerProgress();
  private final Supplier<RejoinGuard.TermAndConfig> standing;
  private final BooleanSupplier snapshotIsSound;
  private final CandidacyCheck candidacy;

  /** Ratis creates this class by its name. It finds the transport among the parameters. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.get(PARAMETER, RatisTransport.class);
    }
  }

  RatisTransport(
      int group,
      Rpc peers,
      RecoveryEpoch epoch,
      FloorCheck floorCheck,
      RejoinGuard rejoinGuard,
      OpeningFence fence,
      MembershipElections elections,
      Supplier<RejoinGuard.TermAndConfig> standing,
      BooleanSupplier snapshotIsSound,
      CandidacyCheck candidacy) {
    this.candidacy = candidacy;
    this.group = group;
    this.peers = peers;
    this.epoch = epoch;
    this.floorCheck = floorCheck;
    this.rejoinGuard = rejoinGuard;
    this.fence = fence;
    this.elections = elections;
    this.standing = standing;
    this.snapshotIsSound = snapshotIsSound;
  }

  static RaftPeerId peerId(int node) {
    return RaftPeerId.valueOf(Integer.toString(node));
  }

  static int node(RaftPeerId id) {
    return Integer.parseInt(id.toString());
  }

  static LogEntryId idOf(TermIndexProto entry) {
    return new LogEntryId(entry.getTerm(), entry.getTerm() == 0 ? -1 : entry.getIndex());
  }

  /** A pre-vote names the candidate's present term, though the election would be in the next. */
  static long electionTerm(RequestVoteRequestProto request) {
    return request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
  }

  FollowerProgress followers() {
    return followers;
  }

  Parameters asParameters() {
    var parameters = new Parameters();
    parameters.put(PARAMETER, this, RatisTransport.class);
    return parameters;
  }

  /**
   * If either side is rejoining, Ratis learns of a vote only once {@link VoteCounter} finds a
   * quorum.
   */
  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    elections.unite();
    candidacy.require(request);
    int voter = addressee(request.getServerRequest());
    Vote vote = await(askVote(voter, request));
    RequestVoteReplyProto reply = replyIn(vote);
    if (!reply.getServerReply().getSuccess()) {
      // The metadata says when a replica closes. Until then, the others may need its links.
      return reply.toBuilder().clearShouldShutdown().build();
    }
    // Ratis counts the candidate's own vote unasked, and the voter's floor may be much older.
    LogEntryId last = idOf(request.getCandidateLastEntry());
    if (!floorCheck.mayVoteFor(last)) {
      throw new IOException("this member may lack entries that were acknowledged");
    }
    boolean free = rejoinGuard.votesFreely(electionTerm(request));
    if (!free || vote.memory() != VoteCounter.Memory.SOUND) {
      List<Set<Integer>> electorates = standing.get().electorates();
      await(
          ParallelMemberRpc.until(
              electorates.stream().flatMap(Set::stream).collect(Collectors.toSet()),
              other ->
                  askVote(other, request)
                      .thenApply(its -> rejoinGuard.weigh(memoryIfGranted(its), last)),
              Map.of(
                  peers.self(),
                  rejoinGuard.memory(epoch, free, last),
                  voter,
                  rejoinGuard.weigh(memoryIfGranted(vote), last)),
              votes ->
                  electorates.stream().allMatch(members -> VoteCounter.elects(members, votes))));
    }
    // Ratis has a rule of its own for voters with empty logs, which VoteCounter replaces. It
    // ignores them even when that is needless, and counts them if the candidate has restarted
    // without a snapshot.
    return reply.toBuilder().clearLastEntry().build();
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    var reply =
        AppendEntriesReplyProto.parseFrom(call(Verb.APPEND, request.getServerRequest(), request));
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.NOT_LEADER
        && reply.getTerm() == request.getLeaderTerm()) {
      // The follower has no room for the entries.
      pause();
    }
    int follower = addressee(request.getServerRequest());
    followers.noteReply(follower, request, reply);
    return nextIndexSearch.corrected(follower, request, reply);
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    try {
      if (request.getSnapshotChunk().getRequestIndex() == 0 && !snapshotIsSound.getAsBoolean()) {
        throw new IOException("the snapshot may be damaged");
      }
      return InstallSnapshotReplyProto.parseFrom(
          call(Verb.INSTALL_SNAPSHOT, request.getServerRequest(), request));
    } catch (IOException failure) {
      pause();
      throw failure;
    }
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        call(Verb.STAND_FOR_ELECTION, request.getServerRequest(), request));
  }

  private CompletableFuture<Vote> askVote(int voter, RequestVoteRequestProto request) {
    var addressed = request.toBuilder();
    addressed.getServerRequestBuilder().setReplyId(peerId(voter).toByteString());
    return fence.call(
        voter, new AskVote(group, fence.own(), addressed.build().toByteArray()), TIMEOUT_MILLIS);
  }

  private static VoteCounter.Memory memoryIfGranted(Vote vote) {
    if (!replyIn(vote).getServerReply().getSuccess()) {
      throw RpcException.declined("the member votes against");
    }
    return vote.memory();
  }

  private static RequestVoteReplyProto replyIn(Vote vote) {
    try {
      return RequestVoteReplyProto.parseFrom(vote.proto());
    } catch (InvalidProtocolBufferException malformed) {
      throw RpcException.unknown("the vote cannot be read");
    }
  }

  private byte[] call(Verb verb, RaftRpcRequestProto header, MessageLite request)
      throws IOException {
    int member = addressee(header);
    var call = new RaftCall(group, fence.own(), verb, request.toByteArray());
    try {
      CompletableFuture<RaftMessages.RaftReply> pending = fence.call(member, call, TIMEOUT_MILLIS);
      while (!endsWithin(pending, CONFIRM_EVERY_MILLIS)) {
        followers.keepInTouch(
            member,
            term -> fence.call(member, new ConfirmTerm(group, fence.own(), term), TIMEOUT_MILLIS));
      }
      RaftMessages.RaftReply reply = await(pending);
      followers.noteData(member, reply.lacksData());
      return reply.proto();
    } catch (IOException failure) {
      joinerChecks.getOrDefault(member, () -> {}).run();
      throw failure;
    }
  }

  private static boolean endsWithin(CompletableFuture<?> call, long millis) {
    try {
      call.get(millis, TimeUnit.MILLISECONDS);
    } catch (TimeoutException _) {
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException _) {
      // The caller reads the outcome.
    }
    return true;
  }

  /** Ratis tries again at once, and would spin for as long as the follower cannot go on. */
  private static void pause() throws IOException {
    await(new CompletableFuture<>().completeOnTimeout(true, 200, TimeUnit.MILLISECONDS));
  }

  private static int addressee(RaftRpcRequestProto header) {
    return node(RaftPeerId.valueOf(header.getReplyId()));
  }

  static <R> R await(CompletableFuture<R> reply) throws IOException {
    try {
      return reply.get();
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException failure) {
      throw new IOException(failure.getCause());
    }
  }

  /** After an erasure, the follower gets a snapshot in place of the entries that cannot be read. */
  @Override
  public LogAppender newLogAppender(
      RaftServer.Division leader, LeaderState state, FollowerInfo follower) {
    int node = node(follower.getId());
    if (appenders.isFailing(node, leader.getInfo().getCurrentTerm(), System.nanoTime())) {
      LOG.warn(
          "Group {} cannot read the entries that node {} needs, so it writes its log anew",
          group,
          node);
      peers.call(peers.self(), new AppendErasure(group), TIMEOUT_MILLIS);
    }
    followers.begin(node, leader.getInfo().getCurrentTerm(), follower);
    joinerChecks.put(node, () -> reviewIfJoining(state, follower));
    return ServerFactory.super.newLogAppender(leader, state, follower);
  }

  /**
   * Ratis looks at a joiner's progress only when that answers, or when the leader is idle. So a
   * busy leader would wait for a dead one for ever. For a joiner, this call only makes it look.
   */
  private static void reviewIfJoining(LeaderState state, FollowerInfo follower) {
    if (state.isFollowerBootstrapping(follower)) {
      state.onFollowerSuccessAppendEntries(follower);
    }
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(0);
  }

  // Rpc owns the sockets and the addresses, so the rest of Ratis's transport has nothing to do.

  @Override
  public void start() {}

  @Override
  public void close() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> added) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}
}
