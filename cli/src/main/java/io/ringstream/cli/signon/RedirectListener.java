package io.ringstream.cli.signon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.ringstream.cli.terminal.Failure;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;

/** Waits on loopback for the browser to come back from the provider, as RFC 8252 describes. */
final class RedirectListener implements AutoCloseable {
  private static final int WAIT_MINUTES = 10;

  private final HttpServer server;
  private final String state;
  private final BlockingQueue<ProviderReply> replies = new ArrayBlockingQueue<>(1);

  RedirectListener(URI redirect, String state) throws IOException {
    this.state = state;
    try {
      server = HttpServer.create(new InetSocketAddress(redirect.getHost(), redirect.getPort()), 0);
    } catch (BindException _) {
      throw new Failure(
          "The port %d is taken, perhaps by another sign-in. Use --paste, which needs no port."
              .formatted(redirect.getPort()));
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::answer);
    server.start();
  }

  ProviderReply await() throws InterruptedException {
    ProviderReply reply = replies.poll(WAIT_MINUTES, MINUTES);
    if (reply == null) {
      throw new Failure(
          "No browser came back in %d minutes. If yours is on another machine, use --paste."
              .formatted(WAIT_MINUTES));
    }
    return reply;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void answer(HttpExchange exchange) throws IOException {
    Optional<ProviderReply> reply = ProviderReply.in(exchange.getRequestURI().toString(), state);
    byte[] page =
        (reply.isPresent()
                ? "You can close this tab. The terminal says whether you are signed in."
                : "This is not the sign-in that Ringstream is waiting for.")
            .getBytes(UTF_8);
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      exchange.sendResponseHeaders(reply.isPresent() ? 200 : 404, page.length);
      exchange.getResponseBody().write(page);
    } finally {
      reply.ifPresent(replies::offer);
    }
  }
}
