package io.ringstream.platform.rpc;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.ringstream.platform.codec.FeatureLevels;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two ends of a connection, one of whose sockets takes nothing for a while. */
class SlowLineTest {
  private static final int MESSAGE_BYTES = 1 << 20;

  private final OutboundConnection caller = new OutboundConnection(hello(), (_, _) -> {}, () -> {});
  private final InboundConnection server =
      new InboundConnection(
          hello(), Runnable::run, (_, _) -> completedFuture(new byte[MESSAGE_BYTES]));
  private final EmbeddedChannel callers = new EmbeddedChannel(caller);
  private final EmbeddedChannel servers = new EmbeddedChannel(server);

  @BeforeEach
  void greet() {
    exchange();
  }

  @Test
  void repliesThatNobodyWaitsForAreNotKept() {
    setWritable(servers, false);
    for (int i = 0; i < 20; i++) {
      call(1, -1);
      exchange();
    }
    CompletableFuture<EncodedMessage> patient = call(1, 600_000);
    caller.tick();
    exchange();

    assertThat(server.unsentBytes()).isLessThan(2 * MESSAGE_BYTES);
    setWritable(servers, true);
    exchange();
    assertThat(patient.resultNow().decode(byte[].class)).hasSize(MESSAGE_BYTES);
  }

  @Test
  void norAreRequests() {
    setWritable(callers, false);
    for (int i = 0; i < 20; i++) {
      call(MESSAGE_BYTES, -1);
    }
    caller.tick();

    assertThat(caller.unsentBytes()).isZero();
  }

  private CompletableFuture<EncodedMessage> call(int bytes, long timeoutMillis) {
    return caller.call(
        new RequestEnvelope(0, "Read", true, timeoutMillis, EncodedMessage.of(new byte[bytes])));
  }

  private void exchange() {
    pass(callers, servers);
    pass(servers, callers);
  }

  private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
    while (!from.outboundMessages().isEmpty()) {
      Object bytes = from.readOutbound();
      to.writeInbound(bytes);
      from.runPendingTasks();
    }
  }

  private static void setWritable(EmbeddedChannel channel, boolean writable) {
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, writable);
    channel.runPendingTasks();
  }

  private static HandshakeState hello() {
    return new HandshakeState(
        () -> new Handshake(Handshake.PROTOCOL, "c", 0, Rpc.NO_CLUSTER, FeatureLevels.SUPPORTED));
  }
}
