package io.ringstream.gateway.signon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.common.net.InetAddresses;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Trust;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** HTTP to the provider, with limits on time and size. It follows no redirect. */
final class ProviderConnection implements AutoCloseable {
  private static final int TIMEOUT_SECONDS = 10;

  private static final int MAX_REPLY_BYTES = 1 << 20;

  private final HttpClient http;

  ProviderConnection(@Nullable String authorityPem) {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (authorityPem != null) {
      try {
        builder.sslContext(
            Trust.in(new ByteArrayInputStream(authorityPem.getBytes(UTF_8)), "'provider_ca'"));
      } catch (IOException unreadable) {
        throw new Refusal(Code.INVALID_REQUEST, unreadable.getMessage() + ".");
      }
    }
    this.http = builder.build();
  }

  /** Whether secrets may go there: by https, or by http to this very machine. */
  static boolean isSafe(@Nullable URI url) {
    if (url == null || url.getHost() == null || url.getUserInfo() != null) {
      return false;
    }
    String host = url.getHost();
    boolean isLoopback =
        host.equals("localhost")
            || (InetAddresses.isUriInetAddress(host)
                && InetAddresses.forUriString(host).isLoopbackAddress());
    return "https".equals(url.getScheme()) || ("http".equals(url.getScheme()) && isLoopback);
  }

  /** The body of a reply with the status 200. */
  String get(URI url) {
    HTTPResponse reply = send(new HTTPRequest(HTTPRequest.Method.GET, url));
    if (reply.getStatusCode() != 200) {
      throw failed(url, "it answered with the status " + reply.getStatusCode());
    }
    return reply.getBody();
  }

  HTTPResponse send(HTTPRequest request) {
    return send(request, TIMEOUT_SECONDS);
  }

  HTTPResponse send(HTTPRequest request, int timeoutSeconds) {
    URI url = request.getURI();
    HttpRequest.Builder outgoing =
        HttpRequest.newBuilder(url)
            .header("Accept", "application/json")
            .method(
                request.getMethod().name(),
                BodyPublishers.ofString(Objects.requireNonNullElse(request.getBody(), "")));
    request.getHeaderMap().forEach((name, all) -> all.forEach(it -> outgoing.header(name, it)));
    try {
      HttpResponse<String> incoming =
          http.sendAsync(
                  outgoing.build(), BodyHandlers.limiting(BodyHandlers.ofString(), MAX_REPLY_BYTES))
              .get(timeoutSeconds, SECONDS);
      if (incoming.statusCode() >= 500 || incoming.statusCode() == 429) {
        throw failed(url, "it answered with the status " + incoming.statusCode());
      }
      var reply = new HTTPResponse(incoming.statusCode());
      incoming
          .headers()
          .map()
          .forEach((name, all) -> reply.setHeader(name, all.toArray(String[]::new)));
      reply.setBody(incoming.body());
      return reply;
    } catch (ExecutionException failure) {
      throw failed(url, describe(failure));
    } catch (TimeoutException _) {
      throw failed(url, "it did not answer within " + timeoutSeconds + " s");
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw Refusal.unavailable("This node is stopping.");
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private static String describe(ExecutionException failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof SSLException) {
        return "TLS failed, perhaps because its certificate is not trusted";
      }
    }
    return failure.getCause() instanceof ConnectException
        ? "no connection could be made"
        : "its reply broke off, or has more than 1 MiB";
  }

  private static Refusal failed(URI url, String cause) {
    return Refusal.unavailable(
        "The sign-on provider cannot be used at %s: %s.".formatted(url, cause));
  }
}
