package io.ringstream.cli.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.ringstream.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class TokenCommandTest {
  @Test
  void noTokenIsMadeWhoseSecretCannotBeWritten() throws IOException {
    var methods = new CopyOnWriteArrayList<String>();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          methods.add(exchange.getRequestMethod());
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write("{\"tokens\":[]}".getBytes(UTF_8));
          exchange.close();
        });
    node.start();
    var unwritable = new PrintWriter(Writer.nullWriter());
    unwritable.close();
    try {
      String url = "http://127.0.0.1:" + node.getAddress().getPort();

      int code =
          Main.commands()
              .setOut(unwritable)
              .execute("token", "create", "branch", "--role", "sensor", "--url", url);

      assertThat(code).isNotZero();
      assertThat(methods).containsOnly("GET");
    } finally {
      node.stop(0);
    }
  }
}
