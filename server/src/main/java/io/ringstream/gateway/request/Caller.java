package io.ringstream.gateway.request;

import io.ringstream.api.Identity;
import io.ringstream.api.Token;
import org.jspecify.annotations.Nullable;

/**
 * Whose request this is.
 *
 * @param secretSha256 of the secret that it showed, or null on a route that needs none
 * @param site that of its token, or empty
 */
public record Caller(
    Identity identity, @Nullable String secretSha256, Token.Limits limits, String site) {
  /**
   * The caller of a route that needs no token, and so reads no role. No token can have this name.
   */
  static final Caller ANYONE =
      new Caller(
          new Identity("(anyone)", Token.Role.SENSOR, null, null), null, Token.Limits.NONE, "");

  public String name() {
    return identity.name();
  }
}
