package io.ringstream.cli.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.ringstream.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class TokenCommandTest {
  private final List<String> methods = new CopyOnWriteArrayList<>();
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @Test
  void noTokenIsMadeWhoseSecretCannotBeWritten() throws IOException {
    var unwritable = new PrintWriter(Writer.nullWriter());
    unwritable.close();

    assertThat(create("branch", unwritable)).isEqualTo(2);

    assertThat(methods).containsOnly("GET");
    assertThat(err.toString()).contains("nothing was changed");
  }

  @Test
  void noSecretIsPrintedForANameThatNoNodeTakes() throws IOException {
    for (String name : List.of("b ad/", "x".repeat(33))) {
      assertThat(create(name, new PrintWriter(out))).isEqualTo(2);
    }

    assertThat(out.toString()).isEmpty();
  }

  @Test
  void secretThatTheClusterRefusesIsCalledInvalid() throws IOException {
    assertThat(create("branch", new PrintWriter(out))).isEqualTo(2);

    assertThat(err.toString()).contains("That secret is not valid", "Too many");
  }

  /** On a node that has no tokens, and refuses to make one. */
  private int create(String name, PrintWriter to) throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          methods.add(exchange.getRequestMethod());
          boolean isRead = exchange.getRequestMethod().equals("GET");
          String refusal =
              "{\"type\":\"about:blank\",\"status\":409,\"code\":\"conflict\",\"detail\":\"Too many.\"}";
          exchange.sendResponseHeaders(isRead ? 200 : 409, 0);
          exchange
              .getResponseBody()
              .write((isRead ? "{\"tokens\":[],\"etag\":\"0\"}" : refusal).getBytes(UTF_8));
          exchange.close();
        });
    node.start();
    try {
      String url = "http://127.0.0.1:" + node.getAddress().getPort();
      return Main.commands()
          .setOut(to)
          .setErr(new PrintWriter(err))
          .execute("token", "create", name, "--role", "sensor", "--url", url);
    } finally {
      node.stop(0);
    }
  }
}
