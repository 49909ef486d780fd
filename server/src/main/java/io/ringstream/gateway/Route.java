package io.ringstream.gateway;

import io.vertx.core.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One operation of the HTTP interface.
 *
 * @param path as the OpenAPI file spells it; only the last segment may be {@code {id}}
 * @param status of a reply that is no refusal
 * @param parameters all that the query may hold
 */
record Route(
    HttpMethod method,
    String path,
    Permission permission,
    int status,
    Admission.Cost cost,
    List<String> parameters,
    Endpoint endpoint) {

  /** Serves a request that has all arrived, without blocking. It may throw a refusal. */
  interface Endpoint {
    /** The result becomes the reply's JSON, unless it is a {@link Reply} already. */
    CompletableFuture<?> serve(Call call);
  }

  boolean takesBody() {
    return method.equals(HttpMethod.POST) || method.equals(HttpMethod.PUT);
  }
}
