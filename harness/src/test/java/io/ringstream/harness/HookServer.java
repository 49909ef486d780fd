package io.ringstream.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.ringstream.api.Alert;
import io.ringstream.api.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Receives webhooks. One path never answers, one redirects, and the others fail twice at first. */
final class HookServer implements AutoCloseable {
  private final HttpServer server;
  private final List<String> paths = new CopyOnWriteArrayList<>();
  private final List<Post> accepted = new CopyOnWriteArrayList<>();

  record Post(Headers headers, String body, Alert alert) {
    String authorization() {
      return headers.getFirst("Authorization");
    }

    boolean isSignedWith(String secret) {
      String signed =
          headers.getFirst("webhook-id") + "." + headers.getFirst("webhook-timestamp") + "." + body;
      try {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(Base64.getDecoder().decode(secret.substring(6)), "HmacSHA256"));
        String expected = Base64.getEncoder().encodeToString(mac.doFinal(signed.getBytes(UTF_8)));
        return headers.getFirst("webhook-signature").equals("v1," + expected);
      } catch (GeneralSecurityException impossible) {
        throw new AssertionError(impossible);
      }
    }
  }

  HookServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serve);
    server.start();
  }

  String url(String path) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + path;
  }

  List<String> paths() {
    return paths;
  }

  List<Post> accepted() {
    return accepted;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    paths.add(path);
    if (path.endsWith("/hanging")) {
      return;
    } else if (path.endsWith("/moved")) {
      exchange.getResponseHeaders().set("Location", url("/elsewhere"));
      exchange.sendResponseHeaders(307, -1);
    } else if (Collections.frequency(paths, path) <= 2) {
      exchange.sendResponseHeaders(500, -1);
    } else {
      accepted.add(
          new Post(exchange.getRequestHeaders(), body, Json.MAPPER.readValue(body, Alert.class)));
      exchange.sendResponseHeaders(204, -1);
    }
    exchange.close();
  }
}
