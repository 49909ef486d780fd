package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.FOUNDERS;
import static io.ringstream.platform.raft.InProcessGroup.await;
import static io.ringstream.platform.raft.VoteDuringAppendTest.acknowledges;
import static io.ringstream.platform.raft.VoteDuringAppendTest.header;
import static io.ringstream.platform.raft.VoteDuringAppendTest.opening;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.raft.RaftMessages.RaftCall;
import io.ringstream.platform.raft.RaftMessages.Verb;
import io.ringstream.platform.rpc.RpcException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A leader is cut off with entries that were never committed, and the others change the members.
 */
@Timeout(120)
class TruncatedMembersTest {
  private static final List<Integer> FOUR = List.of(0, 1, 2, 3);

  // Whether the truncation and the change come in one append is a race, which is won in most runs.
  @RepeatedTest(4)
  void aDeposedLeaderKeepsTheMembersThatComeWithItsTruncation(@TempDir Path folder)
      throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      int deposed = group.leaderAmong(FOUNDERS);
      List<Integer> others = FOUR.stream().filter(node -> node != deposed).toList();
      group.network = (from, to, _) -> from != deposed && to != deposed;
      for (int entry = 0; entry < 10; entry++) {
        group.log(deposed).append("lost ".getBytes(UTF_8));
      }
      group.open(3, RecoveryEpoch.ONLY);
      await(
          () -> {
            others.forEach(node -> group.log(node).reconfigure(FOUR, false));
            return others.stream().allMatch(node -> group.log(node).members().size() == 4);
          });
      group.append(others, "second");

      group.network = InProcessGroup.Network.SOUND;
      await(() -> group.text(deposed).equals("first second"));

      // Appends come one at a time, so the one with the change has returned by the end of the next.
      group.append(others, " third");
      await(() -> group.text(deposed).equals("first second third"));

      assertThat(((RatisLog<?>) group.log(deposed)).standing().electorates())
          .containsExactly(Set.copyOf(FOUR));
    }
  }

  /** A late duplicate, or a leader that has searched too far back, sends such an append. */
  @Test
  void entriesThatAMemberHasAlreadyLeaveItItsLaterMembers(@TempDir Path folder) throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      int leader = group.leaderAmong(FOUNDERS);
      var member = (RatisLog<?>) group.log((leader + 1) % 3);
      group.network = (_, _, _) -> false;
      // Once it has no leader, no real append is under way.
      await(() -> member.leader() == RpcException.NOBODY);
      long term = member.division().getInfo().getCurrentTerm();
      TermIndex last = member.division().getRaftLog().getLastEntryTermIndex();
      var data = LogEntryProto.newBuilder().setTerm(term).setIndex(last.getIndex() + 1);
      data.getStateMachineLogEntryBuilder().setLogData(LogEntryCodec.nonce(0));
      var change = LogEntryProto.newBuilder().setTerm(term).setIndex(last.getIndex() + 2);
      GroupReconfigurer.peers(FOUR)
          .forEach(peer -> change.getConfigurationEntryBuilder().addPeers(peer.getRaftPeerProto()));

      for (var entries : List.of(List.of(data.build(), change.build()), List.of(data.build()))) {
        var append =
            AppendEntriesRequestProto.newBuilder()
                .setServerRequest(header(leader, member))
                .setLeaderTerm(term)
                .setPreviousLog(last.toProto())
                .addAllEntries(entries);
        var call =
            new RaftCall(-1, opening(group, leader), Verb.APPEND, append.build().toByteArray());
        assertThat(acknowledges(member, call)).isTrue();
      }

      assertThat(member.division().getRaftLog().getNextIndex()).isEqualTo(change.getIndex() + 1);
      assertThat(member.standing().electorates()).containsExactly(Set.copyOf(FOUR));
    }
  }
}
