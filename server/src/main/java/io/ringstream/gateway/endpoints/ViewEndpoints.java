package io.ringstream.gateway.endpoints;

import io.ringstream.api.Answer;
import io.ringstream.api.View;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.JsonBody;
import io.ringstream.gateway.request.Route;
import io.ringstream.service.ClusterApi;
import io.ringstream.service.GraphQueries;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Serves the HTTP endpoints for views, and sends each question to the graph that it names. */
public record ViewEndpoints(ClusterApi cluster) {
  public static final String PARAMETER = "view";

  private static final long MAX_REFRESH_SECONDS = Duration.ofDays(3650).toSeconds();

  public CompletableFuture<View> create(AdmittedRequest call) {
    JsonBody body = call.json().only("where", "refresh_seconds", "owner");
    Long refreshSeconds =
        body.has("refresh_seconds") ? body.whole("refresh_seconds", 1, MAX_REFRESH_SECONDS) : null;
    return cluster
        .views()
        .create(
            call.id(),
            new View.Definition(body.text("where"), refreshSeconds, OwnerField.of(body)),
            call.author());
  }

  public CompletableFuture<View> find(AdmittedRequest call) {
    return cluster.views().find(call.id());
  }

  public CompletableFuture<View.Listing> delete(AdmittedRequest call) {
    return cluster.views().delete(call.id(), call.author());
  }

  public <A extends Answer> Route.Endpoint groups(
      BiFunction<GroupQueryEndpoints, AdmittedRequest, CompletableFuture<A>> endpoint) {
    return call -> ask(call, graph -> endpoint.apply(new GroupQueryEndpoints(graph), call));
  }

  public <A extends Answer> Route.Endpoint links(
      BiFunction<LinkQueryEndpoints, AdmittedRequest, CompletableFuture<A>> endpoint) {
    return call -> ask(call, graph -> endpoint.apply(new LinkQueryEndpoints(graph), call));
  }

  /** The forest says whether, but only the links say since when. */
  public CompletableFuture<?> connected(AdmittedRequest call) {
    return call.query().isOn("when", "true", "false")
        ? links(LinkQueryEndpoints::when).serve(call)
        : groups(GroupQueryEndpoints::connected).serve(call);
  }

  /** A body can be read only once, however often the question is tried. */
  public CompletableFuture<?> lookup(AdmittedRequest call) {
    List<String> entities = GroupQueryEndpoints.entitiesIn(call);
    call.asksAbout("entities", entities);
    return ask(call, graph -> new GroupQueryEndpoints(graph).lookup(call, entities));
  }

  private <A extends Answer> CompletableFuture<?> ask(
      AdmittedRequest call, Function<GraphQueries, CompletableFuture<A>> question) {
    String view = call.query().optional(PARAMETER);
    return view == null
        ? question.apply(cluster)
        : cluster.views().ask(AdmittedRequest.requireId(PARAMETER, view), question);
  }
}
