package io.ringstream.node.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.protocol.CheckNodes;
import io.ringstream.controller.protocol.ControllerMessages.AskIncarnation;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import io.ringstream.platform.rpc.Rpc;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.platform.rpc.RpcRequest.Done;
import java.lang.reflect.Method;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SilentPeersTest {
  private static final int FROZEN = 1;
  private static final int OTHER = 2;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc network = new ManualRpc();
  private final Rpc peers = new SilentPeers(network, loop);

  private record Work() implements RpcRequest<Done> {}

  @Test
  void callsLeaveANodeThatNeitherTheControllerNorThisNodeCanHear() {
    CompletableFuture<Done> waiting = call(FROZEN);
    CompletableFuture<Done> elsewhere = call(OTHER);

    doubtFor(400);

    assertThat(failureOf(waiting)).isEqualTo(RpcException.Kind.UNKNOWN);
    assertThat(failureOf(call(FROZEN))).isEqualTo(RpcException.Kind.DECLINED);
    assertThat(network.waiting(Work.class)).hasSize(2);
    assertThat(elsewhere).isNotDone();
  }

  @Test
  void aNodeThatAnswersThisOneKeepsItsCallsHoweverLongTheyTake() {
    CompletableFuture<Done> waiting = call(FROZEN);

    doubtFor(350);
    network.reply(CheckNodes.class, _ -> true, Done.DONE);
    loop.runFor(60_000);

    assertThat(waiting).isNotDone();
    assertThat(call(FROZEN)).isNotDone();
    assertThat(network.waiting(CheckNodes.class)).isEmpty();
  }

  @Test
  void aSilentNodeIsTriedUntilItAnswersAgain() {
    doubtFor(2_000);
    network.fail(CheckNodes.class, RpcException.unknown("no reply in time"));
    loop.runFor(0);
    assertThat(call(FROZEN)).isCompletedExceptionally();

    network.reply(CheckNodes.class, _ -> true, Done.DONE);
    loop.runFor(0);

    assertThat(call(FROZEN)).isNotDone();
  }

  @Test
  void aNodeThatRefusesAtOnceIsTriedNoMoreAndCalledAsUsual() {
    doubtFor(2_000);
    network.fail(CheckNodes.class, RpcException.unknown("no reply in time"));
    loop.runFor(0);

    network.fail(CheckNodes.class, RpcException.declined("out of reach"));
    loop.runFor(1_000);

    assertThat(network.waiting(CheckNodes.class)).isEmpty();
    assertThat(call(FROZEN)).isNotDone();
  }

  @Test
  void aProbeDoesNotTakeTheBreakerForAProcessThatHasEnded() {
    doubtFor(400);

    assertThat(peers.call(FROZEN, new AskIncarnation(), 2_000)).isNotDone();
  }

  @Test
  void everyMethodReachesTheNetwork() {
    for (Method method : Rpc.class.getMethods()) {
      assertThat(SilentPeers.class.getDeclaredMethods())
          .extracting(Method::getName)
          .contains(method.getName());
    }
  }

  private CompletableFuture<Done> call(int node) {
    return peers.call(node, new Work(), 100_000);
  }

  private void doubtFor(long millis) {
    network.ask(new CheckNodes(List.of(FROZEN)));
    loop.runFor(millis);
  }

  private static RpcException.Kind failureOf(CompletableFuture<?> call) {
    return ((RpcException) call.exceptionNow()).kind();
  }
}
