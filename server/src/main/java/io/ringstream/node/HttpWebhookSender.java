package io.ringstream.node;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.platform.rpc.RpcException;
import io.ringstream.watch.WebhookSender;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.MalformedURLException;
import java.net.NoRouteToHostException;
import java.net.ProtocolException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;

/**
 * Posts to webhooks with {@link HttpURLConnection}, which trusts the JVM's certificate authorities.
 * The JDK's newer client hides the status of a reply that has a malformed header, and the status is
 * all that counts.
 */
final class HttpWebhookSender implements WebhookSender {
  private static final int TIMEOUT_MILLIS = 10_000;

  /** Each post has a thread, so that a slow webhook holds up no other. */
  private final Executor threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("webhook-", 0).daemon().factory());

  @Override
  public CompletableFuture<Integer> post(String url, Map<String, String> headers, byte[] body) {
    var status = new CompletableFuture<Integer>();
    threads.execute(
        () -> {
          try {
            status.complete(send(url, headers, body, status));
          } catch (IOException | RuntimeException failure) {
            status.completeExceptionally(failure);
          }
        });
    return status
        .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionallyCompose(
            failure -> failedFuture(new IOException(describe(RpcException.cause(failure)))));
  }

  private int send(
      String url, Map<String, String> headers, byte[] body, CompletableFuture<Integer> status)
      throws IOException {
    var connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    // Its own timeouts are for each read, and a receiver may drip its reply.
    status.exceptionallyAsync(
        _ -> {
          connection.disconnect();
          return 0;
        },
        threads);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setInstanceFollowRedirects(false);
    connection.setDoOutput(true);
    headers.forEach(connection::setRequestProperty);
    try (OutputStream out = connection.getOutputStream()) {
      out.write(body);
    }
    int code = connection.getResponseCode();
    if (code < 0) {
      throw new ProtocolException();
    }
    release(connection, code);
    return code;
  }

  /** Keeps the connection for the next post, if the reply's body has arrived already. */
  private static void release(HttpURLConnection connection, int code) {
    try {
      if (code / 100 == 2) {
        connection.getInputStream().close();
        return;
      }
    } catch (IOException _) {
      // The status stands.
    }
    connection.disconnect();
  }

  /** Viewers read this, so it repeats neither the URL nor anything that the other side sent. */
  private static String describe(Throwable failure) {
    return switch (failure) {
      case TimeoutException _, SocketTimeoutException _ -> "it did not answer within 10 s";
      case ConnectException _, NoRouteToHostException _, UnknownHostException _ ->
          "no connection could be made";
      case SSLException _ -> "TLS failed, perhaps because its certificate is not trusted";
      case ProtocolException _ -> "its reply is not valid HTTP";
      case IllegalArgumentException _, MalformedURLException _ -> "its URL is not valid";
      default -> "the connection broke";
    };
  }
}
