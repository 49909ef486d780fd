package io.ringstream.gateway.agents;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.Receipt;
import io.ringstream.api.Refusal;
import io.ringstream.gateway.admission.AdmissionControl;
import io.ringstream.gateway.endpoints.IngestEndpoint;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.Dialect;
import io.ringstream.gateway.request.HttpReply;
import io.ringstream.gateway.request.Route;
import io.ringstream.gateway.request.RoutePermission;
import io.ringstream.ingest.format.BulkBody;
import io.ringstream.platform.rpc.RpcException;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Elasticsearch's bulk API, and the requests by which its clients check a server first. */
public final class ElasticsearchApi implements AgentApi {
  /** Elastic's clients refuse a server whose replies lack the second header. */
  static final Map<String, String> HEADERS =
      Map.of("content-type", "application/json", "x-elastic-product", "Elasticsearch");

  static final String REJECTED = "es_rejected_execution_exception";

  private static final Pattern BULK = Pattern.compile("(?:/([^/]{1,255})(?:/_doc)?)?/_bulk");
  private static final Pattern SETUP =
      Pattern.compile("/_(?:index_template|template|ilm/policy|data_stream)/[^/]++");
  private static final String PIPELINES = "/_ingest/pipeline/";

  /** The official Java clients require each of these fields. */
  private static final Map<String, Object> VERSION =
      Map.of(
          "number",
          "8.19.0",
          "build_flavor",
          "default",
          "distribution",
          "ringstream",
          "build_type",
          "tar",
          "build_hash",
          "ringstream",
          "build_date",
          "2026-01-01T00:00:00Z",
          "build_snapshot",
          false,
          "lucene_version",
          "9.12.0",
          "minimum_wire_compatibility_version",
          "7.17.0",
          "minimum_index_compatibility_version",
          "7.0.0");

  private static final Map<String, Object> GREETINGS =
      Map.of(
          "/",
              Map.of(
                  "name",
                  "ringstream",
                  "cluster_name",
                  "ringstream",
                  "cluster_uuid",
                  "ringstream",
                  "version",
                  VERSION,
                  "tagline",
                  "You Know, for Search"),
          "/_license",
              Map.of("license", Map.of("uid", "ringstream", "type", "basic", "status", "active")),
          "/_cluster/health", Map.of("cluster_name", "ringstream", "status", "green"),
          "/_cat/health", List.of(Map.of("cluster", "ringstream", "status", "green")));

  /** Elasticsearch's own parameters change nothing here, but clients add them unasked. */
  private static final List<String> PARAMETERS =
      Stream.concat(
              IngestEndpoint.AGENT_PARAMETERS.stream(),
              Stream.of(
                  "filter_path",
                  "pipeline",
                  "refresh",
                  "routing",
                  "timeout",
                  "pretty",
                  "human",
                  "require_alias",
                  "require_data_stream",
                  "wait_for_active_shards",
                  "include_source_on_error",
                  "_source"))
          .toList();

  private final IngestEndpoint ingest;
  private final Consumer<Receipt> onSaved;

  public ElasticsearchApi(IngestEndpoint ingest, Consumer<Receipt> onSaved) {
    this.ingest = ingest;
    this.onSaved = onSaved;
  }

  @Override
  public @Nullable Route find(HttpServerRequest request) {
    HttpMethod method = request.method();
    String path = request.path();
    if (path.startsWith(PIPELINES)) {
      return route(
          method, "/", AdmissionControl.Cost.LIGHT, _ -> completedFuture(noPipeline(method)));
    }
    if (method.equals(HttpMethod.POST) || method.equals(HttpMethod.PUT)) {
      Matcher bulk = BULK.matcher(path);
      return bulk.matches()
          ? route(
              method,
              "/_bulk",
              AdmissionControl.Cost.BATCH,
              call -> bulk(call, requireNonNullElse(bulk.group(1), ""), BulkClient.of(request)))
          : null;
    }
    // Beats would upload templates that are missing. None is needed, so all exist.
    Object greeting = SETUP.matcher(path).matches() ? Map.of() : GREETINGS.get(path);
    boolean reads = method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
    if (greeting == null || !reads || (path.equals("/") && isForConsole(request))) {
      return null;
    }
    return route(
        method,
        "/",
        AdmissionControl.Cost.LIGHT,
        _ -> completedFuture(new HttpReply(200, HEADERS, HttpReply.json(200, greeting).body())));
  }

