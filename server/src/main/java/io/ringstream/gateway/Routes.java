package io.ringstream.gateway;

import static io.ringstream.gateway.admission.AdmissionControl.Cost.BATCH;
import static io.ringstream.gateway.admission.AdmissionControl.Cost.COSTLY;
import static io.ringstream.gateway.admission.AdmissionControl.Cost.LIGHT;
import static io.ringstream.gateway.admission.AdmissionControl.Cost.LISTING;
import static io.ringstream.gateway.admission.AdmissionControl.Cost.PLAIN_PATH;
import static io.ringstream.gateway.request.RoutePermission.ADMINISTER;
import static io.ringstream.gateway.request.RoutePermission.ANY_ROLE;
import static io.ringstream.gateway.request.RoutePermission.ASK;
import static io.ringstream.gateway.request.RoutePermission.CREATE_VIEWS;
import static io.ringstream.gateway.request.RoutePermission.CUT;
import static io.ringstream.gateway.request.RoutePermission.MEASURE;
import static io.ringstream.gateway.request.RoutePermission.MUTE;
import static io.ringstream.gateway.request.RoutePermission.READ_MAPPINGS;
import static io.ringstream.gateway.request.RoutePermission.SEND;
import static io.ringstream.gateway.request.RoutePermission.SET_WATCHES;
import static io.ringstream.gateway.request.RoutePermission.TAG;
import static io.ringstream.gateway.request.RoutePermission.WATCH;
import static io.vertx.core.http.HttpMethod.DELETE;
import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;
import static io.vertx.core.http.HttpMethod.PUT;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.Ascii;
import io.ringstream.api.Code;
import io.ringstream.api.Job.Kind;
import io.ringstream.api.Refusal;
import io.ringstream.api.Revision;
import io.ringstream.gateway.admission.AdmissionControl;
import io.ringstream.gateway.endpoints.AuditEndpoint;
import io.ringstream.gateway.endpoints.BackupEndpoints;
import io.ringstream.gateway.endpoints.ChangeEndpoints;
import io.ringstream.gateway.endpoints.ExportEndpoints;
import io.ringstream.gateway.endpoints.GroupQueryEndpoints;
import io.ringstream.gateway.endpoints.IngestEndpoint;
import io.ringstream.gateway.endpoints.IngestFileEndpoints;
import io.ringstream.gateway.endpoints.JobEndpoints;
import io.ringstream.gateway.endpoints.LinkQueryEndpoints;
import io.ringstream.gateway.endpoints.LoginTicketEndpoints;
import io.ringstream.gateway.endpoints.MembershipEndpoints;
import io.ringstream.gateway.endpoints.RealmEndpoints;
import io.ringstream.gateway.endpoints.RestoreEndpoints;
import io.ringstream.gateway.endpoints.StoredBackupEndpoints;
import io.ringstream.gateway.endpoints.TokenEndpoints;
import io.ringstream.gateway.endpoints.ViewEndpoints;
import io.ringstream.gateway.endpoints.WatchEndpoints;
import io.ringstream.gateway.request.HttpReply;
import io.ringstream.gateway.request.Route;
import io.ringstream.gateway.request.RoutePermission;
import io.ringstream.gateway.signon.SignInEndpoints;
import io.ringstream.gateway.signon.SignOnEndpoints;
import io.ringstream.service.ClusterApi;
import io.vertx.core.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The whole HTTP interface, as one table. A test checks that {@code docs/openapi.yaml} matches it.
 */
public final class Routes {
  private static final List<String> NONE = List.of();
  private static final int MAX_PATH_CHARS = 2_048;

  private final ClusterApi cluster;
  private final List<Route> all = new ArrayList<>();
  private final Map<String, List<Route>> byPath;

