package io.ringstream.node;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Suppliers;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.watch.WebhookSender;
import java.io.IOException;
import java.net.ConnectException;
import java.net.ProtocolException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Posts to webhooks with the JDK's client, which trusts the JVM's certificate authorities. */
final class HttpWebhookSender implements WebhookSender {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long BODY_MILLIS = 100;

  /** A name lookup blocks its thread, and a slow one must not hold up the other webhooks. */
  private final Executor threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("webhook-", 0).daemon().factory());

  /** Most nodes never post, and so never pay for the client. */
  private final Supplier<HttpClient> client =
      Suppliers.memoize(
          () ->
              HttpClient.newBuilder()
                  .version(HttpClient.Version.HTTP_1_1)
                  .followRedirects(HttpClient.Redirect.NEVER)
                  .connectTimeout(TIMEOUT)
                  .executor(threads)
                  .build());

  @Override
  public CompletableFuture<Integer> post(String url, Map<String, String> headers, byte[] body) {
    return CompletableFuture.supplyAsync(() -> send(url, headers, body), threads)
        .thenCompose(status -> status)
        .exceptionallyCompose(
            failure -> failedFuture(new IOException(describe(RpcException.cause(failure)))));
  }

  private CompletableFuture<Integer> send(String url, Map<String, String> headers, byte[] body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url)).POST(HttpRequest.BodyPublishers.ofByteArray(body));
    headers.forEach(request::header);
    var status = new CompletableFuture<Integer>();
    var exchange =
        client
            .get()
            .sendAsync(
                request.build(),
                head -> {
                  status.complete(head.statusCode());
                  return HttpResponse.BodySubscribers.discarding();
                });
    exchange.exceptionally(failure -> settle(status, RpcException.cause(failure)));
    // The status is all that counts. A body that ends soon only lets the connection be used again.
    return status
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(
            code ->
                exchange
                    .handle((_, _) -> code)
                    .completeOnTimeout(code, BODY_MILLIS, TimeUnit.MILLISECONDS))
        .whenComplete((_, _) -> exchange.cancel(true));
  }

  /** The JDK's client fails a 204 that declares a body, without ever showing its head. */
  private static @Nullable HttpResponse<Void> settle(
      CompletableFuture<Integer> status, Throwable failure) {
    if (String.valueOf(failure.getMessage()).endsWith("with 204 response")) {
      status.complete(204);
    } else {
      status.completeExceptionally(failure);
    }
    return null;
  }

  /** Viewers read this, so it repeats neither the URL nor anything that the other side sent. */
  private static String describe(Throwable failure) {
    return switch (failure) {
      case TimeoutException _, HttpTimeoutException _ -> "it did not answer within 10 s";
      case ConnectException _ -> "no connection could be made";
      case SSLException _ -> "TLS failed, perhaps because its certificate is not trusted";
      case NumberFormatException _, ProtocolException _ -> "its reply is not valid HTTP";
      case IllegalArgumentException _ -> "its URL is not valid";
      default -> "the connection broke";
    };
  }
}
