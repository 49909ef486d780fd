package io.ringstream.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ConnectionTest {
  private final Limits limits = new Limits(1 << 20, 10, 10, 1, 1000, 4500);
  private final Connection connection =
      new Connection(new Connections(10, null), new EmbeddedChannel());

  @Test
  void onlyTheFirstRequestHasWaitedForTheHandshake() {
    connection.tick();
    connection.tick();
    connection.greetedAfter(Duration.ofSeconds(3));
    connection.tick();

    assertThat(nextReplyMillis()).isEqualTo(1500);
    assertThat(nextReplyMillis()).isEqualTo(4500);
  }

  @Test
  void aConnectionThatWasOpenedForLaterHasAllItsTime() {
    connection.greetedAfter(Duration.ofSeconds(3));
    connection.tick();
    connection.tick();

    assertThat(nextReplyMillis()).isEqualTo(4500);
  }

  @Test
  void theSlowestHandshakeLeavesAMomentToAnswer() {
    connection.greetedAfter(Duration.ofSeconds(9));

    assertThat(nextReplyMillis()).isEqualTo(450);
  }

  private long nextReplyMillis() {
    return limits.replyMillisAfter(connection.takeHandshakeMillis());
  }
}
