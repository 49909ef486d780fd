package io.ringstream.client;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Secrets;
import io.ringstream.api.SenderFact;
import io.ringstream.api.Token;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The cluster's tokens, for an admin. Secrets are made here, and only their hashes are sent. */
public final class Tokens {
  private static final String PATH = "/v1/tokens";
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

  private final Transport transport;
  private final Duration timeout;

  private record Ticket(String ticket) {}

  private record Listing(List<Token> tokens) {}

  Tokens(Transport transport, Duration timeout) {
    this.transport = transport;
    this.timeout = timeout;
  }

  /** A ticket that the node which gets this request exchanges, once, for this client's token. */
  public String ticket() {
    Request request = new Request("POST", "/v1/tickets").json(Map.of());
    return transport.call(request, Ticket.class, timeout).ticket();
  }

  public List<Token> list() {
    return call(new Request("GET", PATH));
  }

  /** Returns its secret, which nobody can find out again. */
  public String create(String name, Token.Role role) {
    return create(name, role, _ -> {});
  }

  /** Hands the secret to {@code keep} first, and changes nothing if that throws. */
  public String create(String name, Token.Role role, Consumer<String> keep) {
    return create(name, role, Map.of(), null, keep);
  }

  /**
   * The same, for a token whose logs are all from one site. A further sensor needs one, and the
   * empty one is the main network.
   */
  public String create(String name, Token.Role role, String site, Consumer<String> keep) {
    return create(name, role, site, null, keep);
  }

  /**
   * The same, for a token that is refused from {@code expiresAt} on. With null it never expires.
   */
  public String create(
      String name,
      Token.Role role,
      String site,
      @Nullable Instant expiresAt,
      Consumer<String> keep) {
    return create(name, role, Map.of(SenderFact.SITE, site), expiresAt, keep);
  }

  /** The same, for a token that states these facts about its logs. */
  public String create(
      String name,
      Token.Role role,
      Map<SenderFact, String> facts,
      @Nullable Instant expiresAt,
      Consumer<String> keep) {
    Map<String, Object> body = fieldsOf(facts);
    if (!NAME.matcher(name).matches() || name.length() > Token.MAX_NAME_CHARS) {
      throw new Refusal(
          Code.INVALID_REQUEST,
          "A token's name has up to %d letters, digits, dots, dashes and underscores, and begins with a letter or a digit."
              .formatted(Token.MAX_NAME_CHARS));
    }
    String secret = Secrets.generate();
    keep.accept(secret);
    body.putAll(Map.of("role", role, "sha256", Secrets.sha256(secret)));
    if (expiresAt != null) {
      body.put("expires_at", expiresAt);
    }
    set(name, body);
    return secret;
  }

  /** Returns a new secret. The present one works too, until it is retired. */
  public String rotate(String name) {
    return rotate(name, _ -> {});
  }

  /** Hands the secret to {@code keep} first, and changes nothing if that throws. */
  public String rotate(String name, Consumer<String> keep) {
    Token token = find(name);
    token.requireNoRotationUnderWay();
    String secret = Secrets.generate();
    keep.accept(secret);
    set(
        name,
        Map.of(
            "role",
            token.role(),
            "sha256",
            Secrets.sha256(secret),
            "previous_sha256",
            token.sha256()));
    return secret;
  }

  /** Ends the secret that the last rotation left in force. */
  public void retire(String name) {
    Token token = find(name);
    set(name, Map.of("role", token.role(), "sha256", token.sha256()));
  }

  /**
   * Sets the site of the logs that a token sends, and keeps its secrets. The empty one is the main
   * network.
   */
  public void setSite(String name, String site) {
    state(name, Map.of(SenderFact.SITE, site));
  }

  /** Changes these facts about a token's logs, and keeps its others. An empty value removes one. */
  public void state(String name, Map<SenderFact, String> facts) {
    Map<String, Object> body = fieldsOf(facts);
    Token token = find(name);
    body.putAll(Map.of("role", token.role(), "sha256", token.sha256()));
    if (token.previousSha256() != null) {
      body.put("previous_sha256", token.previousSha256());
    }
    set(name, body);
  }

  /**
   * Replaces the limits of a sensor's or a hunter's token. {@link Token.Limits#NONE} lifts them.
   */
  public void limit(String name, Token.Limits limits) {
    call(new Request("PUT", "/v1/token-limits", name).about(PATH, name).json(limits));
  }

  /** The same, with limits that are made from the present ones. Returns the new ones. */
  public Token.Limits changeLimits(String name, UnaryOperator<Token.Limits> change) {
    Request request =
        new Request("PUT", "/v1/token-limits", name)
            .about(PATH, name)
            .jsonFrom(() -> change.apply(find(name).limits()));
    return named(name, call(request)).limits();
  }

  /** Sets when a token ends, also one that has expired. With null it never does. */
  public void setExpiry(String name, @Nullable Instant expiresAt) {
    Map<String, String> body = Map.of("expires_at", Objects.toString(expiresAt, "never"));
    call(new Request("PUT", "/v1/token-expiry", name).about(PATH, name).json(body));
  }

  public void revoke(String name) {
    boolean isKnown = list().stream().anyMatch(token -> token.name().equals(name));
    // The request also overtakes a creation that may still be on its way.
    call(new Request("DELETE", PATH, name));
    if (!isKnown) {
      throw Refusal.notFound("token named " + name);
    }
  }

  private static Map<String, Object> fieldsOf(Map<SenderFact, String> facts) {
    var fields = new HashMap<String, Object>();
    facts.forEach(
        (fact, value) -> fields.put(fact.key(), value.isEmpty() ? value : fact.normalize(value)));
    return fields;
  }

  private Token find(String name) {
    return named(name, list());
  }

  private static Token named(String name, List<Token> tokens) {
    return tokens.stream()
        .filter(token -> token.name().equals(name))
        .findFirst()
        .orElseThrow(() -> Refusal.notFound("token named " + name));
  }

  private void set(String name, Map<String, Object> body) {
    call(new Request("PUT", PATH, name).json(body));
  }

  private List<Token> call(Request request) {
    return transport.call(request, Listing.class, timeout).tokens();
  }
}
