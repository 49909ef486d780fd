package io.ringstream.harness.shippers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Stands before a node, so that a test can choose the very moment of a fault. */
final class Doorman implements AutoCloseable {
  enum Mood {
    OPEN,
    /** The node does what it is asked, but the sender hears 503. */
    LOSING_REPLIES,
    /** The sender hears 429. */
    PUSHING_BACK
  }

  private static final List<String> HEADERS =
      List.of("Authorization", "Ringstream-Producer", "Ringstream-Sequence");

  private final URI node;
  private final HttpServer server;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Set<String> savedUnheard = ConcurrentHashMap.newKeySet();
  private final AtomicInteger pushedBack = new AtomicInteger();
  private final Set<String> acknowledgedLines = ConcurrentHashMap.newKeySet();
  private volatile Mood mood;

  Doorman(URI node, Mood mood) throws IOException {
    this.node = node;
    this.mood = mood;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::serve);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  void turn(Mood next) {
    mood = next;
  }

  /** How many different batches were saved without their sender hearing of it. */
  int savedUnheard() {
    return savedUnheard.size();
  }

  /** How many different lines the sender was told are saved. */
  int acknowledgedLines() {
    return acknowledgedLines.size();
  }

  int pushedBack() {
    return pushedBack.get();
  }

  @Override
  public void close() {
    server.stop(0);
    http.shutdownNow();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      Mood now = mood;
      if (now == Mood.PUSHING_BACK) {
        pushedBack.incrementAndGet();
        refuse(exchange, 429);
        return;
      }
      HttpResponse<byte[]> reply = forward(exchange, body);
      if (now == Mood.OPEN) {
        if (reply.statusCode() == 200) {
          new String(body, UTF_8).lines().forEach(acknowledgedLines::add);
        }
        exchange.sendResponseHeaders(reply.statusCode(), reply.body().length);
        exchange.getResponseBody().write(reply.body());
        return;
      }
      if (reply.statusCode() == 200) {
        savedUnheard.add(HEADERS.stream().map(exchange.getRequestHeaders()::get).toList() + "");
      }
      refuse(exchange, 503);
    }
  }

  private HttpResponse<byte[]> forward(HttpExchange exchange, byte[] body) {
    var request =
        HttpRequest.newBuilder(node.resolve(exchange.getRequestURI()))
            .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
    for (String name : HEADERS) {
      Optional.ofNullable(exchange.getRequestHeaders().getFirst(name))
          .ifPresent(value -> request.header(name, value));
    }
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
  }

  private static void refuse(HttpExchange exchange, int status) throws IOException {
    exchange.getResponseHeaders().add("Retry-After", "1");
    exchange.sendResponseHeaders(status, -1);
  }
}
