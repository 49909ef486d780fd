package io.ringstream.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.api.Watch;
import io.ringstream.client.Ringstream;
import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A change that states a revision cannot undo a newer one, however late it arrives. */
class RevisionsIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final Map<String, String> KEEP = Map.of("keep", "true");
  private static LocalCluster cluster;
  private static Client client;

  /** Passes requests on, except the first DELETE, whose client gets no reply. */
  private record Proxy(HttpServer server) implements AutoCloseable {
    static Proxy divertingTo(Consumer<Request> diversion) throws IOException {
      var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      var isFirst = new AtomicBoolean(true);
      server.createContext(
          "/",
          exchange -> {
            try (exchange) {
              var headers = new HashMap<String, String>();
              for (String name : List.of("If-Match", "Idempotency-Key", "Ringstream-Sent")) {
                headers.computeIfAbsent(name, exchange.getRequestHeaders()::getFirst);
              }
              var request =
                  new Request(
                      exchange.getRequestMethod(),
                      exchange.getRequestURI().toString(),
                      headers,
                      ByteBuffer.allocate(0));
              if (request.method().equals("DELETE") && isFirst.getAndSet(false)) {
                diversion.accept(request);
                return;
              }
              Reply reply = client.sendAsItIs(request);
              exchange.sendResponseHeaders(reply.status(), 0);
              exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
            }
          });
      server.start();
      return new Proxy(server);
    }

    URI url() {
      return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    Ringstream connect(Duration timeout) {
      return Ringstream.at(List.of(url())).token(cluster.token()).timeout(timeout).connect();
    }

    @Override
    public void close() {
      server.stop(0);
    }
  }

  @BeforeAll
  static void start() {
    cluster = clusters.start(ClusterSpec.ofNodes(3));
    client = cluster.client();
  }

  @Test
  void everyKindOfSubjectHasARevisionThatOnlyAnAcceptedChangeOutdates() {
    Map<String, Object> subjects =
        Map.of(
            "holds/h", KEEP,
            "policies/p", Map.of("kind", "schedule", "drop", "false", "every_seconds", 86_400),
            "cuts/c", Map.of("drop", "sensor == 'x'"),
            "mutes/m", Map.of("where", "sensor == 'x'"),
            "taggings/t", Map.of("tag", "t", "where", "sensor == 'x'"),
            "watches/w", Map.of("a", List.of("host:a")),
            "tokens/t", Map.of("role", "viewer", "sha256", "a".repeat(64)),
            "nodes/1", Map.of("state", "working"),
            "webhook-prefixes", Map.of("prefixes", List.of()));
    subjects.forEach(
        (subject, body) -> {
          String path = "/v1/" + subject;
          // The second time, the change finds nothing to do.
          for (int time = 0; time < 2; time++) {
            String etag = etagOf(path);
            assertThat(client.sendAsItIs(Request.put(path, Map.of())).status()).isEqualTo(422);
            assertThat(etagOf(path)).as(path).isEqualTo(etag);
            Request change = Request.put(path, body).header("If-Match", etag);
            Request keyed = change.header("Idempotency-Key", "key-" + time);

            assertThat(client.sendAsItIs(keyed).status()).as(path).isIn(200, 202);
            assertThat(client.sendAsItIs(keyed).status()).as("a retry of %s", path).isIn(200, 202);
            assertThat(client.sendAsItIs(change).status()).as(path).isEqualTo(412);
            assertThat(client.sendAsItIs(Request.get(path)).status()).as(path).isEqualTo(200);
          }
        });
  }

  @Test
  void aRequestThatAProxyHeldNeitherLiftsNorNarrowsTheNewerHold() throws IOException {
    String path = "/v1/holds/legal";
    var held = new AtomicReference<Request>();
    client.sendAsItIs(Request.put(path, KEEP));
    try (var proxy = Proxy.divertingTo(held::set);
        var admin = proxy.connect(Duration.ZERO)) {
      assertThatThrownBy(() -> admin.liftHold("legal")).isInstanceOf(Refusal.class);
    }
    client.sendAsItIs(Request.put(path, KEEP));

    assertThat(client.sendAsItIs(held.get()).status()).isEqualTo(412);
    assertThat(client.sendAsItIs(Request.get(path)).status()).isEqualTo(200);

    for (Request bare : List.of(Request.delete(path), Request.put(path, Map.of("keep", "false")))) {
      Reply reply = client.sendAsItIs(bare);
      assertThat(reply.status()).isEqualTo(409);
      assertThat(reply.body()).contains("If-Match");
    }
    assertThat(client.sendAsItIs(Request.get(path)).json().path("keep").asText()).isEqualTo("true");
  }

  @Test
  void aLateRequestWithoutARevisionLeavesANewerPolicy() {
    String path = "/v1/policies/narrowed";
    Request late = Request.put(path, new Policy.Schedule("sensor == 'nobody'", 86_400));
    assertThat(client.sendAsItIs(late)).matches(Reply::isSuccess);
    assertThat(client.sendAsItIs(late)).as("a mere repeat").matches(Reply::isSuccess);
    Request narrower = Request.put(path, new Policy.Schedule("false", 86_400));
    assertThat(client.sendAsItIs(narrower.header("If-Match", etagOf(path))))
        .matches(Reply::isSuccess);

    assertThat(client.sendAsItIs(late).status()).isEqualTo(409);
    assertThat(client.sendAsItIs(Request.get(path)).body()).doesNotContain("nobody");
  }

  @Test
  void aLateRequestWithoutARevisionBringsNoPolicyBack() {
    String path = "/v1/policies/late";
    Request late = Request.put(path, new Policy.Schedule("sensor == 'nobody'", 86_400));
    assertThat(client.sendAsItIs(late)).matches(Reply::isSuccess);
    assertThat(client.sendWithRevision(Request.delete(path))).matches(Reply::isSuccess);

    assertThat(client.sendAsItIs(late).status()).isEqualTo(409);
    assertThat(client.sendAsItIs(Request.get(path)).status()).isEqualTo(404);
  }

  @Test
  void aRetriedRemovalOfAPolicyGetsTheReplyOfItsFirstTry() {
    client.sendAsItIs(Request.put("/v1/policies/known", new Policy.Schedule("false", 86_400)));

    Map.of("/v1/policies/known", 200, "/v1/policies/misspelled", 404)
        .forEach(
            (path, status) -> {
              Request removal =
                  Request.delete(path)
                      .header("If-Match", etagOf(path))
                      .header("Idempotency-Key", "once");
              assertThat(client.sendAsItIs(removal).status()).as(path).isEqualTo(status);
              assertThat(client.sendAsItIs(removal).status()).as("its retry").isEqualTo(status);
            });
  }

  @Test
  void aLateRequestWithoutARevisionLetsNobodyIn() {
    String person = "/v1/people/late@example.com";
    assertThat(client.sendAsItIs(Request.put(person, Map.of("shut_out", false))))
        .as("letting in somebody who is not shut out")
        .matches(Reply::isSuccess);

    assertUndoingNeedsARevision(
        person, person, Map.of("shut_out", true), Map.of("shut_out", false));
  }

  @Test
  void aKeyThatComesAgainWithAnotherBodyChangesNothing() {
    String path = "/v1/holds/keyed";
    String etag = etagOf(path);
    Function<String, Request> keeping =
        keep ->
            Request.put(path, Map.of("keep", keep))
                .header("If-Match", etag)
                .header("Idempotency-Key", "k");
    assertThat(client.sendAsItIs(keeping.apply("true"))).matches(Reply::isSuccess);

    assertThat(client.sendAsItIs(keeping.apply("false")).status()).isEqualTo(412);
    assertThat(client.sendAsItIs(Request.get(path)).json().path("keep").asText()).isEqualTo("true");
  }

  @Test
  void aLateRequestWithoutARevisionWidensNoToken() {
    String token = "/v1/tokens/limited";
    client.sendAsItIs(Request.put(token, Map.of("role", "sensor", "sha256", "c".repeat(64))));

    assertUndoingNeedsARevision(
        token, "/v1/token-limits/limited", Map.of("sensor_prefix", "a"), Map.of());
    assertUndoingNeedsARevision(
        token,
        "/v1/token-expiry/limited",
        Map.of("expires_at", "2098-01-01T00:00:00Z"),
        Map.of("expires_at", "2099-01-01T00:00:00Z"));
  }

  private void assertUndoingNeedsARevision(String subject, String path, Object strict, Object lax) {
    assertThat(client.sendWithRevision(Request.put(path, strict))).matches(Reply::isSuccess);
    assertThat(client.sendAsItIs(Request.put(path, lax)).status()).as(path).isEqualTo(409);
    assertThat(client.sendAsItIs(Request.put(path, lax).header("If-Match", etagOf(subject))))
        .matches(Reply::isSuccess);
  }

  @Test
  void aLateRemovalWithoutARevisionLeavesANewerWatch() {
    String path = "/v1/watches/late";
    client.sendAsItIs(Request.put(path, Map.of("a", List.of("host:old")))).as(Watch.Saved.class);
    Request late = Request.delete(path);
    client
        .sendWithRevision(Request.put(path, Map.of("a", List.of("host:new"))))
        .as(Watch.Saved.class);

    client.sendAsItIs(late);

    assertThat(client.sendAsItIs(Request.get(path)).status()).isEqualTo(200);
  }

  @Test
  void withoutARevisionAnySubjectCanBeSetOnceAndRepeatedButNotRemoved() {
    Map<String, Object> subjects =
        Map.of(
            "policies/once", new Policy.Schedule("false", 86_400),
            "mutes/once", Map.of("where", "sensor == 'x'"),
            "watches/once", Map.of("a", List.of("host:a"), "b", List.of("host:b")),
            "views/once", Map.of("where", "sensor == 'x'"),
            "realms/once.example", Map.of("name", "once"));
    subjects.forEach(
        (subject, body) -> {
          String path = "/v1/" + subject;
          assertThat(client.sendAsItIs(Request.put(path, body))).as(path).matches(Reply::isSuccess);
          assertThat(client.sendAsItIs(Request.put(path, body))).as(path).matches(Reply::isSuccess);

          assertThat(client.sendAsItIs(Request.delete(path)).body()).as(path).contains("If-Match");
          assertThat(client.sendWithRevision(Request.delete(path))).matches(Reply::isSuccess);
        });
  }

  @Test
  void whatOnlyProtectsNeedsNoRevision() {
    Request hold = Request.put("/v1/holds/protects", Map.of("keep", "false"));
    client.sendAsItIs(hold);
    client.sendWithRevision(Request.delete("/v1/holds/protects"));
    assertThat(client.sendAsItIs(hold)).matches(Reply::isSuccess);

    String token = "/v1/tokens/protects";
    client.sendAsItIs(Request.put(token, Map.of("role", "viewer", "sha256", "d".repeat(64))));
    assertThat(client.sendAsItIs(Request.delete(token))).matches(Reply::isSuccess);
  }

  @Test
  void aLateOrderIsStoppedByAnotherUnderItsId() {
    String path = "/v1/cuts/taken";
    Request late =
        Request.put(path, Map.of("drop", "sensor == 'late'")).header("If-Match", etagOf(path));

    assertThat(client.sendAsItIs(Request.put(path, Map.of("drop", "false"))))
        .matches(Reply::isSuccess);

    assertThat(client.sendAsItIs(late).status()).isEqualTo(412);
  }

  @Test
  void aCancelThatGot404StopsALateOrderButNotANewOne() {
    Map<String, Object> jobs =
        Map.of(
            "/v1/cuts/cancelled", Map.of("drop", "sensor == 'late'"),
            "/v1/mutes/cancelled", Map.of("where", "sensor == 'late'"),
            "/v1/taggings/cancelled", Map.of("tag", "t", "where", "sensor == 'late'"));
    jobs.forEach(
        (path, body) -> {
          Request order = Request.put(path, body);
          Request late = order.header("If-Match", etagOf(path));

          assertThat(client.sendAsItIs(Request.delete(path)).status()).as(path).isEqualTo(404);

          assertThat(client.sendAsItIs(late).status()).as(path).isEqualTo(412);
          assertThat(client.sendAsItIs(order).status()).as(path).isEqualTo(409);
          assertThat(client.sendAsItIs(Request.get(path)).status()).as(path).isEqualTo(404);
          assertThat(client.sendAsItIs(order.header("If-Match", etagOf(path))))
              .matches(Reply::isSuccess);
        });
  }

  @Test
  void aRetryAfterALostReplyLeavesANewerHoldAlone() throws IOException {
    Request set = Request.put("/v1/holds/again", KEEP);
    client.sendAsItIs(set);
    try (var proxy = Proxy.divertingTo(lift -> List.of(lift, set).forEach(client::sendAsItIs));
        var admin = proxy.connect(Duration.ofMinutes(1))) {
      assertThatThrownBy(() -> admin.liftHold("again")).hasMessageContaining("was changed");
      assertThat(admin.holds().holds()).containsKey("again");
    }
  }

  @Test
  void aRetryAfterALostReplySucceedsUnderANewLeader() throws IOException {
    client.sendAsItIs(Request.put("/v1/holds/brief", KEEP));
    int leader = client.status().controlLeader();
    try (var proxy =
            Proxy.divertingTo(
                lift -> {
                  client.sendAsItIs(lift);
                  cluster.kill(leader);
                });
        var admin = proxy.connect(Duration.ofMinutes(2))) {
      assertThat(admin.liftHold("brief").holds()).doesNotContainKey("brief");
    }
    assertThat(client.status().controlLeader()).isNotEqualTo(leader);
    cluster.restart(leader);
    client.awaitHealthy();
  }

  @Test
  void changesToAStolenTokenDoNotPreventItsRevocation() {
    String path = "/v1/tokens/stolen";
    Request set = Request.put(path, Map.of("role", "admin", "sha256", "b".repeat(64)));
    String beforeCreation = etagOf(path);
    client.sendAsItIs(set);
    String afterCreation = etagOf(path);
    client.sendAsItIs(set);

    assertThat(client.sendAsItIs(Request.delete(path).header("If-Match", beforeCreation)).status())
        .isEqualTo(412);
    assertThat(client.sendAsItIs(Request.delete(path).header("If-Match", afterCreation)).status())
        .isEqualTo(200);
  }

  private static String etagOf(String path) {
    Map<String, String> headers = client.sendAsItIs(Request.get(path)).headers();
    assertThat(headers).as(path).containsKey("etag");
    return headers.get("etag");
  }
}
