package io.ringstream.controller;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.service.Author;

/** Decides, in the round that would commit a change, whether its author may still make it. */
final class AuthorCheck {
  private AuthorCheck() {}

  /**
   * Throws the refusal, if there is one. It goes by the secret, because a name outlasts a retired
   * secret, and can be given to a new token.
   */
  static void require(NextControllerState pendingState, Author author) {
    String sha256 = author.secretSha256();
    if (sha256 != null
        && pendingState
            .metadata()
            .accessTokens()
            .named(author.name())
            .filter(token -> token.accepts(sha256))
            .isEmpty()) {
      throw new Refusal(Code.UNAUTHENTICATED, "That token has been revoked.");
    }
  }
}
