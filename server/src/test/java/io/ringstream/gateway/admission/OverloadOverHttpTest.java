package io.ringstream.gateway.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Token;
import io.ringstream.gateway.ConnectionLimiter;
import io.ringstream.gateway.FakeCluster;
import io.ringstream.gateway.RawHttpClient;
import io.ringstream.gateway.RawHttpClient.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadOverHttpTest extends GatewayFixture {
  private static final int ROOM = 1 << 20;

  /** Some 30 MB. */
  private static final String LONG_ANSWER =
      "GET /v1/members?limit=10000&entity=" + "%01".repeat(512);

  @Test
  void aFloodIsRefusedWhileOthersAreServed() throws Exception {
    start(new GatewayLimits(ROOM, 100, 10, 2, NEVER_MILLIS, NEVER_MILLIS));
    for (int i = 0; i < 9; i++) {
      connect().head(POST, from("flood"), "Content-Length: 100001").write(new byte[100_000]);
    }
    await("the flood has filled its share", () -> gateway.heldBytes() >= 900_000);

    RawHttpClient flood = connect();
    Response refused = flood.call(POST, LINK.repeat(1000), from("flood"));
    assertThat(refused.code()).isEqualTo("backpressure");
    assertThat(refused.headers()).containsKey("Retry-After");
    assertThat(cluster.batches).isEmpty();

    assertThat(flood.call(POST, LINK.repeat(1000), from("modest")).status()).isEqualTo(200);
  }

  @Test
  void aBatchHoldsOnlyItsPackedSizeWhileItIsSaved() throws Exception {
    start();
    cluster.gate = new CompletableFuture<>();
    RawHttpClient wire = connect().send(POST, LINK.repeat(30_000).getBytes(UTF_8));
    await("the batch is being saved", () -> !cluster.batches.isEmpty());

    long packed =
        cluster.batches.getFirst().chunks().stream().mapToLong(c -> c.bytes().length).sum();
    assertThat(gateway.heldBytes()).isEqualTo(packed + AdmissionControl.REQUEST_BYTES);
    cluster.gate.complete(null);
    assertThat(wire.read().status()).isEqualTo(200);
  }

  @Test
  void promisingALargeBodyHoldsNothingAndHangingUpFreesTheRest() throws Exception {
    start();
    RawHttpClient wire = connect().head(POST, "Content-Length: 16000000").write(LINK);
    await("the first line is counted", () -> gateway.heldBytes() > 0);
    assertThat(gateway.heldBytes()).isEqualTo(LINK.length() + AdmissionControl.REQUEST_BYTES);

    wire.close();
    await("the room is free", () -> gateway.heldBytes() == 0);
    assertThat(cluster.batches).isEmpty();
  }

  @Test
  void aStalledBodyIsRefusedAndLosesItsRoom() throws Exception {
    start(new GatewayLimits(ROOM, 100, 10, 2, 50, NEVER_MILLIS));
    RawHttpClient wire = connect().head(POST, "Content-Length: 500000").write(new byte[400_000]);

    assertThat(wire.read().code()).isEqualTo("request_timeout");
    assertThat(gateway.heldBytes()).isZero();
    assertThat(wire.isHungUpOn()).isTrue();
  }

  @Test
  void anUnfinishedHeadIsHungUpOnLongBeforeAnIdleConnection() throws Exception {
    start(new GatewayLimits(ROOM, 100, 10, 2, 20, NEVER_MILLIS));
    RawHttpClient idle = connect();
    RawHttpClient slow = connect().write("GET /v1/summary HTTP/1.1\r\nHost:");

    assertThat(slow.isHungUpOn()).isTrue();
    assertThat(idle.get("/v1/summary").status()).isEqualTo(200);
    assertThat(idle.isHungUpOn()).isTrue();
  }

  @Test
  void manyUnfinishedHeadsCannotPileUp() throws Exception {
    start();
    RawHttpClient first = connect().write("GET /v1/summ");
    assertThat(connect().get("/v1/summary").status()).isEqualTo(200);
    for (int i = 0; i < 200; i++) {
      connect().write("GET /v1/summ");
    }
    assertThat(first.isHungUpOn()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Transfer-Encoding: chunked\r\n\r\n1", "Content-Length: 0\r\n\r\nGET"})
  void halfLinesBehindAWholeHeadCannotPileUp(String rest) throws Exception {
    start();
    RawHttpClient finished =
        connect().write("POST /nothing HTTP/1.1\r\nContent-Length: 0\r\n\r\nGET");
    assertThat(finished.read().status()).isEqualTo(404);
    assertThat(finished.write(" /nothing HTTP/1.1\r\n\r\n").read().status()).isEqualTo(404);
    List<RawHttpClient> unfinished = new ArrayList<>();
    while (unfinished.size() <= ConnectionLimiter.MAX_REMNANTS) {
      unfinished.add(connect().write("POST /nothing HTTP/1.1\r\n" + rest));
      assertThat(unfinished.getLast().read().status()).isEqualTo(404);
    }

    assertThat(unfinished.getFirst().isHungUpOn()).isTrue();
    assertThat(finished.get("/v1/summary").status()).isEqualTo(200);
  }

  @Test
  void aTokensLongHeadsAreChargedAndNotHungUpOn() throws Exception {
    start();
    String[] head = {
      "Expect: 100-continue", "Content-Length: " + LINK.length(), "Padding: " + "x".repeat(5000)
    };
    List<RawHttpClient> uploads = new ArrayList<>();
    while (uploads.size() < 200) {
      uploads.add(connect().head(POST, head));
      assertThat(uploads.getLast().read().status()).isEqualTo(100);
    }

    assertThat(gateway.heldBytes()).isGreaterThan(200 * 5000);
    assertThat(uploads.getFirst().write(LINK).read().status()).isEqualTo(200);
  }

  @Test
  void manyLongHeadsCannotWaitForTheirBodies() throws Exception {
    start();
    String[] head = {"Expect: 100-continue", "Content-Length: 9", "Padding: " + "x".repeat(4000)};
    RawHttpClient first = connect().bearing(null).head("DELETE /tickets/a", head);
    assertThat(first.read().status()).isEqualTo(100);
    for (int i = 0; i < 200; i++) {
      connect().bearing(null).head("DELETE /tickets/a", head);
    }
    assertThat(first.isHungUpOn()).isTrue();
  }

  @Test
  void atTheLimitTheLongestIdleConnectionMakesWay() throws Exception {
    start(new GatewayLimits(ROOM, 2, 10, 2, NEVER_MILLIS, NEVER_MILLIS));
    RawHttpClient busy =
        connect().head(POST, "Expect: 100-continue", "Content-Length: " + LINK.length());
    busy.read();
    RawHttpClient idle = connect();
    idle.get("/v1/summary");

    assertThat(connect().get("/v1/summary").status()).isEqualTo(200);
    assertThat(idle.isHungUpOn()).isTrue();
    assertThat(busy.write(LINK).read().status()).isEqualTo(200);
  }

  @Test
  void costlyQuestionsLeaveRoomForCheapOnes() throws Exception {
    start(new GatewayLimits(ROOM, 100, 10, 2, NEVER_MILLIS, NEVER_MILLIS));
    CompletableFuture<Void> gate = cluster.gate = new CompletableFuture<>();
    RawHttpClient waiting = connect().head("GET /v1/members?entity=a");
    connect().head("GET /v1/path?a=a&b=b&where=true");
    await("both are under way", () -> cluster.calls.size() == 2);
    cluster.gate = CompletableFuture.completedFuture(null);

    assertThat(connect().get("/v1/members?entity=a").code()).isEqualTo("backpressure");
    assertThat(connect().get("/v1/summary").status()).isEqualTo(200);
    gate.complete(null);
    assertThat(waiting.read().status()).isEqualTo(200);
    assertThat(waiting.get("/v1/members?entity=a").status()).isEqualTo(200);
  }

  @Test
  void pathsWithoutAFilterHavePlacesOfTheirOwn() throws Exception {
    start(new GatewayLimits(ROOM, 100, 10, 1, NEVER_MILLIS, NEVER_MILLIS));
    CompletableFuture<Void> gate = cluster.gate = new CompletableFuture<>();
    connect().head("GET /v1/members?entity=a");
    await("the costly place is taken", () -> cluster.calls.size() == 1);
    cluster.gate = CompletableFuture.completedFuture(null);

    assertThat(connect().get("/v1/path?a=a&b=b&where=true").status()).isEqualTo(429);
    assertThat(connect().get("/v1/path?a=a&b=b&muted=true").status()).isEqualTo(429);
    cluster.gate = gate;
    List<RawHttpClient> plain = new ArrayList<>();
    for (String rest : List.of("", "&where=", "&muted=false")) {
      plain.add(connect().head("GET /v1/path?a=a&b=b" + rest));
    }
    await("the client has its share of paths under way", () -> cluster.calls.size() == 4);
    assertThat(connect().get("/v1/path?a=a&b=b").status()).isEqualTo(429);
    gate.complete(null);
    for (RawHttpClient wire : plain) {
      assertThat(wire.read().status()).isEqualTo(200);
    }
  }

  @Test
  void aClientThatNeverReadsItsAnswerLosesItsPlace() throws Exception {
    start(new GatewayLimits(50 * ROOM, 100, 10, 1, 20, NEVER_MILLIS));
    connect().head(LONG_ANSWER);
    await("it is being answered", () -> cluster.calls.size() == 1);

    RawHttpClient other = connect();
    assertThat(other.get("/v1/path?a=a&b=b&where=true").status()).isEqualTo(429);
    for (int tries = 0; other.get("/v1/path?a=a&b=b&where=true").status() != 200; tries++) {
      assertThat(tries).isLessThan(3000);
      Thread.sleep(10);
    }
  }

  @Test
  void longAnswersThatNobodyReadsCannotFillTheHeap() throws Exception {
    start(new GatewayLimits(50 * ROOM, 100, 10, 10, NEVER_MILLIS, NEVER_MILLIS));
    connect().head(LONG_ANSWER);
    await("the answer is counted", () -> gateway.heldBytes() > 25 * ROOM);

    assertThat(connect().call(LONG_ANSWER, "").code()).isEqualTo("backpressure");
    assertThat(connect().get("/v1/summary").status()).isEqualTo(200);
  }

  @Test
  void aSilentClusterBecomesA503AndItsLateAnswerIsDropped() throws Exception {
    start(new GatewayLimits(ROOM, 100, 10, 2, NEVER_MILLIS, 200));
    cluster.gate = new CompletableFuture<>();
    RawHttpClient wire = connect();

    assertThat(wire.call(POST, LINK).code()).isEqualTo("unavailable");
    await("the room is free", () -> gateway.heldBytes() == 0);
    cluster.gate.complete(null);
    assertThat(wire.get("/nothing").status()).isEqualTo(404);
  }

  @Test
  void aTokenThatKeepsAllConnectionsBusyLosesItsOldest() throws Exception {
    start(new GatewayLimits(ROOM, 20, 10, 2, NEVER_MILLIS, NEVER_MILLIS));
    List<RawHttpClient> hoard = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      hoard.add(
          connect()
              .bearing(FakeCluster.SECRETS.get(Token.Role.SENSOR))
              .head(POST, "Expect: 100-continue", "Content-Length: 9"));
      assertThat(hoard.getLast().read().status()).isEqualTo(100);
    }
    assertThat(connect().get("/v1/summary").status()).isEqualTo(200);
    assertThat(hoard.getFirst().isHungUpOn()).isTrue();
  }

  @Test
  void aSlowNodeStillServesButSendsClientsAndLoadBalancersElsewhere() throws Exception {
    start();
    RawHttpClient wire = connect();
    assertThat(wire.get("/readyz").status()).isEqualTo(200);
    assertThat(wire.call(POST, LINK).headers()).doesNotContainKey("Ringstream-Slow");

    cluster.slow = true;
    assertThat(wire.get("/readyz").status()).isEqualTo(503);
    assertThat(wire.get("/healthz").status()).isEqualTo(200);
    Response saved = wire.call(POST, LINK);
    assertThat(saved.status()).isEqualTo(200);
    assertThat(saved.headers()).containsKey("Ringstream-Slow");
  }

  private static String from(String producer) {
    return "Ringstream-Producer: " + producer + "\r\nRingstream-Sequence: 0";
  }
}
