package io.ringstream.gateway.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TlsHandshakeLimiterTest {
  private long nowNanos;
  private boolean isCrowded;
  private final TlsHandshakeLimiter handshakeLimiter =
      new TlsHandshakeLimiter(() -> nowNanos, () -> isCrowded = true);
  private final List<String> greeted = new ArrayList<>();

  /** Its loop is the one that gives all their turns. */
  private final EmbeddedChannel first = call("first");

  @Test
  void theNewestAreGreetedFirstAndOnlyAsManyAsFitInATurn() {
    call("second");
    call("third");

    nextTurn();
    assertThat(greeted).containsExactly("third", "second");

    nextTurn();
    assertThat(greeted).containsExactly("third", "second", "first");
  }

  @Test
  void itTellsOfACrowd() {
    for (int callers = 2; callers <= TlsHandshakeLimiter.CROWD; callers++) {
      assertThat(isCrowded).isFalse();
      call("another");
    }

    assertThat(isCrowded).isTrue();
  }

  @Test
  void aClientThatHasHungUpCostsNothing() {
    call("impatient").close();

    nextTurn();
    nextTurn();

    assertThat(greeted).containsExactly("first");
  }

  @Test
  void aHelloInPiecesIsPassedOnWholeAndWhatFollowsDoesNotWait() {
    first.writeInbound(Unpooled.copiedBuffer(" piece", UTF_8));
    nextTurn();
    first.writeInbound(Unpooled.copiedBuffer("later", UTF_8));

    assertThat(greeted).containsExactly("first piece", "later");
  }

  @Test
  void aClientThatSendsMoreThanAHelloIsHungUpOn() {
    assertThat(call("x".repeat(20_000)).isOpen()).isFalse();
  }

  @Test
  void aSecondHelloWaitsForItsTurnToo() {
    nextTurn();
    first.writeInbound(Unpooled.wrappedBuffer(new byte[] {22, 3, 3, 0, 4, 1, 0, 0, 0}));

    assertThat(greeted).containsExactly("first");
    nextTurn();
    assertThat(greeted).hasSize(2);
  }

  @Test
  void theRestOfASplitHelloWaitsAndEncryptedDataDoesNot() {
    nextTurn();
    first.writeInbound(Unpooled.wrappedBuffer(new byte[] {22, 3, 3, 0}));
    nextTurn();
    first.writeInbound(Unpooled.wrappedBuffer(new byte[] {2, 1, 0}));
    assertThat(greeted).hasSize(2);

    nextTurn();
    first.writeInbound(Unpooled.wrappedBuffer(new byte[] {23, 3, 3, 0, 2, 22, 22}));
    assertThat(greeted).hasSize(4);
  }

  @Test
  void aLongRequestRightBehindAResumedHandshakeWaitsInItsSocket() {
    nextTurn();
    byte[] finished = {22, 3, 3, 0, 1, 0};
    first.writeInbound(Unpooled.wrappedBuffer(finished, new byte[20_000]));
    assertThat(first.isOpen()).isTrue();
    assertThat(first.config().isAutoRead()).isFalse();

    nextTurn();
    assertThat(greeted.getLast()).hasSize(20_006);
    assertThat(first.config().isAutoRead()).isTrue();
  }

  private void nextTurn() {
    first.advanceTimeBy(1, TimeUnit.MINUTES);
    first.runScheduledPendingTasks();
  }

  private EmbeddedChannel call(String hello) {
    var channel =
        new EmbeddedChannel(
            handshakeLimiter.newHandler(),
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                greeted.add(bytes.toString(UTF_8));
                nowNanos += TlsHandshakeLimiter.TURN_NANOS / 2;
              }
            });
    channel.freezeTime();
    channel.writeInbound(Unpooled.copiedBuffer(hello, UTF_8));
    return channel;
  }
}
