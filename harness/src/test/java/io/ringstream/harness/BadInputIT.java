package io.ringstream.harness;

import static io.ringstream.harness.Handmade.gzip;
import static io.ringstream.harness.Handmade.line;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import io.ringstream.harness.cluster.ClusterSpec;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Client;
import io.ringstream.harness.http.Connection;
import io.ringstream.harness.http.Reply;
import io.ringstream.harness.http.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every bad body here begins with good links, which must not be saved either. */
class BadInputIT {
  @RegisterExtension static final Clusters clusters = new Clusters();

  private static final String GOOD = line("must-not", "be-saved");
  private static LocalCluster cluster;
  private static Client client;
  private static long goodLinks;

  @BeforeAll
  static void start() {
    cluster = clusters.start(ClusterSpec.ofNodes(1));
    client = cluster.client();
  }

  @AfterEach
  void nothingWasSavedAndOthersAreStillServed() {
    saveAGoodLink();
    assertThat(client.summary().links()).isEqualTo(goodLinks);
  }

  static Stream<Named<String>> badLines() {
    String ends = "{\"src\":\"a\",\"dst\":\"b\",";
    return Stream.of(
        named("broken JSON", "{\"src\":\"a\",,}"),
        named("not an object", "17"),
        named("broken UTF-8", line("a", "\u00c3(")),
        named("half a surrogate pair", line("a", "\\ud83d")),
        named("no dst", "{\"src\":\"a\"}"),
        named("a number for a name", "{\"src\":\"a\",\"dst\":7}"),
        named("an empty name", line("", "b")),
        named("a control character", line("a\\u0007", "b")),
        named("a name of 513 bytes", line("a".repeat(513), "b")),
        named("a sensor of 129 bytes", ends + "\"sensor\":\"" + "s".repeat(129) + "\"}"),
        named("a tag of 129 bytes", ends + "\"tags\":[\"" + "t".repeat(129) + "\"]}"),
        named(
            "17 tags", ends + "\"tags\":[" + Handmade.lines(16, "\"%d\","::formatted) + "\"x\"]}"),
        named("no time", ends + "\"time\":\"last Tuesday\"}"),
        named("endless nesting", ends + "\"tags\":" + "[".repeat(100_000)));
  }

  @ParameterizedTest
  @MethodSource("badLines")
  void aBadLineIsRefusedByItsNumber(String bad) {
    byte[] body = (GOOD.repeat(5_000) + bad.strip() + "\n").getBytes(ISO_8859_1);

    Reply reply = client.send(Request.links(ByteBuffer.wrap(body)));

    assertProblem(reply, 422, "invalid_link");
    assertThat(reply.json().path("line").asInt()).isEqualTo(5_001);
  }

  @Test
  void aBodyOver16MiBIsTooLarge() {
    Request huge = Request.links(GOOD.repeat((16 << 20) / GOOD.length() + 1));

    assertProblem(client.send(huge), 413, "too_large");
  }

  @Test
  void aBodyOver64MiBOnceDecompressedIsTooLarge() {
    ByteBuffer bomb = gzip(GOOD.repeat((64 << 20) / GOOD.length() + 1).getBytes(UTF_8));

    assertProblem(
        client.send(Request.links(bomb).header("Content-Encoding", "gzip")), 413, "too_large");
  }

  @Test
  void badHeadersAndQuestionsAreRefused() {
    assertProblem(client.send(Request.links(GOOD).from("p", -1)), 422, "invalid_request");
    assertProblem(client.send(Request.get("/v1/connected").with("a", "x")), 422, "invalid_request");
    assertProblem(client.send(Request.get("/v1/nothing")), 404, "not_found");
  }

  @Test
  void halfASurrogatePairInAJobIsRefused() {
    ByteBuffer body = UTF_8.encode("{\"drop\":\"false // \\ud800\"}");
    var order = new Request("PUT", "/v1/cuts/half", Map.of(), body);

    assertProblem(client.send(order), 422, "invalid_request");
  }

  @Test
  void aPatternThatTakesADeepStackToCompileIsServedOrRefusedForItsSize() {
    assertThat(client.send(dryRun("src.matches('a{0,295}')")).status()).isEqualTo(200);
    assertProblem(client.send(dryRun("src.matches('a{0,990}')")), 422, "invalid_predicate");
  }

  @Test
  void aPatternThatIsSlowToCompileIsRefusedAndHoldsUpNoOtherPredicate() {
    String forty = IntStream.range(0, 40).boxed().toList().toString();
    String slow = "src.matches(r'" + "\\pL|".repeat(490) + "a')";
    String where = forty + ".exists(i, " + forty + ".exists(j, " + slow + "))";
    Request tagging = Request.put("/v1/taggings/slow", Map.of("tag", "t", "where", where));

    assertProblem(client.send(dryRun(where)), 422, "invalid_predicate");
    assertProblem(client.send(tagging), 422, "invalid_predicate");
    assertThat(client.send(dryRun("true")).status()).isEqualTo(200);
  }

  private static Request dryRun(String drop) {
    return Request.post("/v1/dry-runs", Map.of("drop", drop));
  }

  @Test
  void aClientThatHangsUpAfterSomeWholeLinesSavesNone() throws IOException {
    halfSent().close();
  }

  @Test
  void clientsThatStallAreToldSoAndHoldNobodyUp() throws IOException {
    var stalled = new ArrayList<Connection>();
    for (int i = 0; i < 100; i++) {
      stalled.add(halfSent());
    }

    saveAGoodLink();

    for (Connection connection : stalled) {
      try (connection) {
        assertProblem(connection.receive(), 429, "request_timeout");
      }
    }
  }

  private static Connection halfSent() throws IOException {
    Connection connection = cluster.endpoint(0).connect();
    connection.sendHead(Request.links(GOOD.repeat(20)));
    connection.send(Request.links(GOOD.repeat(10)).body());
    return connection;
  }

  private static void saveAGoodLink() {
    assertThat(client.sendOnce(Request.links(line("good", "link"))).status()).isEqualTo(200);
    goodLinks++;
  }

  private static void assertProblem(Reply reply, int status, String code) {
    assertThat(reply.status()).as("%s", reply).isEqualTo(status);
    assertThat(reply.code()).isEqualTo(code);
    assertThat(reply.headers().get("content-type")).startsWith("application/problem+json");
    assertThat(reply.json().path("detail").asText()).isNotBlank();
  }
}
