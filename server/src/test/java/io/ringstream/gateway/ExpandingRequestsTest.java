package io.ringstream.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.RawHttpClient.Response;
import io.ringstream.gateway.admission.GatewayFixture;
import io.ringstream.gateway.admission.GatewayLimits;
import io.ringstream.platform.codec.FeatureLevels;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Requests that make a node hold far more than their bodies. */
class ExpandingRequestsTest extends GatewayFixture {
  private static final String LIBRARY = "User-Agent: elasticsearch-js/8.19.2";

  @Test
  void theItemsOfABulkRequestCountUntilItsReplyHasBeenRead() throws Exception {
    start();
    int items = 25_000;
    String body =
        IntStream.range(0, items)
            .mapToObj(i -> "{\"index\":{\"_id\":\"%0500d\"}}\n%s".formatted(i, LINK))
            .collect(joining());

    RawHttpClient slow = connect().send("POST /_bulk", body.getBytes(UTF_8), LIBRARY);
    await("the reply has begun", () -> hasReply(slow));

    assertThat(gateway.heldBytes()).isGreaterThan(500L * items);
    assertThat(slow.read().json().findValuesAsText("_id")).hasSize(items).isSorted();
  }

  @Test
  void aRefusalOfManyItemsArrivesWhole() throws IOException {
    start();
    cluster.gate = CompletableFuture.failedFuture(new Refusal(Code.BACKPRESSURE, "Not now."));

    Response reply =
        connect().call("POST /_bulk", ("{\"index\":{}}\n" + LINK).repeat(5_000), LIBRARY);

    assertThat(reply.json().findValuesAsText("status")).hasSize(5_000).containsOnly("429");
  }

  @Test
  void theLongReplyToAPostNeedsRoomToo() throws IOException {
    start(new GatewayLimits(128 << 10, 100, 100, 10, NEVER_MILLIS, NEVER_MILLIS));
    String tags = IntStream.range(0, 16).mapToObj("&tag=%0128d"::formatted).collect(joining());

    assertThat(connect().call(POST + "?dry_run=true" + tags, LINK).status()).isEqualTo(200);
    assertThat(connect().call(POST + "?dry_run=true" + tags, LINK.repeat(100)).status())
        .isEqualTo(503);
  }

  @Test
  void aRefusalQuotesOnlyTheStartOfALongField() throws IOException {
    start();

    Response reply = connect().call("PUT /v1/holds/h", "{\"" + "x".repeat(40_000) + "\":1}");

    assertThat(reply.code()).isEqualTo("invalid_request");
    assertThat(reply.json().toString()).hasSizeLessThan(10_000);
  }

  @Test
  void thePairsOfAWatchAreWeighedBeforeTheyAreMade() throws IOException {
    start();
    cluster.featureLevel = FeatureLevels.THIRD;

    assertThat(putWatch("o".repeat(500), 30_000).code()).isEqualTo("too_large");
    assertThat(putWatch("o", 700_000).code()).isEqualTo("too_large");
    assertThat(cluster.calls).noneMatch(call -> call.contains("put"));
    assertThat(putWatch("o".repeat(30), 250_000).status()).isEqualTo(200);
  }

  private Response putWatch(String origin, int pairs) throws IOException {
    String body =
        "{'a':['%s','n'],'follows':{'%s':[%s'n']}}".formatted(origin, origin, "'n',".repeat(pairs));
    return connect().call("PUT /v1/watches/feed", body.replace('\'', '"'));
  }

  private static boolean hasReply(RawHttpClient client) {
    try {
      return client.hasReplyWaiting();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
