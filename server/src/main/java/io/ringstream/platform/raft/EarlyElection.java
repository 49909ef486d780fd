package io.ringstream.platform.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Begins an election before Ratis's timer would, in the way that a leader hands over: Ratis is told
 * to stand, as if by the lost leader. That skips Ratis's pre-vote, so this holds one first, and a
 * member that alone cannot reach its leader deposes nobody. {@link CandidacyCheck} keeps Ratis from
 * repeating the election without one.
 */
final class EarlyElection {
  /** The followers lose their leader at the same moment, and would split the vote. */
  private static final long TURN_MILLIS = 30;

  /** A member that has promised its vote leaves this long to that candidate. */
  private static final long YIELD_MILLIS = 300;

  private final Supplier<RaftServer.Division> division;
  private final Supplier<RejoinGuard.TermAndConfig> standing;
  private final EventLoop loop;
  private final Executor blocking;
  private volatile long promisedMillis = Long.MIN_VALUE / 2;

  EarlyElection(
      Supplier<RaftServer.Division> division,
      Supplier<RejoinGuard.TermAndConfig> standing,
      EventLoop loop,
      Executor blocking) {
    this.division = division;
    this.standing = standing;
    this.loop = loop;
    this.blocking = blocking;
  }

  /** Notes that this member has granted another's pre-vote. */
  void promised() {
    promisedMillis = loop.nowMillis();
  }

  /** A group that is changing its members is left to Ratis's timers. */
  CompletableFuture<Done> stand(int lost, BooleanSupplier isStillLost) {
    int self = RatisTransport.node(division.get().getId());
    List<Set<Integer>> electorates = standing.get().electorates();
    if (electorates.size() != 1 || !electorates.getFirst().contains(self)) {
      return completedFuture(Done.DONE);
    }
    Set<Integer> members = electorates.getFirst();
    long turn = members.stream().filter(node -> node != lost && node < self).count();
    return loop.pause(turn * TURN_MILLIS)
        .thenComposeAsync(_ -> poll(self, lost, members, isStillLost), blocking);
  }

  /** Ratis takes the order only in the term of the log's last entry, so once for each leader. */
  private CompletableFuture<Done> poll(
      int self, int lost, Set<Integer> members, BooleanSupplier isStillLost) {
    RaftServer.Division member = division.get();
    TermIndex last = member.getRaftLog().getLastEntryTermIndex();
    if (last == null
        || last.getTerm() != member.getInfo().getCurrentTerm()
        || !member.getInfo().isFollower()
        || loop.nowMillis() - promisedMillis < YIELD_MILLIS) {
      return completedFuture(Done.DONE);
    }
    return ParallelMemberRpc.until(
            members.stream().filter(node -> node != lost).toList(),
            voter -> CompletableFuture.supplyAsync(() -> askPreVote(self, voter, last), blocking),
            Map.of(self, Done.DONE),
            granted -> 2 * granted.size() > members.size())
        .thenApplyAsync(
            _ -> isStillLost.getAsBoolean() ? begin(lost, self, last) : Done.DONE, blocking);
  }

  private Done askPreVote(int self, int voter, TermIndex last) {
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(header(self, voter))
            .setCandidateTerm(last.getTerm())
            .setCandidateLastEntry(last.toProto())
            .setPreVote(true);
    try {
      var reply = division.get().getRaftServer().getServerRpc().requestVote(request.build());
      if (reply.getServerReply().getSuccess() && reply.getTerm() <= last.getTerm()) {
        return Done.DONE;
      }
      throw RpcException.declined("the member votes against");
    } catch (IOException failure) {
      throw RpcException.unknown(failure.toString());
    }
  }

  private Done begin(int lost, int self, TermIndex last) {
    var order =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(header(lost, self))
            .setLeaderLastEntry(last.toProto());
    try {
      division.get().getRaftServer().startLeaderElection(order.build());
      return Done.DONE;
    } catch (IOException failure) {
      throw RpcException.unknown(failure.toString());
    }
  }

  private RaftRpcRequestProto.Builder header(int from, int to) {
    var header =
        RaftRpcRequestProto.newBuilder()
            .setRequestorId(RatisTransport.peerId(from).toByteString())
            .setReplyId(RatisTransport.peerId(to).toByteString());
    header.getRaftGroupIdBuilder().setId(division.get().getMemberId().getGroupId().toByteString());
    return header;
  }
}
