package io.ringstream.backup.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.ringstream.backup.format.BackupRepository;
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
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private volatile int uploadStatus;
  private volatile String uploadCode = "";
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
  void deletingGoesOnAfterAKeyThatTheServerDoesNotFind() {
    store.delete(List.of("a", "b"));

    assertThat(requests).containsExactly("DELETE /bucket/a", "DELETE /bucket/b");
  }

  private void reply(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath());
      boolean isUpload = exchange.getRequestMethod().equals("PUT");
      String code = isUpload ? uploadCode : "NoSuchKey";
      byte[] body = ("<Error><Code>" + code + "</Code></Error>").getBytes(UTF_8);
      exchange.sendResponseHeaders(isUpload ? uploadStatus : 404, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
