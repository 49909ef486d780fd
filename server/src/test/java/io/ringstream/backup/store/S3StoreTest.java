package io.ringstream.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.ringstream.backup.format.BackupRepository;
import io.ringstream.backup.format.ManifestFile;
import io.ringstream.backup.format.PageIndex;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the real client against a server that keeps no file. */
class S3StoreTest {
  private static final String BROKEN = "manifests/c1/1";

  private final List<String> requests = new CopyOnWriteArrayList<>();
  private volatile int uploadStatus;
  private volatile String uploadCode = "";
  private volatile String lastCondition;
  private HttpServer server;
  private BackupStore store;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::reply);
    server.start();
    store =
        S3Store.open(
            new BackupLocation.Bucket("bucket", ""),
            Map.ofEntries(
                Map.entry("AWS_ACCESS_KEY_ID", "made-up"),
                Map.entry("AWS_SECRET_ACCESS_KEY", "made-up"),
                Map.entry("AWS_REGION", "us-east-1"),
                Map.entry(
                    "AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getAddress().getPort())));
  }

  @AfterEach
  void stop() {
    store.close();
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({"200,InternalError", "400,BadDigest", "400,IncompleteBody"})
  void anUploadThatWentWrongIsWorthAnotherTry(int status, String code) {
    uploadStatus = status;
    uploadCode = code;

    assertThatExceptionOfType(BackupStoreException.class)
        .isThrownBy(() -> new BackupRepository(store).write("a", new PageIndex(List.of())))
        .matches(failure -> !failure.isPermanent());
  }

  @Test
  void aConditionalPutThatFindsAFileLeavesIt() {
    uploadStatus = 412;
    uploadCode = "PreconditionFailed";

    store.putIfAbsent("a", new byte[1]);

    assertThat(requests).containsExactly("PUT /bucket/a");
    assertThat(lastCondition).isEqualTo("*");
  }

  @Test
  void deletingGoesOnAfterAKeyThatTheServerDoesNotFind() {
    store.delete(List.of("a", "b"));

    assertThat(requests).containsExactly("DELETE /bucket/a", "DELETE /bucket/b");
  }

  @Test
  void aManifestOnWhichTheServerFailsIsNoOutage() {
    assertThat(new BackupRepository(store).manifests())
        .singleElement()
        .extracting(ManifestFile::problem)
        .asString()
        .contains(BROKEN + " cannot be read");
  }

  private void reply(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath());
      String path = exchange.getRequestURI().getPath();
      if (exchange.getRequestMethod().equals("PUT")) {
        lastCondition = exchange.getRequestHeaders().getFirst("If-None-Match");
        fail(exchange, uploadStatus, uploadCode);
      } else if (path.equals("/bucket")) {
        send(
            exchange,
            200,
            "<ListBucketResult><Contents><Key>%s</Key><Size>1</Size></Contents></ListBucketResult>"
                .formatted(BROKEN));
      } else if (path.endsWith(BROKEN)) {
        fail(exchange, 500, "InternalError");
      } else {
        fail(exchange, 404, "NoSuchKey");
      }
    }
  }

  private static void fail(HttpExchange exchange, int status, String code) throws IOException {
    send(exchange, status, "<Error><Code>" + code + "</Code></Error>");
  }

  private static void send(HttpExchange exchange, int status, String xml) throws IOException {
    byte[] body = xml.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
