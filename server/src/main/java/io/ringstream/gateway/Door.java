package io.ringstream.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Secrets;
import io.ringstream.api.Token;
import io.ringstream.service.Cluster;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** Lets a request in, or not, by its token. Nothing of its body has been read yet. */
final class Door {
  /** Who calls an open route. No token can have this name. */
  private static final String ANYONE = "(anyone)";

  private static final String SCHEME = "Bearer ";

  /** Anyone can make a request wait here, and each may hold a few read buffers while it does. */
  static final int MAX_WAITING = 16;

  private final Cluster.Tokens tokens;
  private final BiConsumer<String, Route> forbidden;
  private final Semaphore places = new Semaphore(MAX_WAITING);

  /** There is no place to wait, though the token was good when control was last heard. */
  static final class Crowded extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Whether the same request would now be let in. */
    final transient BooleanSupplier hasPassed;

    Crowded(BooleanSupplier hasPassed) {
      super(null, null, false, false);
      this.hasPassed = hasPassed;
    }
  }

  /** {@code forbidden} hears of each token that is refused a route for its role. */
  Door(Cluster.Tokens tokens, BiConsumer<String, Route> forbidden) {
    this.forbidden = forbidden;
    this.tokens = tokens;
  }

  /**
   * The token's name. It is there at once, unless control must be asked. It may throw a refusal, or
   * {@link Crowded}.
   */
  CompletableFuture<String> admit(Route route, List<String> authorization) {
    Permission needed = route.permission();
    if (needed == Permission.OPEN) {
      return completedFuture(ANYONE);
    }
    String sha256 = Secrets.sha256(secret(authorization));
    Optional<Token> known = tokens.recognise(sha256, needed.isForHealth());
    if (known.isPresent()) {
      return completedFuture(permitted(known.get(), route));
    }
    if (!places.tryAcquire()) {
      throw tokens.recognise(sha256, true).isEmpty()
          ? cannotCheck()
          : new Crowded(() -> tokens.recognise(sha256, false).isPresent());
    }
    return tokens
        .confirm(sha256)
        .whenComplete((_, _) -> places.release())
        .thenApply(token -> permitted(token.orElseThrow(Door::unknown), route));
  }

  static Refusal cannotCheck() {
    return Refusal.unavailable("This node cannot check that token just now. Send it again.");
  }

  static String secret(List<String> authorization) {
    if (authorization.size() != 1
        || !authorization.getFirst().regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new Refusal(
          Code.UNAUTHENTICATED, "This needs a token, sent as Authorization: Bearer TOKEN.");
    }
    String secret = authorization.getFirst().substring(SCHEME.length()).strip();
    if (!Secrets.isWellFormed(secret)) {
      throw unknown();
    }
    return secret;
  }

  private String permitted(Token token, Route route) {
    if (!route.permission().isHeldBy(token.role())) {
      forbidden.accept(token.name(), route);
      throw new Refusal(
          Code.FORBIDDEN,
          "The token %s has the role %s, which may not do this."
              .formatted(token.name(), token.role().name().toLowerCase(Locale.ROOT)));
    }
    return token.name();
  }

  private static Refusal unknown() {
    return new Refusal(Code.UNAUTHENTICATED, "That token is unknown, or has been revoked.");
  }
}
