package io.ringstream.api;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A name under which clients act, and what they may do. The cluster never holds its secret.
 *
 * @param sha256 of the secret, in hexadecimal
 * @param previousSha256 of the secret before it, which works too until it is retired
 */
public record Token(
    String name,
    Role role,
    String sha256,
    @Nullable String previousSha256,
    String createdBy,
    Instant createdAt) {
  public enum Role {
    /** Sends links. */
    SENSOR,
    /** Asks questions. */
    VIEWER,
    /** Asks, tags, mutes and cuts. */
    ANALYST,
    /** Does everything. */
    ADMIN
  }

  public boolean accepts(String secretSha256) {
    return secretSha256.equals(sha256) || secretSha256.equals(previousSha256);
  }

  public Token withoutPrevious() {
    return new Token(name, role, sha256, null, createdBy, createdAt);
  }
}
