package io.ringstream.gateway.signon;

import static io.ringstream.gateway.request.StrictDecoding.invalid;

import io.ringstream.api.Link;
import io.ringstream.api.SignOn;
import io.ringstream.api.Token;
import io.ringstream.gateway.request.JsonBody;
import io.ringstream.gateway.request.StrictDecoding;
import io.ringstream.metadata.SignOnState;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and checks the body of {@code PUT /v1/sign-on}. */
final class SettingsBody {
  private static final int MAX_GROUPS = 64;
  private static final int MAX_SCOPES = 16;
  private static final int MAX_TEXT_BYTES = 256;
  private static final int MAX_SECRET_BYTES = 1_024;
  private static final int MAX_AUTHORITY_BYTES = 16 << 10;
  private static final long MAX_SESSION_SECONDS = Duration.ofDays(7).toSeconds();
  private static final Pattern SCOPE = Pattern.compile("[!-~]{1," + MAX_TEXT_BYTES + "}");

  private final JsonBody body;

  SettingsBody(JsonBody body) {
    this.body =
        body.only(
            "issuer",
            "client_id",
            "client_secret",
            "groups",
            "scopes",
            "name_claim",
            "groups_claim",
            "session_seconds",
            "provider_ca");
  }

  SignOn.Settings settings() {
    return new SignOn.Settings(
        issuer(),
        text(body, "client_id"),
        grants(),
        body.has("scopes") ? scopes() : SignOn.Settings.USUAL_SCOPES,
        body.has("name_claim") ? text(body, "name_claim") : SignOn.Settings.USUAL_NAME_CLAIM,
        body.has("groups_claim") ? text(body, "groups_claim") : SignOn.Settings.USUAL_GROUPS_CLAIM,
        body.has("session_seconds")
            ? body.whole("session_seconds", 1, MAX_SESSION_SECONDS)
            : SignOn.Settings.USUAL_SESSION_SECONDS,
        body.has("provider_ca")
            ? StrictDecoding.name("provider_ca", body.text("provider_ca"), 1, MAX_AUTHORITY_BYTES)
            : null);
  }

  /** Null if the stored one is to stay, and empty for a public client. */
  @Nullable String clientSecret() {
    return body.has("client_secret")
        ? StrictDecoding.label(
            "client_secret", body.text("client_secret").strip(), 0, MAX_SECRET_BYTES)
        : null;
  }

  private String issuer() {
    String issuer = text(body, "issuer");
    try {
      var url = new URI(issuer);
      if (ProviderConnection.isSafe(url) && url.getQuery() == null && url.getFragment() == null) {
        return issuer;
      }
    } catch (URISyntaxException _) {
      // It gets the same advice as any other.
    }
    throw invalid("issuer", "must be an https URL without a query; http will do only on loopback");
  }

  private List<String> scopes() {
    List<String> scopes = body.texts("scopes", MAX_SCOPES);
    if (!scopes.stream().allMatch(SCOPE.asMatchPredicate())) {
      throw invalid("scopes", "must each match " + SCOPE);
    }
    return scopes;
  }

  private List<SignOn.Grant> grants() {
    List<SignOn.Grant> grants =
        body.objects("groups", MAX_GROUPS).stream().map(SettingsBody::grant).toList();
    if (grants.isEmpty()
        || grants.stream().map(SignOn.Grant::group).distinct().count() < grants.size()) {
      throw invalid("groups", "must name at least one group, and none twice");
    }
    return grants;
  }

  private static SignOn.Grant grant(JsonBody entry) {
    String word = entry.only("group", "role", "tag_prefix").text("role");
    Token.Role role =
        SignOnState.ROLES.stream()
            .filter(it -> it.name().toLowerCase(Locale.ROOT).equals(word))
            .findFirst()
            .orElseThrow(() -> invalid("role", "must be viewer, hunter, analyst or admin"));
    if (entry.has("tag_prefix") && role != Token.Role.HUNTER) {
      throw invalid("tag_prefix", "goes only with the role hunter");
    }
    return new SignOn.Grant(
        text(entry, "group"),
        role,
        entry.has("tag_prefix")
            ? StrictDecoding.label("tag_prefix", entry.text("tag_prefix"), 1, Link.MAX_TAG_BYTES)
            : null);
  }

  private static String text(JsonBody object, String field) {
    return StrictDecoding.label(field, object.text(field).strip(), 1, MAX_TEXT_BYTES);
  }
}
