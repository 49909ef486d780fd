package io.ringstream.gateway.endpoints;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.ringstream.api.Alert;
import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.api.Watch;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.JsonBody;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.service.ClusterApi;
import io.ringstream.watch.FollowedNames;
import io.ringstream.watch.Webhook;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves watches, their alerts, and the prefixes that webhooks must have. */
public record WatchEndpoints(ClusterApi cluster) {
  private static final int MAX_ALERTS = 1_000;
  private static final int MAX_ALERTS_WITH_PATHS = 100;
  private static final int MAX_PREFIXES = 64;

  /** What a name takes as a string and a node of the parsed body, beyond its bytes. */
  private static final int BYTES_PER_NAME = 64;

  /** What a pair of {@code follows} takes while it is packed, beyond the copies of its text. */
  private static final int BYTES_PER_PAIR = 128;

  private static final int COPIES_OF_PAIRS = 3;

  private static final Pattern FORMAT = Pattern.compile("slack|splunk");
  private static final Pattern HEADER_VALUE = Pattern.compile("[!-~]([ -~]{0,2046}[!-~])?");
  private static final Pattern SECRET =
      Pattern.compile(
          Webhook.SECRET_PREFIX
              + "([A-Za-z0-9+/]{4}){8,21}([A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?");

  public record Watches(List<Watch> watches) {}

  record Lists(
      List<String> a,
      @Nullable List<String> b,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String view,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean eachNeighbor,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer maxAlerts,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Instant> expires,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String groupOf,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer everySeconds,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long minSize) {}

  public record Prefixes(List<String> prefixes) {}

  public CompletableFuture<Watch.Saved> put(AdmittedRequest call) {
    long bytes = call.body().heldBytes();
    JsonBody body =
        JsonBody.readLong(
                call.body(),
                values ->
                    call.claim().growTo(2 * bytes + Math.min(bytes / 4, values) * BYTES_PER_NAME))
            .only(
                "a",
                "b",
                "webhook",
                "authorization",
                "secret",
                "format",
                "view",
                "each_neighbor",
                "max_alerts",
                "expires",
                "owner",
                "follows",
                "group_of",
                "every_seconds",
                "min_size");
    boolean isOnGroups = isOnGroups(body);
    boolean eachNeighbor = body.isOn("each_neighbor");
    if (body.has("view") && !body.has("b") && !isOnGroups) {
      throw StrictDecoding.invalid("view", "needs targets in 'b'");
    } else if (eachNeighbor && body.has("b")) {
      throw StrictDecoding.invalid("each_neighbor", "is only for a watch without targets");
    } else if (body.has("max_alerts") && !eachNeighbor) {
      throw StrictDecoding.invalid("max_alerts", "needs 'each_neighbor'");
    }
    String format = ofWebhook(body, "format", FORMAT, "must be slack or splunk");
    var watch =
        new Watch.Definition(
            isOnGroups ? List.of() : names(body, "a"),
            body.has("b") ? names(body, "b") : null,
            body.has("webhook") ? Webhook.requireUrl("webhook", body.text("webhook")) : null,
            ofWebhook(
                body, "authorization", HEADER_VALUE, "must be up to 2,048 characters of ASCII"),
            ofWebhook(body, "secret", SECRET, "must be whsec_ and then 24 to 64 bytes in base 64"),
            body.has("view")
                ? StrictDecoding.label("view", body.text("view"), 1, Link.MAX_NAME_BYTES)
                : null,
            eachNeighbor,
            body.has("max_alerts")
                ? (int) body.whole("max_alerts", 1, Watch.HIGHEST_MAX_ALERTS)
                : null,
            body.has("expires") ? body.times("expires") : Map.of(),
            format == null ? null : Watch.Format.valueOf(format.toUpperCase(Locale.ROOT)),
            OwnerField.of(body),
            body.has("follows") ? body.textsByKey("follows") : Map.of(),
            body.has("group_of")
                ? StrictDecoding.label("group_of", body.text("group_of"), 1, Link.MAX_NAME_BYTES)
                : null,
            body.has("every_seconds")
                ? (int) body.whole("every_seconds", 0, Watch.MAX_EVERY_SECONDS)
                : null,
            body.has("min_size") ? body.whole("min_size", 1, StrictDecoding.MAX_WHOLE) : null);
    requireListed(watch);
    reservePairs(call, watch.follows(), bytes);
    if (!watch.expires().isEmpty()
        && !new HashSet<>(watch.a()).containsAll(watch.expires().keySet())) {
      throw StrictDecoding.invalid("expires", "has a name that is not in 'a'");
    }
    if (!call.query().isOn("verbatim", "true", "false")) {
      WatchedPatterns.requireMatchable(watch);
    }
    return cluster.watches().put(call.id(), watch, call.author());
  }

  public CompletableFuture<Watches> list() {
    return cluster.watches().list().thenApply(Watches::new);
  }

  public CompletableFuture<Lists> lists(AdmittedRequest call) {
    return definition(call)
        .thenApply(
            watch ->
                new Lists(
                    watch.a(),
                    watch.b(),
                    watch.view(),
                    watch.eachNeighbor(),
                    watch.maxAlerts(),
                    watch.expires(),
                    watch.groupOf(),
                    watch.everySeconds(),
                    watch.minSize()));
  }

