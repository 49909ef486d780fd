package io.ringstream.gateway;

import static io.ringstream.gateway.Admission.Cost.BATCH;
import static io.ringstream.gateway.Admission.Cost.COSTLY;
import static io.ringstream.gateway.Admission.Cost.LIGHT;
import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;
import static java.util.stream.Collectors.groupingBy;

import io.ringstream.api.Code;
import io.ringstream.api.Order.Kind;
import io.ringstream.api.Refusal;
import io.ringstream.service.Cluster;
import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The whole HTTP interface, as one table. A test holds {@code docs/openapi.yaml} to it. */
final class Routes {
  private static final List<String> NONE = List.of();

  private final List<Route> all = new ArrayList<>();
  private final Map<String, List<Route>> byPath;

  Routes(Cluster cluster, Ingest ingest) {
    add(POST, "/v1/links", 200, BATCH, Ingest.PARAMETERS, ingest::save);

    QuestionEndpoints ask = new QuestionEndpoints(cluster);
    add(GET, "/v1/connected", 200, LIGHT, asking("a", "b"), ask::connected);
    add(GET, "/v1/group", 200, LIGHT, asking("entity"), ask::group);
    add(GET, "/v1/summary", 200, LIGHT, asking(), ask::summary);
    add(GET, "/v1/members", 200, COSTLY, asking("entity", "limit", "cursor"), ask::members);
    add(GET, "/v1/path", 200, COSTLY, asking("a", "b", "limit"), ask::path);
    add(POST, "/v1/lookup", 200, COSTLY, asking(), ask::lookup);
    add(GET, "/v1/tree", 200, COSTLY, asking("entity", "limit", "cursor"), ask::tree);
    add(GET, "/v1/groups", 200, COSTLY, asking("max_size", "limit", "cursor"), ask::groups);
    add(GET, "/v1/histogram", 200, LIGHT, asking(), ask::histogram);
    add(GET, "/v1/hubs", 200, COSTLY, asking("limit"), ask::hubs);

    OrderEndpoints orders = new OrderEndpoints(cluster);
    add(GET, "/v1/cuts", 200, LIGHT, NONE, _ -> orders.list(Kind.CUT, "cuts"));
    add(PUT, "/v1/cuts/{id}", 202, LIGHT, NONE, orders::cut);
    add(GET, "/v1/cuts/{id}", 200, LIGHT, NONE, orders.finding(Kind.CUT));
    add(DELETE, "/v1/cuts/{id}", 200, LIGHT, NONE, orders.withdrawing(Kind.CUT));
    add(POST, "/v1/dry-runs", 200, COSTLY, NONE, orders::dryRun);

    add(GET, "/v1/mutes", 200, LIGHT, NONE, _ -> orders.list(Kind.MUTE, "mutes"));
    add(PUT, "/v1/mutes/{id}", 202, LIGHT, NONE, orders::mute);
    add(GET, "/v1/mutes/{id}", 200, LIGHT, NONE, orders.finding(Kind.MUTE));
    add(DELETE, "/v1/mutes/{id}", 202, LIGHT, NONE, orders.withdrawing(Kind.MUTE));

    add(GET, "/v1/taggings", 200, LIGHT, NONE, _ -> orders.list(Kind.TAGGING, "taggings"));
    add(PUT, "/v1/taggings/{id}", 202, LIGHT, NONE, orders::tag);
    add(GET, "/v1/taggings/{id}", 200, LIGHT, NONE, orders.finding(Kind.TAGGING));
    add(DELETE, "/v1/taggings/{id}", 200, LIGHT, NONE, orders.withdrawing(Kind.TAGGING));

    add(GET, "/v1/policies", 200, LIGHT, NONE, _ -> orders.policies());
    add(PUT, "/v1/policies/{id}", 200, LIGHT, NONE, orders::setPolicy);
    add(DELETE, "/v1/policies/{id}", 200, LIGHT, NONE, orders::removePolicy);

    NodeEndpoints nodes = new NodeEndpoints(cluster);
    add(GET, "/v1/nodes", 200, LIGHT, NONE, _ -> cluster.nodes().roll());
    add(PUT, "/v1/nodes/{id}", 200, LIGHT, NONE, nodes::set);
    add(DELETE, "/v1/nodes/{id}", 200, LIGHT, NONE, nodes::remove);

    add(GET, "/v1/status", 200, LIGHT, NONE, _ -> cluster.status());

    byPath = all.stream().collect(groupingBy(Route::path));
  }

  List<Route> all() {
    return List.copyOf(all);
  }

  /** Throws the refusal if there is no such route. */
  Route find(HttpMethod method, String path) {
    List<Route> here = byPath.get(path);
    if (here == null) {
      here = byPath.get(path.substring(0, path.lastIndexOf('/') + 1) + "{id}");
    }
    if (here == null) {
      throw new Refusal(Code.NOT_FOUND, "Nothing is served at " + path + ".");
    }
    for (Route route : here) {
      if (route.method().equals(method)) {
        return route;
      }
    }
    String allowed = String.join(", ", here.stream().map(route -> route.method().name()).toList());
    throw new Refusal(
        Code.METHOD_NOT_ALLOWED, path + " takes " + allowed + ".", Map.of(Reply.ALLOW, allowed));
  }

  private void add(
      HttpMethod method,
      String path,
      int status,
      Admission.Cost cost,
      List<String> parameters,
      Route.Endpoint endpoint) {
    all.add(new Route(method, path, status, cost, parameters, endpoint));
  }

  private static List<String> asking(String... own) {
    return Stream.concat(Stream.of(own), Stream.of("allow_stale", "min_watermark")).toList();
  }
}
