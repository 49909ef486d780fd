package io.ringstream.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Restore;
import io.ringstream.gateway.admission.GatewayFixture;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fake cluster's restore is a trial. */
class RestoreEndpointsTest extends GatewayFixture {
  @ParameterizedTest
  @CsvSource({"false, true", "true, false"})
  void aResumedTrialGetsItsWebhooksOnlyOnRequest(boolean asks, boolean staysWithout)
      throws IOException {
    start();
    String body =
        "{\"from\": \"s3://b\", \"resume\": true, \"without_webhooks\": false%s}"
            .formatted(asks ? ", \"with_webhooks\": true" : "");

    assertThat(connect().call("PUT /v1/restore", body).status()).isEqualTo(202);

    assertThat(cluster.calls.toString())
        .contains(new Restore.Options("s3://b", null, false, staysWithout, true).toString());
  }
}
