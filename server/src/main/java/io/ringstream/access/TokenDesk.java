package io.ringstream.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Token;
import io.ringstream.config.NodeConfig;
import io.ringstream.control.ControlClient;
import io.ringstream.control.ControlMessages;
import io.ringstream.control.ControlMessages.LimitToken;
import io.ringstream.control.ControlMessages.ListTokens;
import io.ringstream.control.ControlMessages.OfferToken;
import io.ringstream.control.ControlMessages.RevokeToken;
import io.ringstream.control.ControlMessages.SetToken;
import io.ringstream.net.Loop;
import io.ringstream.net.Request;
import io.ringstream.plan.Briefing;
import io.ringstream.plan.Keyring;
import io.ringstream.plan.Plan;
import io.ringstream.service.Cluster;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Knows tokens by their secrets, and puts changes to control. Any thread may call. */
public final class TokenDesk implements Cluster.Tokens {
  private static final long PATIENCE_MILLIS = 3_000;
  private static final long CONFIRM_MILLIS = 1_500;
  private static final long AWAIT_PLAN_MILLIS = 10;
  private static final long OFFER_EVERY_MILLIS = 500;

  private final Loop loop;
  private final Briefing briefing;
  private final ControlClient control;
  private final InstantSource calendar;
  private final long startMillis;
  private final Optional<Token> configured;

  public TokenDesk(
      NodeConfig config,
      Loop loop,
      Briefing briefing,
      ControlClient control,
      InstantSource calendar) {
    this.loop = loop;
    this.briefing = briefing;
    this.control = control;
    this.calendar = calendar;
    this.startMillis = loop.nowMillis();
    String by = "node " + config.id();
    this.configured =
        Optional.ofNullable(config.security().adminSha256())
            .map(
                hash ->
                    new Token(Keyring.FIRST, Token.Role.ADMIN, hash, null, by, calendar.instant()));
    loop.execute(this::offer);
  }

  @Override
  public Optional<Token> recognise(String sha256, boolean forHealth) {
    OptionalLong briefed = control.briefedAtMillis();
    long silentMillis = loop.nowMillis() - briefed.orElse(startMillis);
    boolean trusted =
        forHealth
            ? silentMillis < HEALTH_LEASE_MILLIS
            : briefed.isPresent() && silentMillis < LEASE_MILLIS;
    return trusted ? find(sha256) : Optional.empty();
  }

  @Override
  public CompletableFuture<Optional<Token>> confirm(String sha256) {
    long deadlineMillis = loop.nowMillis() + CONFIRM_MILLIS;
    return control
        .call(new ControlMessages.Read(), CONFIRM_MILLIS)
        .thenCompose(present -> awaitPlan(present.planVersion(), deadlineMillis))
        .thenApply(_ -> find(sha256));
  }

  @Override
  public CompletableFuture<List<Token>> list() {
    return ask(new ListTokens());
  }

  @Override
  public CompletableFuture<List<Token>> set(
      String name, Token.Role role, String sha256, @Nullable String previousSha256, String by) {
    return ask(new SetToken(new Token(name, role, sha256, previousSha256, by, calendar.instant())));
  }

  @Override
  public Optional<Token> named(String name) {
    Keyring keyring = keyring();
    return keyring
        .named(name)
        .or(() -> yetToOffer(keyring).filter(first -> first.name().equals(name)));
  }

  @Override
  public CompletableFuture<List<Token>> limit(String name, Token.Limits limits, String by) {
    return ask(new LimitToken(name, limits, by));
  }

  @Override
  public CompletableFuture<List<Token>> revoke(String name, String by) {
    return ask(new RevokeToken(name, by));
  }

  private Optional<Token> find(String sha256) {
    Keyring keyring = keyring();
    return keyring
        .accepting(sha256)
        .or(() -> yetToOffer(keyring).filter(first -> first.accepts(sha256)));
  }

  private Keyring keyring() {
    Plan plan = briefing.latest();
    return plan == null ? Keyring.EMPTY : plan.keyring();
  }

  private Optional<Token> yetToOffer(Keyring keyring) {
    return configured.filter(first -> !keyring.configured().contains(first.sha256()));
  }

  /** It shows in the plan when control has taken the offer up, so the reply is not needed. */
  private void offer() {
    yetToOffer(keyring())
        .ifPresent(
            first -> {
              if (briefing.latest() != null) {
                control.call(new OfferToken(first), OFFER_EVERY_MILLIS);
              }
              loop.after(OFFER_EVERY_MILLIS, this::offer);
            });
  }

  /** A newer plan is already on its way, in the reply to a heartbeat. */
  private CompletableFuture<Plan> awaitPlan(long version, long deadlineMillis) {
    Plan plan = briefing.latest();
    return (plan != null && plan.version() >= version) || loop.nowMillis() >= deadlineMillis
        ? completedFuture(briefing.atLeast(version))
        : loop.pause(AWAIT_PLAN_MILLIS).thenCompose(_ -> awaitPlan(version, deadlineMillis));
  }

  private CompletableFuture<List<Token>> ask(Request<Keyring> request) {
    return control.call(request, PATIENCE_MILLIS).thenApply(Keyring::tokens);
  }
}
