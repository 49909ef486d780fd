package io.ringstream.gateway;

import static io.ringstream.gateway.Admission.Cost.BATCH;
import static io.ringstream.gateway.Admission.Cost.COSTLY;
import static io.ringstream.gateway.Admission.Cost.LIGHT;
import static io.ringstream.gateway.Permission.ADMINISTER;
import static io.ringstream.gateway.Permission.ASK;
import static io.ringstream.gateway.Permission.MEASURE;
import static io.ringstream.gateway.Permission.ORDER;
import static io.ringstream.gateway.Permission.SEND;
import static io.ringstream.gateway.Permission.WATCH;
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

  Routes(Cluster cluster, Ingest ingest, Watching watching) {
    add(POST, "/v1/links", SEND, 200, BATCH, Ingest.PARAMETERS, ingest::save);

    QuestionEndpoints ask = new QuestionEndpoints(cluster);
    add(GET, "/v1/connected", ASK, 200, LIGHT, asking("a", "b"), ask::connected);
    add(GET, "/v1/group", ASK, 200, LIGHT, asking("entity"), ask::group);
    add(GET, "/v1/summary", ASK, 200, LIGHT, asking(), ask::summary);
    add(GET, "/v1/members", ASK, 200, COSTLY, asking("entity", "limit", "cursor"), ask::members);
    add(POST, "/v1/lookup", ASK, 200, COSTLY, asking(), ask::lookup);
    add(GET, "/v1/tree", ASK, 200, COSTLY, asking("entity", "limit", "cursor"), ask::tree);
    add(GET, "/v1/groups", ASK, 200, COSTLY, asking("max_size", "limit", "cursor"), ask::groups);
    add(GET, "/v1/histogram", ASK, 200, LIGHT, asking(), ask::histogram);

    LinkQueryEndpoints read = new LinkQueryEndpoints(cluster);
    add(GET, "/v1/neighbors", ASK, 200, COSTLY, filtering("entity", "cursor"), read::neighbors);
    add(GET, "/v1/links", ASK, 200, COSTLY, filtering("entity", "other", "cursor"), read::links);
    add(GET, "/v1/reach", ASK, 200, COSTLY, filtering("entity", "hops", "max_degree"), read::reach);
    add(GET, "/v1/search", ASK, 200, COSTLY, filtering("q"), read::search);
    add(GET, "/v1/path", ASK, 200, COSTLY, filtering("a", "b"), read::path);
    add(GET, "/v1/hubs", ASK, 200, COSTLY, filtering(), read::hubs);

    OrderEndpoints orders = new OrderEndpoints(cluster);
    add(GET, "/v1/cuts", ASK, 200, LIGHT, NONE, _ -> orders.list(Kind.CUT, "cuts"));
    add(PUT, "/v1/cuts/{id}", ORDER, 202, LIGHT, NONE, orders::cut);
    add(GET, "/v1/cuts/{id}", ASK, 200, LIGHT, NONE, orders.finding(Kind.CUT));
    add(DELETE, "/v1/cuts/{id}", ORDER, 200, LIGHT, NONE, orders.withdrawing(Kind.CUT));
    add(POST, "/v1/dry-runs", ORDER, 200, COSTLY, NONE, orders::dryRun);

    add(GET, "/v1/mutes", ASK, 200, LIGHT, NONE, _ -> orders.list(Kind.MUTE, "mutes"));
    add(PUT, "/v1/mutes/{id}", ORDER, 202, LIGHT, NONE, orders::mute);
    add(GET, "/v1/mutes/{id}", ASK, 200, LIGHT, NONE, orders.finding(Kind.MUTE));
    add(DELETE, "/v1/mutes/{id}", ORDER, 202, LIGHT, NONE, orders.withdrawing(Kind.MUTE));

    add(GET, "/v1/taggings", ASK, 200, LIGHT, NONE, _ -> orders.list(Kind.TAGGING, "taggings"));
    add(PUT, "/v1/taggings/{id}", ORDER, 202, LIGHT, NONE, orders::tag);
    add(GET, "/v1/taggings/{id}", ASK, 200, LIGHT, NONE, orders.finding(Kind.TAGGING));
    add(DELETE, "/v1/taggings/{id}", ORDER, 200, LIGHT, NONE, orders.withdrawing(Kind.TAGGING));

    add(GET, "/v1/holds", ASK, 200, LIGHT, NONE, _ -> cluster.orders().holds());
    add(PUT, "/v1/holds/{id}", ADMINISTER, 200, LIGHT, NONE, orders::setHold);
    add(DELETE, "/v1/holds/{id}", ADMINISTER, 200, LIGHT, NONE, orders::liftHold);

    add(GET, "/v1/policies", ASK, 200, LIGHT, NONE, _ -> orders.policies());
    add(PUT, "/v1/policies/{id}", ADMINISTER, 200, LIGHT, NONE, orders::setPolicy);
    add(DELETE, "/v1/policies/{id}", ADMINISTER, 200, LIGHT, NONE, orders::removePolicy);

    WatchEndpoints watches = new WatchEndpoints(cluster);
    add(GET, "/v1/watches", ASK, 200, LIGHT, NONE, _ -> watches.list());
    add(PUT, "/v1/watches/{id}", ORDER, 200, COSTLY, NONE, watches::put);
    add(GET, "/v1/watches/{id}", ASK, 200, COSTLY, NONE, watches::lists);
    add(DELETE, "/v1/watches/{id}", ORDER, 200, LIGHT, NONE, watches::delete);
    add(GET, "/v1/alerts", ASK, 200, COSTLY, List.of("after", "limit"), watches::alerts);
    add(GET, "/v1/webhook-prefixes", ASK, 200, LIGHT, NONE, _ -> watches.prefixes());
    add(PUT, "/v1/webhook-prefixes", ADMINISTER, 200, LIGHT, NONE, watches::setPrefixes);
    add(GET, "/v1/backup/watches/{id}", ADMINISTER, 200, COSTLY, NONE, watches::definition);

    NodeEndpoints nodes = new NodeEndpoints(cluster);
    add(GET, "/v1/nodes", ASK, 200, LIGHT, NONE, _ -> cluster.nodes().roll());
    add(PUT, "/v1/nodes/{id}", ADMINISTER, 200, LIGHT, NONE, nodes::set);
    add(DELETE, "/v1/nodes/{id}", ADMINISTER, 200, LIGHT, NONE, nodes::remove);

    TokenEndpoints tokens = new TokenEndpoints(cluster);
    add(GET, "/v1/tokens", ADMINISTER, 200, LIGHT, NONE, _ -> tokens.list());
    add(PUT, "/v1/tokens/{id}", ADMINISTER, 200, LIGHT, NONE, tokens::set);
    add(PUT, "/v1/token-limits/{id}", ADMINISTER, 200, LIGHT, NONE, tokens::limit);
    add(DELETE, "/v1/tokens/{id}", ADMINISTER, 200, LIGHT, NONE, tokens::revoke);
    TicketEndpoints tickets = new TicketEndpoints();
    add(POST, "/v1/tickets", ASK, 200, LIGHT, NONE, tickets::issue);
    add(DELETE, "/tickets/{id}", Permission.OPEN, 200, LIGHT, NONE, tickets::redeem);
    add(GET, "/v1/audit", ADMINISTER, 200, COSTLY, List.of("after"), new AuditEndpoint(cluster));

    BackupEndpoints backups = new BackupEndpoints(cluster);
    add(
        GET,
        "/v1/backup",
        ADMINISTER,
        200,
        LIGHT,
        NONE,
        call -> cluster.backups().begin(call.caller()));
    add(
        GET,
        "/v1/backup/shards/{id}",
        ADMINISTER,
        200,
        COSTLY,
        BackupEndpoints.PAGE_PARAMETERS,
        backups::page);
    add(
        PUT,
        "/v1/restore/streams/{id}",
        ADMINISTER,
        200,
        COSTLY,
        List.of("sequence"),
        backups::restorePage);
    add(PUT, "/v1/restore/mutes/{id}", ADMINISTER, 202, LIGHT, NONE, backups::restoreMute);

    add(GET, "/v1/status", WATCH, 200, LIGHT, NONE, _ -> cluster.status());

    add(GET, "/metrics", MEASURE, 200, LIGHT, NONE, _ -> watching.metrics());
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
      Permission permission,
      int status,
      Admission.Cost cost,
      List<String> parameters,
      Route.Endpoint endpoint) {
    all.add(new Route(method, path, permission, status, cost, parameters, endpoint));
  }

  private static List<String> asking(String... own) {
    return Stream.concat(Stream.of(own), Stream.of("allow_stale", "min_watermark")).toList();
  }

  private static List<String> filtering(String... own) {
    return Stream.concat(asking(own).stream(), Stream.of("where", "muted", "limit")).toList();
  }
}
