package io.ringstream.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.metadata.SlowNode;
import io.ringstream.node.LargeMessages.Echo;
import io.ringstream.node.LargeMessages.Echoed;
import io.ringstream.platform.loop.ManualEventLoop;
import io.ringstream.platform.rpc.ManualRpc;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;

class LargeMessagesTest {
  private static final int NEVER = 1_000_000;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final ManualRpc peers = new ManualRpc();
  private final LargeMessages line = new LargeMessages(peers, loop);
  private boolean isCutOff;
  private int peer;
  private int largestBytes;

  @Test
  void aSoundLineGetsOnlyTheSmallerEchoes() {
    run(60, 1, (_, _) -> 3);

    assertThat(line.delayMillis()).isZero();
    assertThat(largestBytes).isEqualTo(4 << 10);
  }

  @Test
  void aLineThatLosesLargePacketsIsChokedAfterThreeSecondsUntilOneEchoReturns() {
    run(10, 1, (_, _) -> 3);

    run(4, 1, (_, _) -> NEVER);
    assertThat(line.delayMillis()).isGreaterThanOrEqualTo(SlowNode.CHOKED_MILLIS);

    run(2, 1, (_, _) -> 3);
    assertThat(line.delayMillis()).isZero();
  }

  @Test
  void soIsOneOfFortyKilobytesASecond() {
    run(7, 1, (_, bytes) -> 2 * bytes / 40);

    assertThat(line.delayMillis()).isGreaterThanOrEqualTo(SlowNode.CHOKED_MILLIS);
  }

  @Test
  void neitherTheFaultsOfSomePeersNorDistanceAreHeldAgainstIt() {
    for (int second = 0; second < 30; second++) {
      run(1, 1, (to, _) -> to == 0 ? 3 : NEVER);
      assertThat(line.delayMillis()).isZero();
    }

    run(30, 340, (_, _) -> 4 * 340);
    assertThat(line.delayMillis()).isZero();
  }

  @Test
  void aNodeThatWasCutOffComesBackUnmarked() {
    run(10, 1, (_, _) -> 3);

    isCutOff = true;
    run(10, 1, (_, _) -> NEVER);
    isCutOff = false;
    run(2, 1, (_, _) -> NEVER);

    assertThat(line.delayMillis()).isZero();
  }

  @SuppressWarnings("ReferenceEquality")
  private void run(int seconds, int pingMillis, IntBinaryOperator millisByPeerAndBytes) {
    for (int second = 0; second < seconds; second++) {
      peer = (peer + 1) % 3;
      line.sample(
          peer,
          isCutOff ? new CompletableFuture<>() : CompletableFuture.completedFuture(0),
          pingMillis);
      Echo echo = peers.waiting(Echo.class).getLast();
      largestBytes = Math.max(largestBytes, echo.padding().length);
      loop.after(
          millisByPeerAndBytes.applyAsInt(peer, echo.padding().length),
          () -> peers.reply(Echo.class, it -> it == echo, new Echoed(echo.padding())));
      loop.runFor(1_000);
    }
  }
}