  Routes(ClusterApi cluster, IngestEndpoint ingest, MonitoringEndpoints watching) {
    this.cluster = cluster;
    add(POST, "/v1/links", SEND, 200, BATCH, IngestEndpoint.PARAMETERS, ingest::save);

    ViewEndpoints views = new ViewEndpoints(cluster);
    add(GET, "/v1/views", ASK, 200, LISTING, NONE, _ -> cluster.views().list());
    add(PUT, "/v1/views/{id}", CREATE_VIEWS, 202, LISTING, NONE, views::create);
    addSubject("/v1/views/{id}", ASK, LISTING, views::find);
    add(DELETE, "/v1/views/{id}", CREATE_VIEWS, 200, LISTING, NONE, views::delete);

    add(GET, "/v1/connected", ASK, 200, LIGHT, asking("a", "b", "when"), views::connected);
    add(
        GET,
        "/v1/history",
        ASK,
        200,
        COSTLY,
        asking("entity", "max_size", "where", "muted"),
        views.links(LinkQueryEndpoints::history));
    add(
        GET,
        "/v1/group",
        ASK,
        200,
        LIGHT,
        asking("entity"),
        views.groups(GroupQueryEndpoints::group));
    add(GET, "/v1/summary", ASK, 200, LIGHT, asking(), views.groups(GroupQueryEndpoints::summary));
    add(
        GET,
        "/v1/members",
        ASK,
        200,
        COSTLY,
        asking("entity", "limit", "cursor"),
        views.groups(GroupQueryEndpoints::members));
    add(POST, "/v1/lookup", ASK, 200, COSTLY, asking(), views::lookup);
    add(
        GET,
        "/v1/tree",
        ASK,
        200,
        COSTLY,
        asking("entity", "limit", "cursor"),
        views.groups(GroupQueryEndpoints::tree));
    add(
        GET,
        "/v1/groups",
        ASK,
        200,
        COSTLY,
        asking("max_size", "limit", "cursor"),
        views.groups(GroupQueryEndpoints::groups));
    add(
        GET,
        "/v1/histogram",
        ASK,
        200,
        LIGHT,
        asking(),
        views.groups(GroupQueryEndpoints::histogram));

    add(
        GET,
        "/v1/neighbors",
        ASK,
        200,
        COSTLY,
        filtering("entity", "approximate", "cursor"),
        views.links(LinkQueryEndpoints::neighbors));
    add(
        GET,
        "/v1/links",
        ASK,
        200,
        COSTLY,
        filtering("entity", "other", "order", "cursor"),
        views.links(LinkQueryEndpoints::links));
    add(
        GET,
        "/v1/reach",
        ASK,
        200,
        COSTLY,
        filtering("entity", "hops", "max_degree", "directed", "time_ordered", "links"),
        views.links(LinkQueryEndpoints::reach));
    add(
        GET,
        "/v1/search",
        ASK,
        200,
        COSTLY,
        filtering("q"),
        views.links(LinkQueryEndpoints::search));
    add(
        GET,
        "/v1/path",
        ASK,
        200,
        PLAIN_PATH,
        filtering("a", "b", "directed", "time_ordered"),
        views.links(LinkQueryEndpoints::path));
    add(GET, "/v1/hubs", ASK, 200, COSTLY, filtering(), views.links(LinkQueryEndpoints::hubs));

    JobEndpoints jobs = new JobEndpoints(cluster);
    add(GET, "/v1/cuts", ASK, 200, LISTING, NONE, _ -> jobs.list(Kind.CUT, "cuts"));
    add(PUT, "/v1/cuts/{id}", CUT, 202, LISTING, NONE, jobs::cut);
    addSubject("/v1/cuts/{id}", ASK, LISTING, jobs.finding(Kind.CUT));
    add(DELETE, "/v1/cuts/{id}", CUT, 200, LISTING, NONE, jobs.withdrawing(Kind.CUT));
    add(POST, "/v1/dry-runs", TAG, 200, COSTLY, NONE, jobs::dryRun);

    add(GET, "/v1/mutes", ASK, 200, LISTING, NONE, _ -> jobs.list(Kind.MUTE, "mutes"));
    add(PUT, "/v1/mutes/{id}", MUTE, 202, LISTING, NONE, jobs::mute);
    addSubject("/v1/mutes/{id}", ASK, LISTING, jobs.finding(Kind.MUTE));
    add(DELETE, "/v1/mutes/{id}", MUTE, 202, LISTING, NONE, jobs.withdrawing(Kind.MUTE));

    add(GET, "/v1/taggings", ASK, 200, LISTING, NONE, _ -> jobs.list(Kind.TAGGING, "taggings"));
    add(PUT, "/v1/taggings/{id}", TAG, 202, LISTING, NONE, jobs::tag);
    addSubject("/v1/taggings/{id}", ASK, LISTING, jobs.finding(Kind.TAGGING));
    add(DELETE, "/v1/taggings/{id}", TAG, 200, LISTING, NONE, jobs.withdrawing(Kind.TAGGING));

    add(GET, "/v1/holds", ASK, 200, LISTING, NONE, _ -> cluster.jobs().holds());
    addSubject("/v1/holds/{id}", ASK, LISTING, jobs::hold);
    add(PUT, "/v1/holds/{id}", ADMINISTER, 200, LIGHT, NONE, jobs::setHold);
    add(DELETE, "/v1/holds/{id}", ADMINISTER, 200, LIGHT, NONE, jobs::liftHold);

    addSubject("/v1/known-tags", ASK, LISTING, _ -> jobs.knownTags());
    add(PUT, "/v1/known-tags", ADMINISTER, 200, LIGHT, NONE, jobs::setKnownTags);

    add(GET, "/v1/policies", ASK, 200, LISTING, NONE, _ -> jobs.policies());
    addSubject("/v1/policies/{id}", ASK, LISTING, jobs::policy);
    add(PUT, "/v1/policies/{id}", ADMINISTER, 200, LIGHT, NONE, jobs::setPolicy);
    add(DELETE, "/v1/policies/{id}", ADMINISTER, 200, LIGHT, NONE, jobs::removePolicy);
    add(PUT, "/v1/clock", ADMINISTER, 200, LIGHT, NONE, jobs::confirmTime);

    WatchEndpoints watches = new WatchEndpoints(cluster);
    add(GET, "/v1/watches", ASK, 200, LISTING, NONE, _ -> watches.list());
    add(PUT, "/v1/watches/{id}", SET_WATCHES, 200, COSTLY, List.of("verbatim"), watches::put);
    addSubject("/v1/watches/{id}", ASK, COSTLY, watches::lists);
    add(
        DELETE,
        "/v1/watches/{id}",
        SET_WATCHES,
        200,
        LISTING,
        List.of("abandon_alerts"),
        watches::delete);
    add(GET, "/v1/alerts", ASK, 200, COSTLY, List.of("after", "limit", "paths"), watches::alerts);
    addSubject("/v1/webhook-prefixes", ASK, LISTING, _ -> watches.prefixes());
    add(PUT, "/v1/webhook-prefixes", ADMINISTER, 200, LIGHT, NONE, watches::setPrefixes);
    add(GET, "/v1/backup/watches/{id}", ADMINISTER, 200, COSTLY, NONE, watches::definition);

    IngestFileEndpoints files = new IngestFileEndpoints(cluster);
    add(GET, "/v1/mappings", READ_MAPPINGS, 200, LISTING, NONE, _ -> files.mappings());
    addSubject("/v1/mappings/{id}", READ_MAPPINGS, LISTING, files::mapping);
    add(PUT, "/v1/mappings/{id}", ADMINISTER, 200, COSTLY, NONE, files::setMapping);
    add(DELETE, "/v1/mappings/{id}", ADMINISTER, 200, LIGHT, NONE, files::removeMapping);
    addSubject("/v1/assets", ASK, COSTLY, _ -> files.assets());
    add(PUT, "/v1/assets", ADMINISTER, 200, COSTLY, NONE, files::setAssets);
    add(DELETE, "/v1/assets", ADMINISTER, 200, LIGHT, NONE, files::removeAssets);

    RealmEndpoints realms = new RealmEndpoints(cluster);
    add(GET, "/v1/realms", ASK, 200, LISTING, NONE, _ -> cluster.realms().list());
    addSubject("/v1/realms/{id}", ASK, LISTING, realms::find);
    add(PUT, "/v1/realms/{id}", ADMINISTER, 200, LIGHT, NONE, realms::set);
    add(DELETE, "/v1/realms/{id}", ADMINISTER, 200, LIGHT, NONE, realms::remove);

    MembershipEndpoints nodes = new MembershipEndpoints(cluster);
    add(GET, "/v1/nodes", ASK, 200, LIGHT, NONE, _ -> cluster.nodes().roll());
    addSubject("/v1/nodes/{id}", ASK, LIGHT, nodes::find);
    add(PUT, "/v1/nodes/{id}", ADMINISTER, 200, LIGHT, NONE, nodes::set);
    add(DELETE, "/v1/nodes/{id}", ADMINISTER, 200, LIGHT, NONE, nodes::remove);
    add(GET, "/v1/shards", ASK, 200, LIGHT, NONE, _ -> cluster.nodes().shards());
    add(PUT, "/v1/shards", ADMINISTER, 200, LIGHT, NONE, nodes::growShards);
    add(PUT, "/v1/shard-gap", ADMINISTER, 200, LIGHT, NONE, nodes::acceptGap);
    add(GET, "/v1/upgrade", ADMINISTER, 200, LIGHT, NONE, _ -> cluster.upgrades().show());
    add(PUT, "/v1/upgrade", ADMINISTER, 200, LIGHT, NONE, nodes::finalizeUpgrade);

    add(GET, "/v1/whoami", ANY_ROLE, 200, LIGHT, NONE, call -> completedFuture(call.identity()));
    TokenEndpoints tokens = new TokenEndpoints(cluster);
    add(GET, "/v1/tokens", ADMINISTER, 200, LIGHT, NONE, _ -> tokens.list());
    addSubject("/v1/tokens/{id}", ADMINISTER, LIGHT, tokens::find);
    add(PUT, "/v1/tokens/{id}", ADMINISTER, 200, LIGHT, NONE, tokens::set);
    add(PUT, "/v1/token-limits/{id}", ADMINISTER, 200, LIGHT, NONE, tokens::limit);
    add(PUT, "/v1/token-expiry/{id}", ADMINISTER, 200, LIGHT, NONE, tokens::setExpiry);
    add(DELETE, "/v1/tokens/{id}", ADMINISTER, 200, LIGHT, NONE, tokens::revoke);
    addSignOn();
    LoginTicketEndpoints tickets = new LoginTicketEndpoints();
    add(POST, "/v1/tickets", ASK, 200, LIGHT, NONE, tickets::issue);
    add(DELETE, "/tickets/{id}", RoutePermission.OPEN, 200, LIGHT, NONE, tickets::redeem);
    add(GET, "/v1/audit", ADMINISTER, 200, COSTLY, List.of("after"), new AuditEndpoint(cluster));

    StoredBackupEndpoints stored = new StoredBackupEndpoints(cluster);
    add(GET, "/v1/backups", ADMINISTER, 200, LISTING, NONE, _ -> cluster.storedBackups().list());
    add(PUT, "/v1/backups/{id}", ADMINISTER, 202, LIGHT, NONE, stored::start);
    addSubject("/v1/backups/{id}", ADMINISTER, LISTING, stored::find);
    add(DELETE, "/v1/backups/{id}", ADMINISTER, 202, LISTING, List.of("forget"), stored::delete);
    add(PUT, "/v1/backup-adoption", ADMINISTER, 200, LISTING, NONE, stored::adopt);

    var exports = new ExportEndpoints(cluster);
    add(GET, "/v1/exports", ADMINISTER, 200, LISTING, NONE, _ -> cluster.exports().list());
    add(PUT, "/v1/exports/{id}", ADMINISTER, 202, LISTING, NONE, exports::start);
    addSubject("/v1/exports/{id}", ADMINISTER, LISTING, exports::find);
    add(DELETE, "/v1/exports/{id}", ADMINISTER, 200, LISTING, NONE, exports::delete);
    add(
        GET,
        "/v1/changes/links",
        ASK,
        200,
        COSTLY,
        List.of("view", "cursor", "limit"),
        exports::links);
    add(
        GET,
        "/v1/changes",
        ASK,
        200,
        COSTLY,
        List.of("view", "after", "min_size", "limit"),
        new ChangeEndpoints(cluster)::steps);

    BackupEndpoints backups = new BackupEndpoints(cluster);
    add(GET, "/v1/backup", ADMINISTER, 200, LIGHT, NONE, backups::begin);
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
    addSubject("/v1/restore", ADMINISTER, LIGHT, _ -> cluster.restores().find());
    var restores = new RestoreEndpoints(cluster);
    add(PUT, "/v1/restore", ADMINISTER, 202, LIGHT, NONE, restores::start);
    add(PUT, "/v1/restore/progress", ADMINISTER, 200, LIGHT, NONE, restores::report);
    add(PUT, "/v1/restore/backup", ADMINISTER, 200, LIGHT, NONE, backups::beginRestore);
    add(PUT, "/v1/restore/mutes/{id}", ADMINISTER, 202, LIGHT, NONE, backups::restoreMute);

    add(GET, "/v1/status", WATCH, 200, LIGHT, NONE, _ -> cluster.status());

    add(GET, "/metrics", MEASURE, 200, LISTING, NONE, _ -> watching.metrics());
    byPath = all.stream().collect(groupingBy(Route::path));
  }

