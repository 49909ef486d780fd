package io.ringstream.backup.format;

import io.ringstream.api.Backup;
import io.ringstream.api.Token;
import io.ringstream.platform.codec.StoredFormat;
import java.util.List;
import java.util.Set;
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
  private static final int MAX_PEOPLE = 500;

  /**
   * Adds what the cluster has forgotten, or never knew because it is a copy or has gone back. A
   * person, unlike a secret, can be let in again, so those whom it is known to have shut out stay
   * only if they still are.
   */
  public Revocations after(Revocations earlier, Set<String> knownNames) {
    Stream<Backup.ShutOut> unknown =
        earlier.shutOut.stream()
            .filter(person -> !knownNames.contains(person.name()))
            .filter(person -> shutOut.stream().noneMatch(it -> it.name().equals(person.name())));
    return new Revocations(
        Stream.concat(secrets.stream(), earlier.secrets.stream())
            .distinct()
            .limit(MAX_SECRETS)
            .toList(),
        Stream.concat(shutOut.stream(), unknown).limit(MAX_PEOPLE).toList());
  }

  public Revocations and(Revocations other) {
    return new Revocations(
        Stream.concat(secrets.stream(), other.secrets.stream()).distinct().toList(),
        Stream.concat(shutOut.stream(), other.shutOut.stream()).distinct().toList());
  }

  /** Those of a backup's tokens that are still in force, without the secrets that were retired. */
  public List<Token> stillInForce(List<Token> tokens) {
    return tokens.stream()
        .filter(token -> !secrets.contains(token.sha256()))
        .map(token -> secrets.stream().anyMatch(token::accepts) ? token.withoutPrevious() : token)
        .toList();
  }
}
