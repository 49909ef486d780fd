package io.ringstream.gateway.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.gateway.FakeCluster;
import io.ringstream.gateway.RawHttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** How batches wait, take turns and are refused. */
class IngestOverHttpTest extends GatewayFixture {
  /** More than the narrowest window of parsed bodies. */
  private static final String LARGE = LINK.repeat(20_000);

  @Test
  void aBrokenChunkGetsARefusal() throws Exception {
    start();
    RawHttpClient wire = connect().head("POST /v1/links", "Transfer-Encoding: chunked");

    wire.chunk(LINK).write("no size\r\n");

    assertThat(wire.read().code()).isEqualTo("invalid_request");
    assertThat(wire.isHungUpOn()).isTrue();
    assertThat(cluster.batches).isEmpty();
    await("its memory is free", () -> gateway.heldBytes() == 0);
  }

  @Test
  void aBodyThatFollowsAHeadInTwoPartsIsSavedOnce() throws Exception {
    start();
    RawHttpClient wire = connect().write("GET /v1/summary HTTP/1.1\r\nHost: a\r\n\r\nPO");
    assertThat(wire.read().status()).isEqualTo(401);

    wire.write(
        "ST /v1/links HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(FakeCluster.SECRETS.get(Token.Role.ADMIN), LINK.length(), LINK));

    assertThat(wire.read().json().get("links").asInt()).isEqualTo(1);
  }

  @Test
  void aNewcomerIsParsedBeforeTheBacklogOfAFloodAndQuestionsDoNotWait() throws Exception {
    start();
    CompletableFuture<Void> shards = closeTheWindow();
    List<RawHttpClient> waiting = queueBodiesOf("flood", "flood", "newcomer");
    assertThat(connect().get("/v1/summary").status()).isEqualTo(200);
    assertThat(cluster.batches).isEmpty();

    shards.complete(null);
    for (RawHttpClient wire : waiting) {
      assertThat(wire.read().status()).isEqualTo(200);
    }
    assertThat(cluster.batches)
        .extracting(batch -> batch.sender().client())
        .containsExactly("flood", "newcomer", "flood");
  }

  @Test
  void aQuietProducerPassesALongBacklogAndGoesFirstAtItsShard() throws Exception {
    start();
    CompletableFuture<Void> shards = closeTheWindow();
    List<RawHttpClient> waiting = queueBodiesOf(nCopies(6, "flood").toArray(String[]::new));

    assertThat(send("quiet", LARGE).read().status()).isEqualTo(200);

    assertThat(cluster.batches)
        .first()
        .matches(batch -> batch.sender().client().equals("quiet") && batch.waitedMillis() > 60_000);
    shards.complete(null);
    for (RawHttpClient wire : waiting) {
      assertThat(wire.read().status()).isEqualTo(200);
    }
  }

  private List<RawHttpClient> queueBodiesOf(String... producers) throws Exception {
    List<RawHttpClient> waiting = new ArrayList<>();
    for (String producer : producers) {
      waiting.add(arrive(producer));
    }
    return waiting;
  }

  @Test
  void aBodyThatWaitsAThirdOfItsTimeIsRefusedUnparsedButASmallOnePasses() throws Exception {
    start(new GatewayLimits(SMALLEST_ROOM_BYTES, 100, 10, 2, NEVER_MILLIS, 9_000));
    CompletableFuture<Void> shards = closeTheWindow();

    assertThat(send("quiet", LINK).read().status()).isEqualTo(200);
    assertThat(send("flood", LARGE).read().code()).isEqualTo("backpressure");
    assertThat(cluster.batches).hasSize(1);
    shards.complete(null);
  }

  @Test
  void overdueBodiesDoNotWaitForTheirTurnWhileOthersKeepTheParserBusy() throws Exception {
    start(new GatewayLimits(SMALLEST_ROOM_BYTES, 100, 10, 2, NEVER_MILLIS, 9_000));
    var parses = new Semaphore(0);
    cluster.duringSave = parses::acquireUninterruptibly;
    try {
      send("steady", LINK);
      await("the parser is busy", () -> cluster.batches.size() == 1);
      List<RawHttpClient> overdue = List.of(arrive("flood"), arrive("flood"), arrive("flood"));
      Thread.sleep(3_500);
      arrive("steady");
      parses.release();

      for (RawHttpClient wire : overdue) {
        assertThat(wire.read().code()).isEqualTo("backpressure");
      }
    } finally {
      parses.release(100);
    }
  }

  @Test
  void theClusterIsGivenOnlyWhatIsLeftOfTheDeadline() throws Exception {
    start();
    CompletableFuture<Void> shards = closeTheWindow();
    RawHttpClient waiting = send("flood", LARGE);
    await("the body has arrived", () -> gateway.heldBytes() > LARGE.length());
    Thread.sleep(1_000);
    shards.complete(null);

    assertThat(waiting.read().status()).isEqualTo(200);
    assertThat(cluster.lastSaveTimeoutMillis).isBetween(NEVER_MILLIS / 2, NEVER_MILLIS - 1_000);
  }

  @Test
  void aBatchWithoutRoomHoldsNoMemoryAndIsToldOnlyAfterADelay() throws Exception {
    start(new GatewayLimits(1 << 20, 100, 10, 2, NEVER_MILLIS, NEVER_MILLIS, 500, 1));
    RawHttpClient hoarder = connect().head(POST, "Content-Length: 800001").write(new byte[800_000]);
    long hoarded = 800_000 + AdmissionControl.REQUEST_BYTES;
    await("the room is taken", () -> gateway.heldBytes() == hoarded);

    long startNanos = System.nanoTime();
    RawHttpClient refused = send("late", LARGE);
    assertThat(gateway.heldBytes()).isEqualTo(hoarded);
    assertThat(refused.read().code()).isEqualTo("backpressure");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toMillis()).isGreaterThan(490);

    hoarder.close();
    await("the room is free", () -> gateway.heldBytes() == 0);
    assertThat(refused.call(POST, LARGE).status()).isEqualTo(200);
  }