  public List<Route> all() {
    return List.copyOf(all);
  }

  /** Throws the refusal if there is no such route. */
  Route find(HttpMethod method, String path) {
    if (path.length() > MAX_PATH_CHARS) {
      throw new Refusal(Code.NOT_FOUND, "Nothing is served at so long a path.");
    }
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
        Code.METHOD_NOT_ALLOWED,
        path + " takes " + allowed + ".",
        Map.of(HttpReply.ALLOW, allowed));
  }

  private void addSignOn() {
    SignInEndpoints signIn = new SignInEndpoints(cluster);
    RoutePermission open = RoutePermission.OPEN;
    add(GET, "/sign-on", open, 200, LIGHT, NONE, _ -> signIn.offer());
    add(POST, "/sign-on/start", open, 200, LIGHT, SignInEndpoints.TO_START, signIn::start);
    add(POST, "/sign-on/finish", open, 200, LIGHT, SignInEndpoints.TO_FINISH, signIn::finish);
    add(POST, "/v1/sign-out", ANY_ROLE, 200, LIGHT, NONE, signIn::signOut);

    SignOnEndpoints signOn = new SignOnEndpoints(cluster);
    addSubject("/v1/sign-on", ADMINISTER, LIGHT, _ -> signOn.settings());
    add(PUT, "/v1/sign-on", ADMINISTER, 200, LIGHT, NONE, signOn::set);
    add(DELETE, "/v1/sign-on", ADMINISTER, 200, LIGHT, NONE, signOn::turnOff);
    add(GET, "/v1/people", ADMINISTER, 200, LIGHT, NONE, _ -> cluster.signOn().people());
    addSubject("/v1/people/{id}", ADMINISTER, LIGHT, signOn::person);
    add(PUT, "/v1/people/{id}", ADMINISTER, 200, LIGHT, NONE, signOn::setShutOut);
  }

  /** Adds the GET of something that has a revision. Its changes need nothing of their own. */
  private void addSubject(
      String path, RoutePermission permission, AdmissionControl.Cost cost, Route.Endpoint content) {
    add(
        GET,
        path,
        permission,
        200,
        cost,
        List.of(Revision.ONLY_PARAMETER),
        new RevisionEndpoint(cluster, content));
  }

  private void add(
      HttpMethod method,
      String path,
      RoutePermission permission,
      int status,
      AdmissionControl.Cost cost,
      List<String> parameters,
      Route.Endpoint endpoint) {
    // These replies read nothing that a removal takes from the metadata, and a node may remove
    // itself.
    boolean outlastsRemoval = permission == SEND || path.equals("/v1/nodes/{id}");
    Route.Endpoint forMembers =
        call -> {
          cluster.requireMember();
          CompletableFuture<?> reply = endpoint.serve(call);
          return outlastsRemoval ? reply : unlessRemoved(reply);
        };
    // A node that is no member gives its status, and nothing else.
    all.add(
        new Route(
            method,
            path,
            permission,
            status,
            cost,
            parameters,
            permission == WATCH ? endpoint : forMembers,
            canonicalId(path)));
  }

  private static UnaryOperator<String> canonicalId(String path) {
    return switch (path) {
      case "/v1/realms/{id}" -> Ascii::toLowerCase;
      case "/v1/nodes/{id}" -> MembershipEndpoints::canonicalId;
      case "/v1/people/{id}" -> SignOnEndpoints::canonicalId;
      default -> UnaryOperator.identity();
    };
  }

  /** A node that was removed meanwhile has gone by metadata that lacks the jobs and holds. */
  private CompletableFuture<?> unlessRemoved(CompletableFuture<?> reply) {
    return reply
        .handle(
            (_, _) -> {
              cluster.requireMember();
              return reply;
            })
        .thenCompose(same -> same);
  }

  private static List<String> asking(String... own) {
    return Stream.concat(
            Stream.of(own), Stream.of("allow_stale", "min_watermark", ViewEndpoints.PARAMETER))
        .toList();
  }

  private static List<String> filtering(String... own) {
    return Stream.concat(asking(own).stream(), Stream.of("where", "muted", "limit")).toList();
  }
}
