package io.ringstream.plan;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Every token that is in force.
 *
 * @param configured the hashes that nodes' settings have ever offered for {@link #FIRST}. Each is
 *     taken up once only, so a secret that is revoked stays revoked although a file still names it.
 */
public record Keyring(List<Token> tokens, List<String> configured) {
  public static final Keyring EMPTY = new Keyring(List.of(), List.of());

  /** The name of the token that comes from the nodes' settings. */
  public static final String FIRST = "admin";

  /** Every node is sent all of them with every plan. Any number of clients may share one. */
  static final int MAX_TOKENS = 256;

  public Optional<Token> accepting(String sha256) {
    return tokens.stream().filter(token -> token.accepts(sha256)).findFirst();
  }

  /** Creates a token, gives it a new secret or retires its old one. Repeats change nothing. */
  public Keyring with(Token wanted) {
    Token known = named(wanted.name()).orElse(null);
    if (accepting(wanted.sha256()).filter(holder -> !holder.equals(known)).isPresent()) {
      throw conflict("Another token has that secret: make a new one.");
    }
    if (known == null) {
      if (tokens.size() >= MAX_TOKENS) {
        throw conflict("There are " + MAX_TOKENS + " tokens already: revoke one.");
      }
      return put(wanted.withoutPrevious());
    }
    if (known.role() == wanted.role() && known.sha256().equals(wanted.sha256())) {
      return wanted.previousSha256() == null ? put(known.withoutPrevious()) : this;
    }
    if (known.role() == wanted.role() && known.sha256().equals(wanted.previousSha256())) {
      return put(wanted);
    }
    throw conflict(
        "There is a token named " + known.name() + " already: rotate it, or revoke it first.");
  }

  /** A name that is not there changes nothing, so that a retry succeeds. */
  public Keyring without(String name) {
    List<Token> left = others(name).toList();
    if (left.stream().noneMatch(token -> token.role() == Token.Role.ADMIN)) {
      throw conflict("That is the last admin token: create another first, or rotate it.");
    }
    return new Keyring(left, configured);
  }

  /** Makes {@code first} the token of its name, unless its hash has been offered before. */
  public Keyring withConfigured(Token first) {
    return configured.contains(first.sha256())
        ? this
        : new Keyring(
            put(first).tokens(),
            Stream.concat(configured.stream(), Stream.of(first.sha256())).toList());
  }

  public Optional<Token> named(String name) {
    return tokens.stream().filter(token -> token.name().equals(name)).findFirst();
  }

  private Keyring put(Token token) {
    return new Keyring(
        Stream.concat(others(token.name()), Stream.of(token))
            .sorted(Comparator.comparing(Token::name))
            .toList(),
        configured);
  }

  private Stream<Token> others(String name) {
    return tokens.stream().filter(token -> !token.name().equals(name));
  }

  private static Refusal conflict(String why) {
    return new Refusal(Code.CONFLICT, why);
  }
}