  @Test
  void aBatchThatIsOnlySentAgainKeepsItsWaitingTime() throws Exception {
    start();
    cluster.gate = failedFuture(new Refusal(Code.BACKPRESSURE, "The shard has no credit."));
    assertThat(connect().call(POST, LINK).code()).isEqualTo("backpressure");
    cluster.gate = CompletableFuture.completedFuture(null);
    for (String body : List.of(LARGE, LINK, LINK)) {
      assertThat(connect().call(POST, body).status()).isEqualTo(200);
    }

    assertThat(cluster.batches)
        .extracting(batch -> batch.waitedMillis() > 0)
        .containsExactly(false, false, true, false);
  }

  /** Large bodies wait unparsed until the result is completed. */
  private CompletableFuture<Void> closeTheWindow() throws Exception {
    cluster.gate = failedFuture(new Refusal(Code.BACKPRESSURE, "The shard has no credit."));
    for (int i = 0; i < 30; i++) {
      assertThat(send("earlier", LARGE).read().status()).isEqualTo(429);
    }
    cluster.calls.clear();
    CompletableFuture<Void> shards = cluster.gate = new CompletableFuture<>();
    send("earlier", LARGE);
    await("a batch fills the window", () -> !cluster.calls.isEmpty());
    cluster.gate = completedFuture(null);
    cluster.batches.clear();
    return shards;
  }

  private RawHttpClient arrive(String producer) throws Exception {
    long held = gateway.heldBytes();
    RawHttpClient wire = send(producer, LARGE);
    await(
        "the body has arrived",
        () -> gateway.heldBytes() >= held + LARGE.length() + AdmissionControl.REQUEST_BYTES);
    return wire;
  }

  private RawHttpClient send(String producer, String body) throws Exception {
    return connect()
        .send(
            POST,
            body.getBytes(UTF_8),
            "Ringstream-Producer: " + producer,
            "Ringstream-Sequence: 0");
  }
}
