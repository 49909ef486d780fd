package io.ringstream.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.gateway.FakeCluster;
import io.ringstream.gateway.RawHttpClient;
import io.ringstream.gateway.request.HttpReply;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Memory and permits are taken before an answer is built. */
class ReplyMemoryOverHttpTest extends GatewayFixture {
  @Test
  void aLongWatchIsReadOnlyIfThereIsRoomForItsNames() throws Exception {
    start();
    cluster.watchBytes = SMALLEST_ROOM_BYTES / 2;
    CompletableFuture<Void> gate = cluster.definitionGate = new CompletableFuture<>();
    RawHttpClient first = connect().head("GET /v1/watches/feed");
    await("it is being read", () -> cluster.calls.contains(List.of("definition", "feed")));
    cluster.definitionGate = CompletableFuture.completedFuture(null);

    int second = connect().get("/v1/watches/feed").status();
    gate.complete(null);

    assertThat(second).isEqualTo(429);
    assertThat(first.read().status()).isEqualTo(200);
  }

  @Test
  void aSensorsScrapesAreLimitedAndLeaveOthersTheirLists() throws Exception {
    start(new GatewayLimits(SMALLEST_ROOM_BYTES, 100, 100, 1, NEVER_MILLIS, NEVER_MILLIS));
    CompletableFuture<Void> gate = cluster.gate = new CompletableFuture<>();
    for (int i = 0; i < 3; i++) {
      int before = cluster.calls.size();
      sensor().head("GET /metrics");
      await("it is under way", () -> cluster.calls.size() >= before + 2);
    }
    cluster.gate = CompletableFuture.completedFuture(null);

    List<Integer> statuses =
        List.of(sensor().get("/metrics").status(), connect().get("/v1/cuts").status());
    gate.complete(null);

    assertThat(statuses).containsExactly(429, 200);
  }

  @Test
  void aLongReplyIsRefusedBeforeItsJsonIsBuilt() {
    start();
    List<String> gigabytes = Collections.nCopies(10_000_000, "x".repeat(500));

    assertThatThrownBy(
            () ->
                HttpReply.json(
                    200,
                    Map.of("names", gigabytes),
                    bytes -> {
                      if (bytes > 4 << 20) {
                        throw new Refusal(Code.TOO_LARGE, "No room.");
                      }
                    }))
        .isInstanceOf(Refusal.class);
  }

  private RawHttpClient sensor() throws IOException {
    return connect().bearing(FakeCluster.SECRETS.get(Token.Role.SENSOR));
  }
}
