package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.FOUNDERS;
import static io.ringstream.platform.raft.InProcessGroup.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.raft.RaftMessages.AskVote;
import io.ringstream.platform.raft.RaftMessages.RaftCall;
import io.ringstream.platform.raft.RaftMessages.Verb;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A member stands for election, and its leader's next entry arrives after all. Ratis accepts the
 * entry, and waits for the election's thread to end before it puts the entry in the log.
 */
@Timeout(120)
class VoteDuringAppendTest {
  @Test
  void aMemberDoesNotBothAcknowledgeAnEntryAndElectAnotherThatLacksIt(@TempDir Path folder)
      throws Exception {
    var healed = new CompletableFuture<Boolean>();
    try (var group = new InProcessGroup(folder)) {
      group.found();
      int leader = group.leaderAmong(FOUNDERS);
      int voter = (leader + 1) % 3;
      int rival = (leader + 2) % 3;
      var member = (RatisLog<?>) group.log(voter);
      var stands = new CompletableFuture<Boolean>();
      group.network =
          (from, _, request) -> {
            if (from == voter && request instanceof AskVote) {
              stands.complete(true);
              healed.join();
            }
            return false;
          };
      stands.get();
      long term = member.division().getInfo().getCurrentTerm();
      TermIndex last = member.division().getRaftLog().getLastEntryTermIndex();

      var append =
          AppendEntriesRequestProto.newBuilder()
              .setServerRequest(header(leader, member))
              .setLeaderTerm(term)
              .setPreviousLog(last.toProto())
              .addEntries(
                  LogEntryProto.newBuilder()
                      .setTerm(term)
                      .setIndex(last.getIndex() + 1)
                      .setStateMachineLogEntry(
                          StateMachineLogEntryProto.newBuilder()
                              .setLogData(LogEntryCodec.data("second".getBytes(UTF_8)))));
      var call =
          new RaftCall(-1, opening(group, leader), Verb.APPEND, append.build().toByteArray());
      var acknowledged = new CompletableFuture<Boolean>();
      Thread.ofPlatform().start(() -> acknowledged.complete(acknowledges(member, call)));
      await(() -> member.leader() == leader || acknowledged.isDone());

      var ask =
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(header(rival, member))
              .setCandidateTerm(term + 1)
              .setCandidateLastEntry(last.toProto());
      var vote =
          member
              .responder()
              .vote(new AskVote(-1, opening(group, rival), ask.build().toByteArray()));
      boolean granted = RequestVoteReplyProto.parseFrom(vote.proto()).getServerReply().getSuccess();

      assertThat(acknowledged.get() && granted).isFalse();
    } finally {
      healed.complete(true);
    }
  }

  static boolean acknowledges(RatisLog<?> member, RaftCall call) {
    try {
      return AppendEntriesReplyProto.parseFrom(member.responder().handle(call).proto()).getResult()
          == AppendEntriesReplyProto.AppendResult.SUCCESS;
    } catch (IOException refused) {
      return false;
    }
  }

  static RaftMessages.Opening opening(InProcessGroup group, int node) {
    return ((RatisLog<?>) group.log(node)).fence().own();
  }

  static RaftRpcRequestProto.Builder header(int from, RatisLog<?> to) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(RatisTransport.peerId(from).toByteString())
        .setReplyId(to.division().getId().toByteString())
        .setRaftGroupId(
            RaftGroupIdProto.newBuilder()
                .setId(to.division().getMemberId().getGroupId().toByteString()));
  }
}
