package io.ringstream.ring.head;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.CheckNodes;
import io.ringstream.home.HomeMessages.CallRoll;
import io.ringstream.platform.loop.LoopRpc;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whom a head blames, and after how long. Nodes reply in the order of their numbers. */
class RoundRollCallTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc network = new ManualRpc();
  private final LoopRpc endpoint = new LoopRpc(network, loop);
  private final Patience patience = new Patience();

  @Test
  void aNodeIsLateOnceTheGraceAfterMostOthersIsOver() {
    CompletableFuture<Set<Integer>> late = callFive();
    loop.runFor(30);
    reply(4);

    loop.runFor(99);
    assertThat(late).isNotDone();
    loop.runFor(1);
    assertThat(late).isCompletedWithValue(Set.of(4));
  }

  @Test
  void oneThatIsOnlyBusyGetsFourTimesAsLong() {
    CompletableFuture<Set<Integer>> late = callFive();
    reply(4);
    loop.runFor(50);
    network.reply(CheckNodes.class, _ -> true, Done.DONE);

    loop.runFor(349);
    assertThat(late).isNotDone();
    loop.runFor(1);
    assertThat(late).isCompletedWithValue(Set.of(4));
  }

  @Test
  void whereAllAreSlowTheLastGetsAsLongAgain() {
    CompletableFuture<Set<Integer>> late = callFive();
    loop.runFor(400);
    reply(4);
    loop.runFor(390);
    reply(1);

    assertThat(late).isCompletedWithValue(Set.of());
  }

  @Test
  void aHeadThatReachesFewNodesBlamesNone() {
    CompletableFuture<Set<Integer>> late = callFive();
    reply(2);
    IntStream.range(0, 3).forEach(_ -> network.fail(CallRoll.class, RpcException.unknown("lost")));
    loop.runFor(0);

    assertThat(late).isCompletedWithValue(Set.of());
  }

  @Test
  void patienceFollowsTheUsualRoundAndNotASingleStall() {
    IntStream.range(0, 9).forEach(round -> patience.roundEnded(round == 7 ? 5_000 : 440));

    assertThat(patience.overdueMillis()).isEqualTo(550);
    assertThat(patience.graceMillis(0)).isEqualTo(220);
  }

  @Test
  void theGraceDoublesUntilAnAttemptEnds() {
    IntStream.range(0, 9).forEach(_ -> patience.roundEnded(10));
    IntStream.range(0, 3).forEach(_ -> patience.abandoned());
    assertThat(patience.graceMillis(0)).isEqualTo(800);

    patience.roundEnded(10);
    assertThat(patience.graceMillis(0)).isEqualTo(100);
  }

  @Test
  void aNodeThatKeepsStallingStaysOutTwiceAsLongEachTime() {
    var absences = new Absences(endpoint, _ -> {});
    for (long outMillis : List.of(1_000L, 2_000L, 4_000L)) {
      absences.leaveOut(3);
      assertThat(absences.isSilent(3)).isTrue();
      reply(1);
      loop.runFor(outMillis - 1);
      assertThat(absences.isSilent(3)).isFalse();
      assertThat(network.waiting(CallRoll.class)).isEmpty();

      loop.runFor(1);
      assertThat(absences.out()).containsExactly(3);
      reply(1);
      assertThat(absences.out()).isEmpty();
    }
  }

  private CompletableFuture<Set<Integer>> callFive() {
    return RoundRollCall.lateAmong(endpoint, List.of(0, 1, 2, 3, 4), 100);
  }

  private void reply(int nodes) {
    IntStream.range(0, nodes).forEach(_ -> network.reply(CallRoll.class, _ -> true, Done.DONE));
    loop.runFor(0);
  }
}
