package io.ringstream.gateway.admission;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.RawHttpClient;
import io.ringstream.gateway.RawHttpClient.Response;
import io.ringstream.model.Batch;
import io.ringstream.model.Chunk;
import io.ringstream.model.Chunks;
import io.ringstream.platform.fair.ClientKey;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinksOverHttpTest extends GatewayFixture {
  private RawHttpClient wire;

  @BeforeEach
  void open() throws IOException {
    start();
    wire = connect();
  }

  @Test
  void aBatchIsAcknowledgedWithItsWatermark() throws IOException {
    Response reply = wire.call(POST, LINK.repeat(3));

    assertThat(reply.status()).isEqualTo(200);
    assertThat(reply.json()).hasToString("{\"watermark\":42,\"links\":3}");
    assertThat(cluster.batches.getFirst().origin()).isNull();
    assertThat(cluster.batches.getFirst().sender()).isEqualTo(new ClientKey("admin", "127.0.0.1"));
  }

  @Test
  void aRetryHasTheSameOriginHoweverItIsSent() throws IOException {
    String origin = "Ringstream-Producer: café\r\nRingstream-Sequence: 9007199254740992";
    wire.call(POST, LINK + LINK, origin);
    wire.send(POST, gzip(LINK + LINK), origin, "Content-Encoding: gzip").read();
    wire.head(POST, origin, "Transfer-Encoding: chunked");
    for (char letter : (LINK + LINK).toCharArray()) {
      wire.chunk(String.valueOf(letter));
    }
    wire.chunk("").read();

    long hash = cluster.batches.getFirst().origin().bodyHash();
    assertThat(cluster.batches)
        .hasSize(3)
        .extracting(Batch::origin)
        .containsOnly(new Batch.Origin("admin/café", 1L << 53, hash));
  }

  @Test
  void producerAndSequenceComeTogetherAndWellFormed() throws IOException {
    for (String headers :
        List.of(
            "Ringstream-Producer: p",
            "Ringstream-Sequence: 0",
            "Ringstream-Producer: p\r\nRingstream-Sequence: -1",
            "Ringstream-Producer: p\r\nRingstream-Sequence: 9007199254740993",
            "Ringstream-Producer: p\r\nRingstream-Sequence: 1\r\nRingstream-Sequence: 2",
            "Ringstream-Producer: \r\nRingstream-Sequence: 0",
            "Ringstream-Producer: " + "é".repeat(65) + "\r\nRingstream-Sequence: 0")) {
      assertThat(wire.call(POST, LINK, headers).code()).as(headers).isEqualTo("invalid_request");
    }
    assertThat(cluster.batches).isEmpty();
  }

  @Test
  void aBadLineIsNamedAndNothingIsSaved() throws IOException {
    Response reply = wire.call(POST, LINK + "{\"src\":\"a\"}\n");

    assertThat(reply.code()).isEqualTo("invalid_link");
    assertThat(reply.json().path("line").asInt()).isEqualTo(2);
    assertThat(cluster.batches).isEmpty();
  }

  @Test
  void theQueryLabelsLinksAndCanSkipBadLines() throws IOException {
    Response reply = wire.call(POST + "?on_error=skip&tag=x&tag=y", LINK + "{\"src\":\"a\"}\n");

    assertThat(reply.json().path("links").asInt()).isEqualTo(1);
    assertThat(reply.json().at("/problems/0/line").asInt()).isEqualTo(2);
    assertThat(reply.json().path("skipped")).hasSize(1);
    Chunk chunk = cluster.batches.getFirst().chunks().getFirst().unpack();
    assertThat(chunk.tagSets().get(chunk.tagSet()[0])).containsExactly("x", "y");
  }

  @Test
  void aClientSetsTheKindButNotTheSenderOrTheArrival() throws IOException {
    Instant before = Instant.now().truncatedTo(ChronoUnit.SECONDS);

    wire.call(
        POST,
        """
        {"src":"a","dst":"b","kind":"tcp/22","sender":"forged","received":"2001-01-01T00:00:00Z"}
        """);

    Batch batch = cluster.batches.getFirst();
    Link link = batch.chunks().getFirst().unpack().link(0);
    assertThat(link.kind()).isEqualTo("tcp/22");
    assertThat(link.sender()).isEqualTo(batch.sender().token()).isNotEmpty();
    assertThat(link.received()).isBetween(before, Instant.now());
  }

  @Test
  void aTimeInSecondsIsSavedAndWarnedOf() throws IOException {
    String link = "{\"src\":\"a\",\"dst\":\"b\",\"time\":%s}\n";

    Response inSeconds = wire.call(POST, link.formatted("1767225600") + LINK);
    Response inMillis = wire.call(POST, link.formatted("1767225600000"));

    assertThat(inSeconds.json().path("links").asInt()).isEqualTo(2);
    assertThat(inSeconds.json().at("/warnings/0").asText()).contains("look like seconds");
    assertThat(inMillis.json().has("warnings")).isFalse();
  }

  @Test
  void theDefaultSensorIsOnlyForLinksThatNameNone() throws IOException {
    wire.call(
        POST + "?format=csv&columns=src,dst,sensor&default_sensor=flows.csv", "a,b,\na,b,tap\n");

    assertThat(Chunks.linksOf(cluster.batches.getFirst().chunks().getFirst()))
        .extracting(Link::sensor)
        .containsExactly("flows.csv", "tap");
  }

  @Test
  void theClustersRefusalReachesTheClient() throws IOException {
    cluster.gate = CompletableFuture.failedFuture(new Refusal(Code.DISK_FULL, "No room."));
    Response reply = wire.call(POST, LINK);

    assertThat(reply.status()).isEqualTo(429);
    assertThat(reply.json().path("detail").asText()).isEqualTo("No room.");
    assertThat(reply.headers())
        .containsEntry("Retry-After", "1")
        .containsEntry("Content-Type", "application/problem+json");
  }

  @Test
  void aClientThatAsksFirstIsToldToContinue() throws IOException {
    wire.head(POST, "Expect: 100-continue", "Content-Length: " + LINK.length());

    assertThat(wire.read().status()).isEqualTo(100);
    assertThat(wire.write(LINK).read().status()).isEqualTo(200);
  }

  @Test
  void aClientThatAsksFirstIsSparedSendingWhatWouldBeRefused() throws IOException {
    wire.head(POST, "Expect: 100-continue", "Content-Length: 99999999");

    assertThat(wire.read().status()).isEqualTo(413);
    assertThat(wire.isHungUpOn()).isTrue();
  }

  @Test
  void tooLongABodyIsRefusedBeforeItIsSentAndCostsNoConnection() throws IOException {
    wire.head(POST, "Content-Length: " + (GatewayLimits.MAX_BODY_BYTES + 1));

    assertThat(wire.read().code()).isEqualTo("too_large");
    wire.write(new byte[GatewayLimits.MAX_BODY_BYTES + 1]);
    assertThat(wire.call(POST, LINK).status()).isEqualTo(200);
  }

  @Test
  void aChunkedBodyIsRefusedAsSoonAsItIsTooLong() throws IOException {
    wire.head(POST, "Transfer-Encoding: chunked")
        .chunk(" ".repeat(GatewayLimits.MAX_BODY_BYTES + 1));

    assertThat(wire.read().code()).isEqualTo("too_large");
    assertThat(gateway.heldBytes()).isZero();
  }

  @Test
  void theLongestBodyGetsThroughTheSmallestNode() throws IOException {
    Random random = new Random(1);
    StringBuilder body = new StringBuilder();
    int links = 0;
    for (; body.length() < GatewayLimits.MAX_BODY_BYTES - 100; links++) {
      body.append(
          "{\"src\":\"" + random.nextLong() + "\",\"dst\":\"" + random.nextLong() + "\"}\n");
    }
    body.repeat(' ', GatewayLimits.MAX_BODY_BYTES - body.length());

    assertThat(wire.call(POST, body.toString()).json().path("links").asInt()).isEqualTo(links);
    assertThat(cluster.batches.getFirst().links()).isEqualTo(links);
  }

  @Test
  void aBatchIsCalledUnsavedOnlyIfItsShardHasNoEarlierTry() throws IOException {
    String origin = "Ringstream-Producer: p\r\nRingstream-Sequence: 0";

    assertThat(wire.call(POST, "{\"src\":\"a\"}\n", origin).code()).isEqualTo("invalid_link");

    assertThat(cluster.calls).contains(List.of("findSaved"));
  }

  @Test
  void aStrictBatchOfALogIsSavedWholeOrNotAtAll() throws IOException {
    String strict = "Ringstream-Producer: p\r\nRingstream-Sequence: 0\r\nPrefer: handling=strict";
    String good =
        "{\"ts\":1767225600,\"id.orig_h\":\"10.0.0.1\",\"id.resp_h\":\"10.0.0.2\",\"_path\":\"ssh\"}\n";

    assertThat(wire.call(POST + "?format=zeek", good + "{\"cut\n", strict).code())
        .isEqualTo("invalid_link");
    assertThat(cluster.batches).isEmpty();
    assertThat(cluster.calls).contains(List.of("findSaved"));
    assertThat(wire.call(POST + "?format=zeek", good, strict).status()).isEqualTo(200);
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