  @Override
  public HttpReply refusal(Refusal refusal) {
    int status = refusal.code().status() == 422 ? 400 : refusal.code().status();
    String type =
        switch (status) {
          case 401, 403 -> "security_exception";
          case 429 -> REJECTED;
          case 503 -> "unavailable_shards_exception";
          default -> "illegal_argument_exception";
        };
    var headers = new HashMap<>(HttpReply.problem(refusal).headers());
    headers.putAll(HEADERS);
    headers.replace("www-authenticate", "Basic realm=\"ringstream\"");
    var cause = Map.of("type", type, "reason", refusal.detail());
    var error = Map.of("root_cause", List.of(cause), "type", type, "reason", refusal.detail());
    return new HttpReply(
        status, headers, HttpReply.json(status, Map.of("error", error, "status", status)).body());
  }

  @Override
  public Dialect dialectOf(HttpServerRequest request) {
    return switch (BulkClient.of(request)) {
      case RSYSLOG -> new RsyslogDialect(this);
      case LIBRARY -> new LibraryDialect(this, request.headers().contains("Content-Encoding"));
      case ELASTIC_SHIPPER, VECTOR, FLUENT_BIT, UNKNOWN -> this;
    };
  }

  /** Filebeat sends nothing until its modules' pipelines are loaded, so it keeps their records. */
  private HttpReply noPipeline(HttpMethod method) {
    return refusal(
        new Refusal(
            method.equals(HttpMethod.PUT) ? Code.INVALID_REQUEST : Code.NOT_FOUND,
            "Ringstream runs no ingest pipelines. Turn the shipper's modules off, and send each log's own lines."));
  }

  private static boolean isForConsole(HttpServerRequest request) {
    String accepted = requireNonNullElse(request.getHeader("Accept"), "");
    String authorization = requireNonNullElse(request.getHeader("Authorization"), "Bearer");
    return accepted.contains("text/html")
        || (!accepted.contains("json") && authorization.startsWith("Bearer"));
  }

  private static Route route(
      HttpMethod method, String path, AdmissionControl.Cost cost, Route.Endpoint endpoint) {
    return new Route(method, path, RoutePermission.SEND, 200, cost, PARAMETERS, endpoint);
  }

  private CompletableFuture<HttpReply> bulk(AdmittedRequest call, String index, BulkClient client) {
    long startNanos = System.nanoTime();
    String pipeline = requireNonNullElse(call.query().optional("pipeline"), "");
    var body = new BulkBody(ingest.formatsOfEvents(call, index), index, pipeline);
    if (client.retriesItems()) {
      body.holdByItem();
    }
    boolean isTerse = client.takesTerseItems(call.query().optional("filter_path") != null);
    return ingest
        .saveEvents(call, "links", body)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    RpcException.cause(failure) instanceof Refusal refusal
                        ? LibraryDialect.withItemsOf(body, refusal)
                        : failure))
        .thenApply(
            receipt -> {
              onSaved.accept(receipt);
              body.missingFacts().forEach(fact -> ingest.noteMissing(call, fact));
              // One broken record would make Fluent Bit send the saved ones again for ever.
              boolean hasErrors =
                  client != BulkClient.FLUENT_BIT
                      && body.items().stream().anyMatch(item -> item.fault() != null);
              Duration took = Duration.ofNanos(System.nanoTime() - startNanos);
              return new HttpReply(
                  200,
                  HEADERS,
                  new BulkReply(body.items(), body.itemBytes(), took, hasErrors, isTerse));
            });
  }
}
