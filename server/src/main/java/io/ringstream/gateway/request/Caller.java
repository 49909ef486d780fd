package io.ringstream.gateway.request;

import io.ringstream.api.Token;
import org.jspecify.annotations.Nullable;

/**
 * Whose request this is.
 *
 * @param secretSha256 of the secret that it showed, or null on a route that needs none
 * @param site that of its token, or empty
 */
public record Caller(
    String name, @Nullable String secretSha256, Token.Limits limits, boolean isAdmin, String site) {
  /** The caller of a route that needs no token. No token can have this name. */
  static final Caller ANYONE = new Caller("(anyone)", null, Token.Limits.NONE, false, "");
}
