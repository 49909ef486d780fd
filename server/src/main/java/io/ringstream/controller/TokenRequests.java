package io.ringstream.controller;

import io.ringstream.controller.protocol.ControllerMessages.CheckSecret;
import io.ringstream.controller.protocol.ControllerMessages.LimitToken;
import io.ringstream.controller.protocol.ControllerMessages.ListTokens;
import io.ringstream.controller.protocol.ControllerMessages.OfferToken;
import io.ringstream.controller.protocol.ControllerMessages.RevokeToken;
import io.ringstream.controller.protocol.ControllerMessages.SetToken;
import io.ringstream.controller.protocol.ControllerMessages.SetTokenExpiry;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.AccessTokens;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.service.Author;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The requests about tokens. */
final class TokenRequests {
  private TokenRequests() {}

  static void serve(LeaderEndpoint endpoint) {
    endpoint.serve(
        ListTokens.class, (active, _) -> tokens(active, ActiveController.READER, _ -> {}));
    endpoint.serve(
        SetToken.class,
        (active, ask) ->
            active
                .watches()
                .prepareRenaming(metadata -> stated(metadata, ask))
                .thenCompose(_ -> set(endpoint.leader().get(), ask)));
    endpoint.serve(
        LimitToken.class,
        (active, ask) -> tokens(active, ask.author(), next -> AccessTokenUpdater.limit(next, ask)));
    endpoint.serve(
        SetTokenExpiry.class,
        (active, ask) ->
            tokens(active, ask.author(), next -> AccessTokenUpdater.expire(next, ask)));
    endpoint.serve(OfferToken.class, TokenRequests::offer);
    endpoint.serve(RevokeToken.class, TokenRequests::revoke);
    endpoint.serve(
        CheckSecret.class,
        (active, ask) -> active.readMetadata(it -> AuthorCheck.check(it, ask.sha256())));
  }

  /** Another site or realm gives the token's private addresses or accounts other names. */
  private static CompletableFuture<AccessTokens> set(ActiveController active, SetToken ask) {
    Consumer<NextControllerState> decision =
        next ->
            active
                .watches()
                .renamings()
                .rename(
                    next, stated(next.metadata(), ask), () -> AccessTokenUpdater.set(next, ask));
    return tokens(active, ask.author(), decision);
  }

  private static ClusterMetadata stated(ClusterMetadata metadata, SetToken ask) {
    String name = ask.token().name();
    if ((ask.site() == null && ask.facts().isEmpty())
        || metadata.access().tokens().named(name).isEmpty()) {
      return metadata;
    }
    AccessTokens tokens = metadata.access().tokens().withFacts(name, ask.facts());
    return metadata.withAccessTokens(
        ask.site() == null ? tokens : tokens.withSite(name, ask.site()));
  }

  private static CompletableFuture<AccessTokens> offer(ActiveController active, OfferToken offer) {
    Author author = Author.cluster(offer.token().createdBy());
    return tokens(active, author, next -> AccessTokenUpdater.offer(next, offer));
  }

  private static CompletableFuture<AccessTokens> revoke(
      ActiveController active, RevokeToken request) {
    return active
        .rounds()
        .pendingRequest(
            pendingState -> {
              Runnable revocation = () -> AccessTokenUpdater.revoke(pendingState, request);
              active
                  .fence()
                  .decideRevocation(
                      pendingState,
                      request.author(),
                      () -> pendingState.audit().attribute(request.by(), revocation));
            },
            state -> state.metadata().access().tokens());
  }

  private static CompletableFuture<AccessTokens> tokens(
      ActiveController active, Author author, Consumer<NextControllerState> change) {
    return active.decide(author, change, state -> state.metadata().access().tokens());
  }
}
