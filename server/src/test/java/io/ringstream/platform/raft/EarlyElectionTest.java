package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.InProcessGroup.FOUNDERS;
import static io.ringstream.platform.raft.InProcessGroup.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.ringstream.platform.raft.RaftMessages.AskVote;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class EarlyElectionTest {
  @TempDir private Path folder;

  /** An election that Ratis began would first have asked the lost leader too for a pre-vote. */
  @Test
  void theFollowersReplaceALostLeaderWithoutRatissTimers() throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      boolean wasEarly = false;
      var text = new StringBuilder("first ");
      // On a busy machine a timer may run out first.
      for (int loss = 0; loss < 10 && !wasEarly; loss++) {
        int lost = group.leaderAmong(FOUNDERS);
        var preVotesAskedOfIt = new AtomicInteger();
        group.network =
            (from, to, request) -> {
              preVotesAskedOfIt.addAndGet(to == lost && isPreVote(request) ? 1 : 0);
              return from != lost && to != lost;
            };

        group.append(FOUNDERS.stream().filter(node -> node != lost).toList(), "more ");
        wasEarly = preVotesAskedOfIt.get() == 0;

        group.network = InProcessGroup.Network.SOUND;
        group.awaitText(FOUNDERS, text.append("more ").toString());
      }
      assertThat(wasEarly).isTrue();
    }
  }

  @Test
  void aMemberThatAloneCannotReachItsLeaderBeginsNoTerm() throws Exception {
    try (var group = new InProcessGroup(folder)) {
      group.found();
      int leader = group.leaderAmong(FOUNDERS);
      await(() -> FOUNDERS.stream().allMatch(id -> group.log(id).leader() != RpcException.NOBODY));
      int loner = (leader + 1) % 3;
      int other = (leader + 2) % 3;
      var log = (RatisLog<String>) group.log(loner);
      long term = log.standing().term();
      var asked = new AtomicInteger();
      var lastCallNanos = new AtomicLong(System.nanoTime());
      var longestGapNanos = new LongAccumulator(Math::max, 0);
      Runnable noteCall =
          () -> {
            long now = System.nanoTime();
            longestGapNanos.accumulate(now - lastCallNanos.getAndSet(now));
          };
      group.network =
          (from, to, request) -> {
            if (from == leader && to == other) {
              noteCall.run();
            }
            asked.addAndGet(from == loner && to == other && isPreVote(request) ? 1 : 0);
            return !List.of(from, to).containsAll(List.of(leader, loner));
          };

      await(() -> asked.get() >= 5 || log.standing().term() > term);

      boolean hadLostLeader = log.leaderWatch().hasLostLeader();
      long laterTerm = log.standing().term();
      noteCall.run();
      // A leader that the machine made late for the third member too is rightly replaced.
      assumeThat(Duration.ofNanos(longestGapNanos.get())).isLessThan(Duration.ofMillis(400));
      assertThat(hadLostLeader).isTrue();
      assertThat(laterTerm).isEqualTo(term);
    }
  }

  private static boolean isPreVote(RpcRequest<?> request) {
    try {
      return request instanceof AskVote ask
          && RequestVoteRequestProto.parseFrom(ask.proto()).getPreVote();
    } catch (IOException malformed) {
      throw new AssertionError(malformed);
    }
  }
}
