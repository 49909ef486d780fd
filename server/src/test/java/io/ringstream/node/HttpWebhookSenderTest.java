package io.ringstream.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpWebhookSenderTest {
  @ParameterizedTest
  @CsvSource({
    "204, Content-Length: 2",
    "204, Transfer-Encoding: chunked",
    "204, Content-Length: none",
    "200, Served By: a script",
    "200, Transfer-Encoding: chunked",
    "302, Location: /elsewhere",
    "401, WWW-Authenticate: Basic",
    "200, Content-Length: 2",
    "200, Connection: close",
    "503, Content-Length: 2"
  })
  void theStatusCountsThoughTheBodyNeverComes(int status, String header) throws Exception {
    try (var receiver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String url = "http://127.0.0.1:" + receiver.getLocalPort() + "/";
      CompletableFuture<Integer> posted = new HttpWebhookSender().post(url, Map.of(), new byte[0]);
      try (Socket post = receiver.accept()) {
        assertThat(post.getInputStream().read()).isEqualTo('P');
        String head = "HTTP/1.1 %d Whatever\r\n%s\r\n\r\n".formatted(status, header);
        post.getOutputStream().write(head.getBytes(US_ASCII));

        assertThat(posted.get()).isEqualTo(status);
      }
    }
  }
}
