package io.ringstream.gateway.admission;

import static io.ringstream.api.Freshness.FRESH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Freshness;
import io.ringstream.api.Job.Kind;
import io.ringstream.api.Policy;
import io.ringstream.api.Token;
import io.ringstream.gateway.FakeCluster;
import io.ringstream.gateway.Gateway;
import io.ringstream.gateway.RawHttpClient;
import io.ringstream.gateway.RawHttpClient.Response;
import io.ringstream.platform.config.MemoryBudget;
import io.ringstream.platform.config.StartupException;
import io.ringstream.platform.metrics.Counters;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QuestionsOverHttpTest extends GatewayFixture {
  private static final String ME = "admin";
  private RawHttpClient wire;

  @BeforeEach
  void open() throws IOException {
    start();
    wire = connect();
  }

  @Test
  void namesReachTheClusterByteForByte() throws IOException {
    wire.get("/v1/connected?a=x;b=1%26%2B+%C3%A9&b=é&allow_stale=true&min_watermark=7");

    assertThat(cluster.calls)
        .containsExactly(call("connected", "x;b=1&+ é", "é", new Freshness(true, 7)));
  }

  @Test
  void theLongestQuestionsAndAnswersFit() throws IOException {
    String name = "%41".repeat(512);
    assertThat(wire.get("/v1/path?a=" + name + "&b=" + name).status()).isEqualTo(200);

    Response page =
        wire.get("/v1/members?limit=10000&entity=" + name + "&cursor=" + name.repeat(8));
    assertThat(page.json().path("members")).hasSize(10_000);
    assertThat(page.json().path("next").asText()).isEqualTo("A".repeat(4096));
  }

  @Test
  void questionsAreFreshAndLimitedByDefault() throws IOException {
    wire.get("/v1/members?entity=a");
    wire.get("/v1/path?a=a&b=b");

    assertThat(cluster.calls)
        .containsExactly(
            call("members", "a", 1000, null, FRESH), call("path", "a", "b", 100, FRESH));
  }

  @Test
  void watchesOnGroupsWaitUntilTheUpgradeIsFinalized() throws IOException {
    assertInvalid(wire.call("PUT /v1/watches/w", "{\"group_of\":\"a\"}"), "group_of");
    assertInvalid(wire.call("PUT /v1/watches/w", "{\"min_size\":5}"), "min_size");
    assertThat(cluster.calls).isEmpty();
  }

  @Test
  void questionsAboutTimesHaveDefaultsAndLimits() throws IOException {
    assertThat(wire.get("/v1/connected?a=a&b=b&when=false").json().has("since")).isFalse();
    assertThat(wire.get("/v1/connected?a=a&b=b&when=true").json().has("since")).isTrue();
    wire.get("/v1/history?entity=a");
    assertInvalid(wire.get("/v1/connected?a=a&b=b&when=yes"), "when");
    assertInvalid(wire.get("/v1/history?entity=a&max_size=0"), "max_size");
    assertInvalid(wire.get("/v1/history?entity=a&max_size=10001"), "max_size");

    assertThat(cluster.calls)
        .containsExactly(
            call("connected", "a", "b", FRESH), call("when", "a", "b"), call("history", "a", 1000));
  }

  @Test
  void aBadQueryIsRefusedAndSaysWhere() throws IOException {
    assertInvalid(wire.get("/v1/group"), "entity");
    for (String name : List.of("", "%", "%4", "%zz", "%FF", "%ED%A0%80", "%C0%80", "a&entity=b")) {
      assertInvalid(wire.get("/v1/group?entity=" + name), "entity");
    }
    assertInvalid(wire.get("/v1/group?entity=" + "a".repeat(513)), "entity");
    assertInvalid(wire.get("/v1/summary?allow_stale=yes"), "allow_stale");
    assertInvalid(wire.get("/v1/summary?min_watermark=-1"), "min_watermark");
    assertInvalid(wire.get("/v1/summary?min_watermak=1"), "min_watermak");
    assertInvalid(wire.get("/v1/members?entity=a&limit=0"), "limit");
    assertInvalid(wire.get("/v1/members?entity=a&limit=10001"), "limit");
    assertInvalid(wire.get("/v1/path?a=a&b=b&limit=1001"), "limit");
    assertThat(cluster.calls).isEmpty();
  }

  @Test
  void aBadBodyIsRefusedAndSaysWhere() throws IOException {
    assertInvalid(wire.call("PUT /v1/cuts/c", ""), "body");
    assertInvalid(wire.call("PUT /v1/cuts/c", "{\"drop\":\"true\"}{}"), "body");
    assertInvalid(wire.send("PUT /v1/cuts/c", new byte[] {'"', -1, '"'}).read(), "body");
    assertInvalid(wire.call("PUT /v1/cuts/c", "{\"drop\":true}"), "drop");
    assertInvalid(wire.call("PUT /v1/cuts/c", "{\"drop\":\"true\",\"dry_run\":true}"), "dry_run");
    assertInvalid(wire.call("PUT /v1/cuts/.c", "{\"drop\":\"true\"}"), "id");
    assertInvalid(
        wire.call("PUT /v1/policies/p", "{\"kind\":\"aging\",\"keep\":0.5,\"min_age_seconds\":60}"),
        "max_links");
    assertInvalid(
        wire.call("POST /v1/lookup", "{\"entities\":[\"a\",\"\\ud800\"]}"), "entities[1]");
    assertInvalid(wire.call("POST /v1/lookup", lookupOf(10_001)), "entities");
    assertInvalid(wire.call("POST /v1/lookup", lookupOf(1_000_000)), "body");
    assertThat(wire.call("PUT /v1/cuts/c", "{\n\"drop\"}").json().path("line").asInt())
        .isEqualTo(2);
    assertThat(cluster.calls).isEmpty();
    assertThat(wire.call("POST /v1/lookup", lookupOf(10_000)).status()).isEqualTo(200);
  }

  @Test
  void jobsReachTheClusterWithTheirKindAndAuthor() throws IOException {
    wire.call("PUT /v1/cuts/c", "{\"drop\":\"p\"}");
    wire.call("PUT /v1/mutes/m", "{\"where\":\"q\"}");
    wire.call("PUT /v1/taggings/t", "{\"tag\":\"x\",\"where\":\"r\"}");
    wire.get("/v1/taggings/t");
    wire.call("DELETE /v1/mutes/m", "");
    wire.call("PUT /v1/policies/w", "{\"kind\":\"schedule\",\"drop\":\"p\",\"every_seconds\":60}");
    wire.call("DELETE /v1/policies/w", "");

    assertThat(cluster.calls)
        .containsExactly(
            call("place", Kind.CUT, "c", "p", null, ME),
            call("place", Kind.MUTE, "m", "q", null, ME),
            call("place", Kind.TAGGING, "t", "r", "x", ME),
            call("find", Kind.TAGGING, "t"),
            call("withdraw", Kind.MUTE, "m", ME),
            call("setPolicy", "w", new Policy.Schedule("p", 60), ME),
            call("setPolicy", "w", null, ME));
  }

  @Test
  void unknownPathsAndMethodsAreToldApart() throws IOException {
    assertThat(wire.get("/v1/cuts/a/b").status()).isEqualTo(404);
    assertThat(wire.call("POST /", LINK).status()).isEqualTo(404);

    Response reply = wire.call("POST /v1/cuts/a", LINK);
    assertThat(reply.status()).isEqualTo(405);
    assertThat(reply.headers()).containsEntry("Allow", "PUT, GET, DELETE");
  }

  @Test
  void theLongestPredicateFitsInAUrl() throws IOException {
    assertThat(wire.get("/v1/links?where=" + "%22".repeat(32_768)).status()).isEqualTo(200);
    assertThat(wire.get("/v1/summary").status()).isEqualTo(200);
  }

  @Test
  void aSearchForANetworkThatCannotExistIsRefused() throws IOException {
    assertThat(wire.get("/v1/search?q=10.1.2.0/33").code()).isEqualTo("invalid_request");
    for (String network : List.of("10.1/16", "010.001.002.000/24", "10.1.2.0/255.255.255.0")) {
      assertThat(wire.get("/v1/search?q=" + network).code()).isEqualTo("invalid_request");
    }
  }

  @Test
  void theHealthChecksAnswerHeadWithoutATokenOrABody() throws IOException {
    wire.bearing(null);
    assertThat(wire.head("HEAD /readyz").readStatusOfHead()).isEqualTo(200);

    cluster.slow = true;
    assertThat(wire.head("HEAD /readyz").readStatusOfHead()).isEqualTo(503);
    assertThat(wire.head("HEAD /healthz").readStatusOfHead()).isEqualTo(200);
    // A body would be taken for the start of this reply.
    assertThat(wire.get("/healthz").status()).isEqualTo(200);
  }

  @Test
  void aClientThatHasClosedItsSendingHalfGetsItsReply() throws IOException {
    cluster.gate = new CompletableFuture<>();
    wire.head("GET /v1/summary").shutdownOutput();
    // The answer must come well after the gateway has seen the end of the stream.
    cluster.gate = cluster.gate.completeOnTimeout(null, 4, TimeUnit.SECONDS);
    try {
      assertThat(wire.read().status()).isEqualTo(200);
      assertThat(wire.isHungUpOn()).isTrue();
    } finally {
      cluster.gate.complete(null);
    }
  }

  @Test
  void aChangeWhoseClientHasClosedItsSendingHalfGetsARefusal() throws Exception {
    cluster.fenceGate = new CompletableFuture<>();
    wire.head("DELETE /v1/holds/case").shutdownOutput();
    await("the request", () -> !cluster.fencedSubjects.isEmpty());

    cluster.fenceGate.complete(null);

    assertThat(wire.read().status()).isEqualTo(503);
    assertThat(cluster.calls).isEmpty();
  }

  @Test
  void aFormIsNotReadAsLinks() throws IOException {
    wire.send(
        "POST /v1/links?format=edges",
        "a b\n".getBytes(UTF_8),
        "Content-Type: multipart/form-data");

    assertThat(wire.read().code()).isEqualTo("invalid_request");
  }

  @Test
  void whatIsNotHttpGetsAProblemAndNoMore() throws IOException {
    assertThat(wire.get("/v1/group?entity=" + "a".repeat(120_000)).code())
        .isEqualTo("invalid_request");
    assertThat(wire.isHungUpOn()).isTrue();
    assertThat(connect().head("POST /v1/links", "Content-Length: many").read().code())
        .isEqualTo("invalid_request");
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    String rest =
        " HTTP/1.1\r\nHost: t\r\nAuthorization: Bearer "
            + FakeCluster.SECRETS.get(Token.Role.ADMIN)
            + "\r\n";
    wire.write(
        ("GET /v1/summary" + rest + "\r\n")
            + "POST /nothing HTTP/1.1\r\nHost: t\r\nContent-Length: 2\r\n\r\n{}"
            + ("POST /v1/links" + rest + "Content-Length: " + LINK.length())
            + ("\r\n\r\n" + LINK));

    assertThat(wire.read().json().has("largest")).isTrue();
    assertThat(wire.read().status()).isEqualTo(404);
    assertThat(wire.read().json().path("links").asInt()).isEqualTo(1);
  }

  @Test
  void aBugBecomesA503ThatGivesNothingAway() throws IOException {
    var bug = new IllegalStateException("a planted bug");
    bug.setStackTrace(new StackTraceElement[0]); // It is logged, and should alarm nobody.
    cluster.gate = CompletableFuture.failedFuture(bug);
    Response reply = wire.get("/v1/summary");

    assertThat(reply.code()).isEqualTo("unavailable");
    assertThat(reply.json().toString()).doesNotContain("planted");
  }

  @Test
  void aTakenPortGetsOnePlainSentence() {
    GatewayLimits limits = GatewayLimits.of(MemoryBudget.of(1L << 30, Long.MAX_VALUE), false);

    assertThatThrownBy(
            () -> Gateway.start("127.0.0.1", port, null, limits, cluster, new Counters(), null))
        .isInstanceOf(StartupException.class)
        .hasMessageContaining("port " + port)
        .hasMessageContaining("free that port");
  }

  private static String lookupOf(int names) {
    return "{\"entities\":[" + "\"a\",".repeat(names - 1) + "\"a\"]}";
  }

  private static List<Object> call(Object... parts) {
    return Arrays.asList(parts);
  }

  private static void assertInvalid(Response reply, String field) {
    assertThat(reply.status()).as(reply.toString()).isEqualTo(422);
    assertThat(reply.json().path("field").asText()).isEqualTo(field);
  }
}
