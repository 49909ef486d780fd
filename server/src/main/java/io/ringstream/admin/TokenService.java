package io.ringstream.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Token;
import io.ringstream.controller.client.ControllerClient;
import io.ringstream.controller.protocol.ControllerMessages;
import io.ringstream.controller.protocol.ControllerMessages.LimitToken;
import io.ringstream.controller.protocol.ControllerMessages.ListTokens;
import io.ringstream.controller.protocol.ControllerMessages.OfferToken;
import io.ringstream.controller.protocol.ControllerMessages.RevokeToken;
import io.ringstream.controller.protocol.ControllerMessages.SetToken;
import io.ringstream.metadata.AccessTokens;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.MetadataCache;
import io.ringstream.platform.config.NodeConfig;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcRequest;
import io.ringstream.service.ClusterApi;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates tokens by their secrets, and sends changes of tokens to the controller. Any thread
 * may call.
 */
public final class TokenService implements ClusterApi.Tokens {
  private static final long TIMEOUT_MILLIS = 3_000;
  private static final long CONFIRM_MILLIS = 1_500;
  private static final long AWAIT_METADATA_MILLIS = 10;
  private static final long OFFER_EVERY_MILLIS = 500;

  private final EventLoop loop;
  private final MetadataCache metadataCache;
  private final ControllerClient controller;
  private final InstantSource calendar;
  private final long startMillis;
  private final Optional<Token> configured;

  public TokenService(
      NodeConfig config,
      EventLoop loop,
      MetadataCache metadataCache,
      ControllerClient controller,
      InstantSource calendar) {
    this.loop = loop;
    this.metadataCache = metadataCache;
    this.controller = controller;
    this.calendar = calendar;
    this.startMillis = loop.nowMillis();
    String by = "node " + config.id();
    this.configured =
        Optional.ofNullable(config.security().adminSha256())
            .map(
                hash ->
                    new Token(
                        AccessTokens.FIRST, Token.Role.ADMIN, hash, null, by, calendar.instant()));
    loop.execute(this::offer);
  }

  @Override
  public Optional<Token> recognise(String sha256, boolean forHealth) {
    OptionalLong lastMetadata = controller.lastMetadataAtMillis();
    long silentMillis = loop.nowMillis() - lastMetadata.orElse(startMillis);
    boolean trusted =
        forHealth
            ? silentMillis < HEALTH_LEASE_MILLIS
            : lastMetadata.isPresent() && silentMillis < LEASE_MILLIS;
    return trusted ? find(sha256) : Optional.empty();
  }

  @Override
  public CompletableFuture<Optional<Token>> confirm(String sha256) {
    long deadlineMillis = loop.nowMillis() + CONFIRM_MILLIS;
    return controller
        .call(new ControllerMessages.ReadWatermark(), CONFIRM_MILLIS)
        .thenCompose(present -> awaitMetadata(present.metadataVersion(), deadlineMillis))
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
    AccessTokens accessTokens = accessTokens();
    return accessTokens
        .named(name)
        .or(() -> yetToOffer(accessTokens).filter(first -> first.name().equals(name)));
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
    AccessTokens accessTokens = accessTokens();
    return accessTokens
        .accepting(sha256)
        .or(() -> yetToOffer(accessTokens).filter(first -> first.accepts(sha256)));
  }

  private AccessTokens accessTokens() {
    ClusterMetadata metadata = metadataCache.latest();
    return metadata == null ? AccessTokens.EMPTY : metadata.accessTokens();
  }

  private Optional<Token> yetToOffer(AccessTokens accessTokens) {
    return configured.filter(first -> !accessTokens.configured().contains(first.sha256()));
  }

  /** The metadata shows when the controller has accepted the offer, so the reply is not needed. */
  private void offer() {
    yetToOffer(accessTokens())
        .ifPresent(
            first -> {
              if (metadataCache.latest() != null) {
                controller.call(new OfferToken(first), OFFER_EVERY_MILLIS);
              }
              loop.after(OFFER_EVERY_MILLIS, this::offer);
            });
  }

  /** A newer metadata version is already on its way, in the reply to a heartbeat. */
  private CompletableFuture<ClusterMetadata> awaitMetadata(long version, long deadlineMillis) {
    ClusterMetadata metadata = metadataCache.latest();
    return (metadata != null && metadata.version() >= version) || loop.nowMillis() >= deadlineMillis
        ? completedFuture(metadataCache.atLeast(version))
        : loop.pause(AWAIT_METADATA_MILLIS)
            .thenCompose(_ -> awaitMetadata(version, deadlineMillis));
  }

  private CompletableFuture<List<Token>> ask(RpcRequest<AccessTokens> request) {
    return controller.call(request, TIMEOUT_MILLIS).thenApply(AccessTokens::tokens);
  }
}
