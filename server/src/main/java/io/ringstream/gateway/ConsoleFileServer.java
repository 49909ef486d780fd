package io.ringstream.gateway;

import io.ringstream.console.Site;
import io.ringstream.gateway.request.HttpReply;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.util.Optional;

/**
 * Serves the console's files. Anyone may ask for them, so they have a bound of their own, and take
 * none of the memory that {@link io.ringstream.gateway.admission.AdmissionControl} shares out. Only
 * the event loop touches it.
 */
final class ConsoleFileServer {
  /** A client that does not read holds one slice of its reply in direct memory. */
  private static final int MAX_UNDER_WAY = 32;

  private final Site site = new Site();

  /** Slow readers become the oldest here and are evicted, so they cannot lock a browser out. */
  private final EvictOldestSet underWay = new EvictOldestSet(MAX_UNDER_WAY);

  /** Replies if the request is for one of the files, and returns whether it was. */
  boolean serve(HttpServerRequest request, HttpExchange exchange, ClientConnection connection) {
    boolean isGet = request.decoderResult().isSuccess() && request.method().equals(HttpMethod.GET);
    Optional<Site.Asset> asset = isGet ? site.find(request.path()) : Optional.empty();
    if (asset.isEmpty()) {
      return false;
    }
    underWay.add(connection);
    exchange.replyAtOnce(reply(asset.get(), request)).onComplete(_ -> underWay.remove(connection));
    return true;
  }

  private static HttpReply reply(Site.Asset asset, HttpServerRequest request) {
    String known = request.getHeader(HttpHeaders.IF_NONE_MATCH);
    return known != null && known.equals(asset.headers().get("etag"))
        ? new HttpReply(304, asset.headers(), new byte[0])
        : new HttpReply(200, asset.headers(), asset.body());
  }
}
