package io.ringstream.backup.format;

import io.ringstream.api.Backup;
import io.ringstream.api.Token;
import io.ringstream.platform.codec.StoredFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whom a cluster no longer lets in. It keeps this current beside its backups, so that restoring one
 * does not undo a later revocation.
 *
 * @param secrets the hashes of revoked secrets, newest first
 */
@StoredFormat
public record Revocations(List<String> secrets, List<Backup.ShutOut> shutOut) {
  public static final Revocations NONE = new Revocations(List.of(), List.of());

  private static final int MAX_SECRETS = 20_000;

  /**
   * Adds the secrets that the cluster has forgotten. A person, unlike a secret, can be let in
   * again.
   */
  public Revocations after(Revocations earlier) {
    return new Revocations(
        Stream.concat(secrets.stream(), earlier.secrets.stream())
            .distinct()
            .limit(MAX_SECRETS)
            .toList(),
        shutOut);
  }

  /** Those of a backup's tokens that are still in force, without the secrets that were retired. */
  public List<Token> stillInForce(List<Token> tokens) {
    return tokens.stream()
        .filter(token -> !secrets.contains(token.sha256()))
        .map(token -> secrets.stream().anyMatch(token::accepts) ? token.withoutPrevious() : token)
        .toList();
  }
}
