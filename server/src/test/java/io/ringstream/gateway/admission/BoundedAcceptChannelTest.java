package io.ringstream.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.config.MemoryBudget;
import io.vertx.core.Vertx;
import io.vertx.core.net.NetSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class BoundedAcceptChannelTest {
  @Test
  void aCallerBeyondTheLimitWaitsUntilAnotherHasGone() throws Exception {
    Vertx vertx = Vertx.builder().withTransport(BoundedAcceptChannel.transport(2)).build();
    var accepted = new LinkedBlockingQueue<NetSocket>();
    var callers = new ArrayList<Socket>();
    try {
      var server = vertx.createNetServer().connectHandler(accepted::add);
      int port = server.listen(0, "127.0.0.1").await().actualPort();
      for (int i = 0; i < 3; i++) {
        callers.add(new Socket("127.0.0.1", port));
      }

      assertThat(accepted.poll(60, SECONDS)).isNotNull();
      assertThat(accepted.poll(60, SECONDS)).isNotNull();
      assertThat(accepted.poll(300, MILLISECONDS)).isNull();
      callers.getFirst().close();
      assertThat(accepted.poll(60, SECONDS)).isNotNull();
    } finally {
      for (Socket caller : callers) {
        caller.close();
      }
      vertx.close().await();
    }
  }

  @Test
  void sixteenUsualNodesHaveRoomForFortyThousandSensorsWithTls() {
    GatewayLimits limits = GatewayLimits.of(MemoryBudget.of(2L << 30, Long.MAX_VALUE), true);

    assertThat(limits.connections()).isGreaterThan(40_000 / 16);
  }
}
