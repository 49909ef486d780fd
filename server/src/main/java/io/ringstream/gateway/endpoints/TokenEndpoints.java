package io.ringstream.gateway.endpoints;

import io.ringstream.api.Link;
import io.ringstream.api.Refusal;
import io.ringstream.api.Secrets;
import io.ringstream.api.SenderFact;
import io.ringstream.api.SiteNames;
import io.ringstream.api.Token;
import io.ringstream.gateway.request.AdmittedRequest;
import io.ringstream.gateway.request.JsonBody;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.service.ClusterApi;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists, sets, limits and revokes tokens. The caller makes the secret, so a retry sets the same
 * one.
 */
public final class TokenEndpoints {
  /** Every node is sent all tokens with every metadata version. */
  private static final int MAX_ALLOWED_TAGS = Link.MAX_TAGS;

  private static final long MAX_LINKS_PER_SECOND = 1_000_000_000;

  public record Listing(List<Token> tokens) {}

  private final ClusterApi cluster;

  public TokenEndpoints(ClusterApi cluster) {
    this.cluster = cluster;
  }

  public CompletableFuture<Listing> list() {
    return cluster.tokens().list().thenApply(Listing::new);
  }

  public CompletableFuture<Token> find(AdmittedRequest call) {
    String name = call.id();
    return cluster
        .tokens()
        .list()
        .thenApply(all -> all.stream().filter(token -> token.name().equals(name)).findFirst())
        .thenApply(found -> found.orElseThrow(() -> Refusal.notFound("token named " + name)));
  }

  public CompletableFuture<Listing> set(AdmittedRequest call) {
    String name = StrictDecoding.label("id", call.id(), 1, Token.MAX_NAME_CHARS);
    JsonBody body =
        call.json()
            .only(
                "role",
                "sha256",
                "previous_sha256",
                "site",
                "time_zone",
                "columns",
                "realm",
                "default_format",
                "expires_at");
    String previous = body.has("previous_sha256") ? sha256(body, "previous_sha256") : null;
    return cluster
        .tokens()
        .set(
            name,
            role(body.text("role")),
            sha256(body, "sha256"),
            previous,
            site(body),
            facts(body),
            body.has("expires_at") ? expiry(body) : null,
            call.author())
        .thenApply(Listing::new);
  }

  public CompletableFuture<Listing> limit(AdmittedRequest call) {
    JsonBody body = call.json().only("sensor_prefix", "tags", "links_per_second", "tag_prefix");
    var limits =
        new Token.Limits(
            body.has("sensor_prefix")
                ? StrictDecoding.label(
                    "sensor_prefix", body.text("sensor_prefix"), 1, Link.MAX_SENSOR_BYTES)
                : null,
            body.has("tags") ? allowedTags(body) : null,
            body.has("links_per_second")
                ? body.whole("links_per_second", 1, MAX_LINKS_PER_SECOND)
                : null,
            body.has("tag_prefix")
                ? StrictDecoding.label("tag_prefix", body.text("tag_prefix"), 1, Link.MAX_TAG_BYTES)
                : null);
    return cluster.tokens().limit(call.id(), limits, call.author()).thenApply(Listing::new);
  }

  public CompletableFuture<Listing> setExpiry(AdmittedRequest call) {
    Instant end = expiry(call.json().only("expires_at"));
    return cluster.tokens().setExpiry(call.id(), end, call.author()).thenApply(Listing::new);
  }

  public CompletableFuture<Listing> revoke(AdmittedRequest call) {
    return cluster.tokens().revoke(call.id(), call.author()).thenApply(Listing::new);
  }

  private static @Nullable Instant expiry(JsonBody body) {
    String text = body.text("expires_at");
    try {
      return text.equals("never") ? null : Instant.ofEpochMilli(Instant.parse(text).toEpochMilli());
    } catch (DateTimeException | ArithmeticException _) {
      throw StrictDecoding.invalid(
          "expires_at", "must be never, or a time such as 2027-01-31T00:00:00Z");
    }
  }

  private static @Nullable String site(JsonBody body) {
    String site = body.has("site") ? body.text("site") : null;
    return site == null || site.isEmpty() ? site : SiteNames.normalize(site);
  }

  private static Map<String, String> facts(JsonBody body) {
    var facts = new TreeMap<String, String>();
    for (SenderFact fact : SenderFact.BESIDE_SITE) {
      if (body.has(fact.key())) {
        String value = body.text(fact.key());
        facts.put(fact.key(), value.isEmpty() ? value : fact.normalize(value));
      }
    }
    return facts;
  }

  private static List<String> allowedTags(JsonBody body) {
    return body.texts("tags", MAX_ALLOWED_TAGS).stream()
        .map(tag -> StrictDecoding.label("tags", tag, 1, Link.MAX_TAG_BYTES))
        .toList();
  }

  private static Token.Role role(String word) {
    return Stream.of(Token.Role.values())
        .filter(role -> role.name().toLowerCase(Locale.ROOT).equals(word))
        .findFirst()
        .orElseThrow(
            () ->
                StrictDecoding.invalid("role", "must be sensor, viewer, hunter, analyst or admin"));
  }

  private static String sha256(JsonBody body, String field) {
    if (!Secrets.isSha256(body.text(field))) {
      throw StrictDecoding.invalid(field, "must be 64 lower-case hexadecimal digits");
    }
    return body.text(field);
  }
}
