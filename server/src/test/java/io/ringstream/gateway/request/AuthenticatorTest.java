package io.ringstream.gateway.request;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Secrets;
import io.ringstream.gateway.RawHttpClient;
import io.ringstream.gateway.admission.GatewayFixture;
import io.ringstream.gateway.admission.GatewayLimits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node that cannot reach the controller, and at whose door every place to wait is taken. */
class AuthenticatorTest extends GatewayFixture {
  @Test
  void aStrangerIsRefusedAtOnceButAKnownSenderOnlyWhenItIsWorthComingBack() throws Exception {
    // It looks again every 2.5 s, and would hold the refusal for 20.
    floodAuthentication(30_000);
    RawHttpClient sender = sendLinks();

    assertThat(connect().bearing(Secrets.generate()).call(POST, LINK).status()).isEqualTo(503);
    assertThat(sender.hasReplyWaiting()).isFalse();
    assertThat(gateway.heldBytes()).isZero();

    cluster.confirmation = null;
    assertThat(sender.read().status()).isEqualTo(503);
    assertThat(sender.call(POST, LINK).status()).isEqualTo(200);
    assertThat(cluster.batches).hasSize(1);
  }

  @Test
  void everyoneIsRefusedInTheEndThoughNoWordOfControlEverComes() throws Exception {
    List<RawHttpClient> waiting = floodAuthentication(300);

    assertThat(sendLinks().read().code()).isEqualTo("unavailable");
    for (RawHttpClient wire : waiting) {
      assertThat(wire.read().code()).isEqualTo("unavailable");
    }
  }

  private List<RawHttpClient> floodAuthentication(long replyMillis) throws Exception {
    var never = new CompletableFuture<Void>();
    cluster.confirmation = never;
    cluster.remembersTokens = true;
    start(new GatewayLimits(SMALLEST_ROOM_BYTES, 1000, 100, 10, NEVER_MILLIS, replyMillis));
    var waiting = new ArrayList<RawHttpClient>();
    while (waiting.size() < Authenticator.MAX_WAITING) {
      waiting.add(sendLinks());
    }
    await("every place is taken", () -> never.getNumberOfDependents() == Authenticator.MAX_WAITING);
    return waiting;
  }

  private RawHttpClient sendLinks() throws IOException {
    return connect().send(POST, LINK.getBytes(UTF_8));
  }
}
