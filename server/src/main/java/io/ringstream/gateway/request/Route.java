package io.ringstream.gateway.request;

import io.ringstream.api.ChainRule;
import io.ringstream.api.LinkFilter;
import io.ringstream.api.Revision;
import io.ringstream.gateway.admission.AdmissionControl;
import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * One operation of the HTTP interface.
 *
 * @param path as the OpenAPI file spells it; only the last segment may be {@code {id}}
 * @param status of a reply that is no refusal
 * @param parameters all that the query may hold
 * @param canonicalId gives one spelling for all ids that mean the same thing, or throws the refusal
 */
public record Route(
    HttpMethod method,
    String path,
    RoutePermission permission,
    int status,
    AdmissionControl.Cost cost,
    List<String> parameters,
    Endpoint endpoint,
    UnaryOperator<String> canonicalId) {
  public Route(
      HttpMethod method,
      String path,
      RoutePermission permission,
      int status,
      AdmissionControl.Cost cost,
      List<String> parameters,
      Endpoint endpoint) {
    this(method, path, permission, status, cost, parameters, endpoint, UnaryOperator.identity());
  }

  /** Serves a request that has all arrived, without blocking. It may throw a refusal. */
  public interface Endpoint {
    /** The result becomes the reply's JSON, unless it is a {@link HttpReply} already. */
    CompletableFuture<?> serve(AdmittedRequest call);
  }

  /**
   * A path is costly only with a filter. Without one, the forest can always answer it. A revision
   * precedes a change, which other users' listings must not hold up.
   */
  AdmissionControl.Cost costOf(QueryParameters query) {
    if ("true".equals(query.optional(Revision.ONLY_PARAMETER))) {
      return AdmissionControl.Cost.LIGHT;
    } else if ("true".equals(query.optional("when"))) {
      return AdmissionControl.Cost.COSTLY;
    }
    return cost == AdmissionControl.Cost.PLAIN_PATH
            && !(query.filter().equals(LinkFilter.NONE) && query.chainRule().equals(ChainRule.ANY))
        ? AdmissionControl.Cost.COSTLY
        : cost;
  }

  /** The path of what it changes. Two routes that change the same thing have the same. */
  String subject() {
    return path.replaceFirst("/token-(limits|expiry)/", "/tokens/").replace("/restore/", "/");
  }

  /** A lookup is a POST only because its names need a body. */
  public boolean onlyReads() {
    return method.equals(HttpMethod.GET) || path.equals("/v1/lookup");
  }

  /** Whether its replies tell of links or names, as those of questions, alerts and exports do. */
  public boolean isQuestion() {
    return parameters.contains("min_watermark")
        || path.equals("/v1/dry-runs")
        || (onlyReads() && cost == AdmissionControl.Cost.COSTLY);
  }

  /** Whether it asks the controller for a change. The pages of a restore are only links. */
  public boolean isChange() {
    return (method.equals(HttpMethod.PUT) || method.equals(HttpMethod.DELETE))
        && permission != RoutePermission.OPEN
        && !path.startsWith("/v1/restore/streams/");
  }

  /** No body is kept for a caller without a token. */
  public boolean takesBody() {
    return (method.equals(HttpMethod.POST) || method.equals(HttpMethod.PUT))
        && permission != RoutePermission.OPEN;
  }
}