  public CompletableFuture<Watch.Definition> definition(AdmittedRequest call) {
    return cluster.watches().definition(call.id(), call.replyMemory());
  }

  public CompletableFuture<Watches> delete(AdmittedRequest call) {
    boolean abandonsAlerts = call.query().isOn("abandon_alerts", "true", "false");
    return cluster
        .watches()
        .delete(call.id(), abandonsAlerts, call.author())
        .thenApply(Watches::new);
  }

  public CompletableFuture<Alert.Page> alerts(AdmittedRequest call) {
    String after = call.query().optional("after");
    String limit = call.query().optional("limit");
    boolean withPaths = call.query().isOn("paths", "true", "false");
    // A page may be short, so a larger limit is no fault.
    return cluster
        .watches()
        .alerts(
            after == null ? 0 : StrictDecoding.whole("after", after, 0, StrictDecoding.MAX_WHOLE),
            limit == null
                ? 100
                : (int)
                    Math.min(
                        withPaths ? MAX_ALERTS_WITH_PATHS : MAX_ALERTS,
                        StrictDecoding.whole("limit", limit, 1, StrictDecoding.MAX_WHOLE)),
            withPaths);
  }

  public CompletableFuture<Prefixes> prefixes() {
    return cluster.watches().prefixes().thenApply(Prefixes::new);
  }

  public CompletableFuture<Prefixes> setPrefixes(AdmittedRequest call) {
    List<String> prefixes = call.json().only("prefixes").texts("prefixes", MAX_PREFIXES);
    prefixes.forEach(prefix -> Webhook.requireUrl("prefixes", prefix));
    return cluster.watches().setPrefixes(prefixes, call.author()).thenApply(Prefixes::new);
  }

  /** Whether it is a watch on groups, whose fields must then fit together. */
  private boolean isOnGroups(JsonBody body) {
    if (body.has("every_seconds") && !body.has("group_of")) {
      throw StrictDecoding.invalid("every_seconds", "needs 'group_of'");
    } else if (!body.has("group_of") && !body.has("min_size")) {
      return false;
    }
    String field = body.has("group_of") ? "group_of" : "min_size";
    // The libraries and backups state an empty list.
    boolean hasNames = body.has("a") && !body.texts("a", Watch.MAX_NAMES).isEmpty();
    if (body.has("group_of") && body.has("min_size")) {
      throw StrictDecoding.invalid("min_size", "cannot go with 'group_of'. Set two watches");
    } else if (hasNames || body.has("b") || body.has("expires") || body.isOn("each_neighbor")) {
      throw StrictDecoding.invalid(field, "cannot go with 'a', 'b', 'expires' or 'each_neighbor'");
    } else if (cluster.featureLevel() < FeatureLevels.THIRD) {
      throw StrictDecoding.invalid(field, "must wait until the upgrade is finalized");
    }
    return true;
  }

  private void requireListed(Watch.Definition watch) {
    if (watch.follows().isEmpty()) {
      return;
    } else if (cluster.featureLevel() < FeatureLevels.THIRD) {
      throw StrictDecoding.invalid("follows", "must wait until the upgrade is finalized");
    }
    var a = new HashSet<>(watch.a());
    if (watch.groupOf() != null) {
      a.add(watch.groupOf());
      for (List<String> names : watch.follows().values()) {
        names.forEach(name -> a.add(StrictDecoding.label("follows", name, 1, Link.MAX_NAME_BYTES)));
      }
    }
    var b = new HashSet<>(Objects.requireNonNullElse(watch.b(), List.<String>of()));
    watch
        .follows()
        .forEach(
            (origin, names) -> {
              if (Stream.of(a, b).noneMatch(it -> it.contains(origin) && it.containsAll(names))) {
                throw StrictDecoding.invalid("follows", "may only relate names of one list");
              }
            });
  }

  /** Each pair repeats its origin, so they can be far longer than the body. */
  private static void reservePairs(
      AdmittedRequest call, Map<String, List<String>> follows, long bodyBytes) {
    long bytes = FollowedNames.bytesOf(follows);
    if (bytes > Watch.MAX_BYTES) {
      throw new Refusal(
          Code.TOO_LARGE,
          "The names of one watch may have 12 MiB in all. Both names of each pair in 'follows' count.");
    }
    long pairs = follows.values().stream().mapToLong(List::size).sum();
    call.claim().growTo(bodyBytes + BYTES_PER_PAIR * pairs + COPIES_OF_PAIRS * bytes);
  }

  private static List<String> names(JsonBody body, String field) {
    List<String> names = body.texts(field, Watch.MAX_NAMES);
    if (names.isEmpty()) {
      throw StrictDecoding.invalid(field, "must have at least one name");
    }
    names.forEach(name -> StrictDecoding.label(field, name, 1, Link.MAX_NAME_BYTES));
    return names;
  }

  private static @Nullable String ofWebhook(
      JsonBody body, String field, Pattern form, String rule) {
    if (!body.has(field)) {
      return null;
    } else if (!body.has("webhook")) {
      throw StrictDecoding.invalid(field, "needs a webhook");
    } else if (!form.matcher(body.text(field)).matches()) {
      throw StrictDecoding.invalid(field, rule);
    }
    return body.text(field);
  }
}
