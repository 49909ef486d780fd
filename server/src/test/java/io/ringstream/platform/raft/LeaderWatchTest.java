package io.ringstream.platform.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.raft.RaftMessages.AskOpening;
import io.ringstream.platform.raft.RaftMessages.Opening;
import io.ringstream.platform.raft.ReplicatedLog.SilentLeader;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaderWatchTest {
  private static final int LEADER = 1;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private final LeaderWatch watch = new LeaderWatch(7, new LoopRpc(peers, loop), new FakeMember());
  private int leader = LEADER;
  private int attempts;

  @BeforeEach
  void follow() {
    watch.start();
    loop.runFor(0);
  }

  @Test
  void aLeaderThatCallsInTimeCostsNoMessage() {
    for (int call = 0; call < 100; call++) {
      loop.runFor(300);
      watch.heard();
    }

    assertThat(peers.waiting(AskOpening.class)).isEmpty();
  }

  @Test
  void aLeaderWhoseProcessEndsIsLostAtOnce() {
    watch.connectionBroke(LEADER);
    peers.fail(AskOpening.class, RpcException.declined("out of reach"));
    loop.runFor(0);

    assertThat(attempts).isOne();
  }

  @Test
  void aSilentLeaderIsLostAfter800Milliseconds() {
    loop.runFor(799);
    assertThat(attempts).isZero();

    loop.runFor(1);
    assertThat(attempts).isOne();
  }

  @Test
  void aBusyLeaderWhoseNetworkThreadAnswersIsNeverLost() {
    watch.connectionBroke(LEADER);
    for (int answer = 0; answer < 100; answer++) {
      peers.reply(AskOpening.class, _ -> true, new Opening(LEADER, 1));
      loop.runFor(0);
      assertThat(watch.silentLeader()).isEmpty();
      loop.runFor(700);
    }

    assertThat(attempts).isZero();
  }

  @Test
  void aMemberThatCannotWinSoonLeavesItToRatis() {
    loop.runFor(5_000);
    int early = attempts;
    loop.runFor(60_000);

    assertThat(attempts).isEqualTo(early);
  }

  @Test
  void theSuccessorKnowsTheSilenceOnlyForAMoment() {
    loop.runFor(800);
    leader = peers.self();
    loop.runFor(200);
    assertThat(watch.silentLeader()).contains(new SilentLeader(LEADER, 1_000));

    loop.runFor(5_000);
    assertThat(watch.silentLeader()).isEmpty();
  }

  private final class FakeMember implements LeaderWatch.Member {
    @Override
    public boolean isAlive() {
      return true;
    }

    @Override
    public int leader() {
      return leader;
    }

    @Override
    public CompletableFuture<Done> standAgainst(int lost) {
      attempts++;
      return completedFuture(Done.DONE);
    }
  }
}
