package io.ringstream.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.ringstream.api.Code;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/** An HTTP server that notes what it hears, and replies as a test tells it to. */
final class FakeNode implements AutoCloseable {
  final List<Heard> heard = new CopyOnWriteArrayList<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final HttpServer server;

  record Heard(String line, Headers headers, String body, long atNanos) {
    long sequence() {
      return Long.parseLong(headers.getFirst("Ringstream-Sequence"));
    }
  }

  record Reply(int status, Map<String, String> headers, String body) {
    static Reply ok(String json) {
      return new Reply(200, Map.of(), json.replace('\'', '"'));
    }

    /** A node's refusal, with these members. Without a code, it gets the first of its status. */
    static Reply problem(int status, String json) {
      Code code =
          Stream.of(Code.values()).filter(it -> it.status() == status).findFirst().orElseThrow();
      String standard = "{'type':'about:blank','status':%d,'code':'%s'".formatted(status, code);
      String whole = standard + (json.equals("{}") ? "" : ",") + json.substring(1);
      return new Reply(status, Map.of(), whole.replace('\'', '"'));
    }

    /** What a proxy says in a node's place. */
    static Reply foreign(int status, String body) {
      return new Reply(status, Map.of(), body.replace('\'', '"'));
    }
  }

  interface Script {
    Reply reply(Heard request) throws InterruptedException;
  }

  FakeNode(Script script) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 256);
    server.setExecutor(threads);
    server.createContext("/", exchange -> serve(exchange, script));
    server.start();
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  List<String> lines() {
    return heard.stream().map(Heard::line).toList();
  }

  @Override
  public void close() {
    threads.shutdownNow();
    server.stop(0);
  }

  private void serve(HttpExchange exchange, Script script) throws IOException {
    try (exchange) {
      var request =
          new Heard(
              exchange.getRequestMethod() + " " + exchange.getRequestURI(),
              exchange.getRequestHeaders(),
              new String(exchange.getRequestBody().readAllBytes(), UTF_8),
              System.nanoTime());
      heard.add(request);
      Reply reply = script.reply(request);
      reply.headers().forEach(exchange.getResponseHeaders()::set);
      exchange.sendResponseHeaders(reply.status(), 0);
      exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
  }
}
