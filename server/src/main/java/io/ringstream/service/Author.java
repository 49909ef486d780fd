package io.ringstream.service;

import io.ringstream.api.Token;
import org.jspecify.annotations.Nullable;

/**
 * Who asks for a change. It travels with the change, so that the controller can check as it commits
 * that the token is still in force.
 *
 * @param secretSha256 of the secret that the request showed, or null if the cluster itself asks
 * @param fence keeps the change from undoing a newer one; null if no client asked for it
 * @param precondition null if the request stated no revision
 * @param sentMillis the time by the client's own clock, or null if the request stated none
 */
public record Author(
    String name,
    Token.Role role,
    @Nullable String secretSha256,
    @Nullable FencingToken fence,
    @Nullable Precondition precondition,
    @Nullable Long sentMillis) {
  public Author(String name, Token.Role role, @Nullable String secretSha256) {
    this(name, role, secretSha256, null, null, null);
  }

  /** A part of the cluster, such as a policy. It has no token that could be revoked. */
  public static Author cluster(String name) {
    return new Author(name, Token.Role.ADMIN, null);
  }

  /** The hash stays out of logs. */
  @Override
  public String toString() {
    return name;
  }
}
