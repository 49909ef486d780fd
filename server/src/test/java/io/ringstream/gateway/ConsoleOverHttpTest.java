package io.ringstream.gateway;

import static java.net.http.HttpResponse.BodyHandlers.ofString;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.gateway.admission.GatewayFixture;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConsoleOverHttpTest extends GatewayFixture {
  private static final String LARGE_FILE_REQUEST =
      "GET /console/cytoscape/cytoscape.esm.min.mjs HTTP/1.1\r\nHost: x\r\n\r\n";

  @Test
  void anyoneGetsThePageUnderAPolicyThatAllowsNothingInlineOrFromOutside() throws Exception {
    start();
    HttpResponse<String> page = send(request("/"));

    assertThat(page.statusCode()).isEqualTo(200);
    assertThat(page.body()).contains("<title>Ringstream</title>");
    assertThat(page.headers().firstValue("x-content-type-options")).hasValue("nosniff");
    assertThat(page.headers().firstValue("content-security-policy").orElseThrow())
        .contains("default-src 'none'", "frame-ancestors 'none'", "trusted-types 'none'")
        .doesNotContain("unsafe", "*", "http", "data:");
  }

  @Test
  void aFileIsSentAgainOnlyIfTheBrowserHasAnother() throws Exception {
    start();
    String path = "/console/js/main.js";
    String tag = send(request(path)).headers().firstValue("etag").orElseThrow();

    assertThat(send(request(path).header("If-None-Match", tag)).statusCode()).isEqualTo(304);
    assertThat(send(request(path).header("If-None-Match", "\"old\"")).statusCode()).isEqualTo(200);
  }

  @Test
  void clientsThatHangUpGiveTheirPlacesBack() throws Exception {
    start();
    for (int client = 0; client < 100; client++) {
      connect().head("GET /console/cytoscape/cytoscape.esm.min.mjs").close();
    }

    await("the page is served", () -> send(request("/")).statusCode() == 200);
  }

  @Test
  void clientsThatNeverReadDoNotKeepABrowserOut() throws Exception {
    assertThatIdlersAreDropped(LARGE_FILE_REQUEST.repeat(40));
  }

  /** The other files move the place in a reply at which the socket's buffer is full. */
  @ParameterizedTest
  @ValueSource(ints = {5, 15, 25})
  void aClientCountsAsSlowWhereverItsPipelinedRepliesStall(int otherFiles) throws Exception {
    assertThatIdlersAreDropped(
        "GET /console/js/main.js HTTP/1.1\r\nHost: x\r\n\r\n".repeat(otherFiles)
            + LARGE_FILE_REQUEST.repeat(30));
  }

  private void assertThatIdlersAreDropped(String pipelined) throws Exception {
    start();
    byte[] requests = pipelined.getBytes(UTF_8);
    var idlers = new ArrayList<Socket>();
    try {
      for (int client = 0; client < 40; client++) {
        var socket = new Socket();
        idlers.add(socket);
        socket.setReceiveBufferSize(1024);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        socket.getOutputStream().write(requests);
      }
      await(
          "the oldest are dropped",
          () -> idlers.stream().filter(ConsoleOverHttpTest::isReset).count() >= 8);

      assertThat(send(request("/")).statusCode()).isEqualTo(200);
    } finally {
      for (Socket socket : idlers) {
        socket.close();
      }
    }
  }

  /** Finds out without reading. HTTP allows a blank line between two requests. */
  private static boolean isReset(Socket socket) {
    try {
      socket.getOutputStream().write("\r\n".getBytes(UTF_8));
      return false;
    } catch (IOException reset) {
      return true;
    }
  }

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
  }

  private static HttpResponse<String> send(HttpRequest.Builder request) {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.sendAsync(request.build(), ofString()).join();
    }
  }
}
