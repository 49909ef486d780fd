package io.ringstream.harness;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** A load balancer without sticky sessions. Each request goes to the next node that answers. */
final class RoundRobinBalancer implements AutoCloseable {
  private static final String OF_ONE_HOP = "(?i)connection|content-length|host|upgrade";

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicInteger turns = new AtomicInteger();
  private final List<URI> nodes;
  private final HttpServer server;

  RoundRobinBalancer(int port, List<URI> nodes) throws IOException {
    this.nodes = nodes;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::pass);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
  }

  @Override
  public void close() {
    server.stop(0);
    http.shutdownNow();
  }

  private void pass(HttpExchange exchange) throws IOException {
    try (exchange) {
      HttpResponse<byte[]> reply = ask(exchange);
      exchange.getResponseHeaders().putAll(reply.headers().map());
      int bytes = reply.body().length;
      exchange.sendResponseHeaders(reply.statusCode(), bytes == 0 ? -1 : bytes);
      exchange.getResponseBody().write(reply.body());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private HttpResponse<byte[]> ask(HttpExchange exchange) throws IOException, InterruptedException {
    byte[] body = exchange.getRequestBody().readAllBytes();
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .method(exchange.getRequestMethod(), BodyPublishers.ofByteArray(body));
    exchange.getRequestHeaders().entrySet().stream()
        .filter(header -> !header.getKey().matches(OF_ONE_HOP))
        .forEach(header -> request.header(header.getKey(), header.getValue().getFirst()));
    int first = turns.getAndIncrement();
    for (int tried = 1; ; tried++) {
      URI target = nodes.get((first + tried) % nodes.size()).resolve(exchange.getRequestURI());
      try {
        return http.send(request.uri(target).build(), BodyHandlers.ofByteArray());
      } catch (IOException down) {
        if (tried == nodes.size()) {
          throw down;
        }
      }
    }
  }
}
