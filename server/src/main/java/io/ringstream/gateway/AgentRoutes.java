package io.ringstream.gateway;

import io.ringstream.gateway.agents.AgentApi;
import io.ringstream.gateway.agents.ElasticsearchApi;
import io.ringstream.gateway.agents.SplunkApi;
import io.ringstream.gateway.endpoints.IngestEndpoint;
import io.ringstream.gateway.request.Dialect;
import io.ringstream.gateway.request.Route;
import io.vertx.core.http.HttpServerRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the requests that are in Elasticsearch's or Splunk's protocol. */
final class AgentRoutes {
  private final List<AgentApi> apis;

  record Match(Route route, Dialect dialect) {}

  AgentRoutes(IngestEndpoint ingest, MonitoringEndpoints watching) {
    apis =
        List.of(
            new ElasticsearchApi(ingest, watching::acknowledged),
            new SplunkApi(ingest, watching::acknowledged));
  }

  /**
   * A browser remembers a password that was typed for these routes, and would add it to another
   * site's request. Such a request has an {@code Origin}, which no agent sends.
   */
  @Nullable Match find(HttpServerRequest request) {
    if (request.decoderResult().isFailure()
        || request.path().startsWith("/v1/")
        || request.headers().contains("Origin")) {
      return null;
    }
    for (AgentApi api : apis) {
      Route route = api.find(request);
      if (route != null) {
        return new Match(route, api.dialectOf(request));
      }
    }
    return null;
  }
}
