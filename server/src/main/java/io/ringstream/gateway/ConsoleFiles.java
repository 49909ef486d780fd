package io.ringstream.gateway;

import io.ringstream.console.Site;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.util.Optional;

/**
 * Serves the console's files. Anyone may ask for them, so they have a bound of their own, and take
 * none of the room that {@link Admission} shares out. Only the event loop touches it.
 */
final class ConsoleFiles {
  /** A client that does not read holds one slice of its reply in direct memory. */
  private static final int MAX_UNDER_WAY = 32;

  private final Site site = new Site();

  /** Slow readers grow old here and are dropped, so they cannot keep a browser out. */
  private final Crowd underWay = new Crowd(MAX_UNDER_WAY);

  /** Replies if the request is for one of them, and says whether it was. */
  boolean serve(HttpServerRequest request, Exchange exchange, Connection connection) {
    boolean isGet = request.decoderResult().isSuccess() && request.method().equals(HttpMethod.GET);
    Optional<Site.Asset> asset = isGet ? site.find(request.path()) : Optional.empty();
    if (asset.isEmpty()) {
      return false;
    }
    underWay.add(connection);
    exchange.replyAtOnce(reply(asset.get(), request)).onComplete(_ -> underWay.remove(connection));
    return true;
  }

  private static Reply reply(Site.Asset asset, HttpServerRequest request) {
    String known = request.getHeader(HttpHeaders.IF_NONE_MATCH);
    return known != null && known.equals(asset.headers().get("etag"))
        ? new Reply(304, asset.headers(), new byte[0])
        : new Reply(200, asset.headers(), asset.body());
  }
}
