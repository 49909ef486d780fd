package io.ringstream.gateway;

import static java.net.http.HttpResponse.BodyHandlers.ofString;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;

class ConsoleOverHttpTest extends GatewayFixture {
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

  private HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
  }

  private static HttpResponse<String> send(HttpRequest.Builder request) {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.sendAsync(request.build(), ofString()).join();
    }
  }
}
