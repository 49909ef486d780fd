package io.ringstream.gateway.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.gateway.RawHttpClient;
import io.ringstream.gateway.admission.GatewayFixture;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A token is checked again when its request has all arrived. */
class RevocationTest extends GatewayFixture {
  @ParameterizedTest
  @ValueSource(strings = {"PUT /v1/cuts/all", "DELETE /v1/holds/case", "GET /v1/summary", POST})
  void aTokenThatIsRevokedWhileItsBodyArrivesDoesNothing(String request) throws Exception {
    start();
    String body = request.equals(POST) ? LINK : "{\"drop\":\"true\"}";
    RawHttpClient thief =
        connect().head(request, "Content-Length: " + body.length(), "Expect: 100-continue");
    assertThat(thief.read().status()).isEqualTo(100);

    cluster.revoked = true;

    assertThat(thief.write(body).read().status()).isEqualTo(401);
    assertThat(cluster.calls).isEmpty();
    assertThat(cluster.batches).isEmpty();
  }

  @Test
  void aNodeThatIsRemovedWhileItAnswersRefuses() throws Exception {
    start();
    cluster.removedByNextCall = true;

    assertThat(connect().get("/v1/holds").status()).isEqualTo(503);
  }

  @Test
  void aNodeThatIsNoMemberGivesOnlyItsStatus() throws Exception {
    start();
    cluster.removed = true;
    for (String path : List.of("/v1/tokens", "/v1/audit", "/metrics")) {
      assertThat(connect().get(path).status()).as(path).isEqualTo(503);
    }
    assertThat(connect().get("/v1/status").status()).isEqualTo(200);
  }
}
