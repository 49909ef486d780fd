package io.ringstream.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import io.ringstream.gateway.admission.GatewayLimits;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClientConnectionTest {
  private final GatewayLimits limits = new GatewayLimits(1 << 20, 10, 10, 1, 1000, 4500);
  private final ConnectionLimiter all = new ConnectionLimiter(1000, null, () -> {});
  private final ClientConnection connection = new ClientConnection(all, new EmbeddedChannel());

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

  @Test
  void ofTooManyThatDoNotReadTheOldestIsHungUpOnButNotOneThatHasCaughtUp() {
    var caughtUp = new Client();
    caughtUp.writeAndFlush("more of the reply");
    caughtUp.isReading = true;
    caughtUp.flush();

    List<Client> deaf =
        Stream.generate(Client::new).limit(ConnectionLimiter.MAX_STALLED + 1).toList();

    assertThat(deaf).filteredOn(client -> !client.isOpen()).containsExactly(deaf.getFirst());
    assertThat(caughtUp.isOpen()).isTrue();
  }

  private long nextReplyMillis() {
    return limits.replyMillisAfter(connection.takeHandshakeMillis());
  }

  /** One that has been sent a reply, and whose socket takes nothing until it reads. */
  private final class Client extends EmbeddedChannel {
    boolean isReading;

    Client() {
      pipeline().addFirst(new ClientConnection(all, this));
      writeAndFlush("a reply");
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer unsent) throws Exception {
      if (isReading) {
        super.doWrite(unsent);
      }
    }
  }
}
