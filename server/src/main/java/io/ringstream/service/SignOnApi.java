package io.ringstream.service;

import io.ringstream.api.SignOn;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The cluster's side of single sign-on. It never talks to the provider. Any thread may call. */
public interface SignOnApi {
  /** The settings together with the client secret, which is empty for a public client. */
  record Registration(SignOn.Settings settings, String clientSecret) {
    /** Whether the secret would still go to the party that issued it. */
    public boolean isSameClient(SignOn.Settings other) {
      return settings.issuer().equals(other.issuer())
          && settings.clientId().equals(other.clientId())
          && Objects.equals(settings.providerCa(), other.providerCa());
    }

    /** The secret stays out of logs. */
    @Override
    public String toString() {
      return settings.toString();
    }
  }

  /**
   * A person for whom the provider has vouched.
   *
   * @param name with its prefix, as it appears in the audit log
   * @param account a hash of the issuer and the subject, which outlasts a change of the name
   */
  record VerifiedPerson(String name, String account, List<String> groups) {}

  /** As this node last heard it. It asks nobody. */
  Optional<Registration> knownRegistration();

  /** Asks the controller, so it sees every change that was made before. */
  CompletableFuture<Optional<Registration>> registration();

  /** A null secret keeps the one that is stored. */
  CompletableFuture<?> set(SignOn.Settings settings, @Nullable String clientSecret, Author author);

  /** Ends every session, and forgets the settings. Whoever is shut out stays so. */
  CompletableFuture<?> turnOff(Author author);

  /** Makes the secret with that hash stand for a person, who was verified under those settings. */
  CompletableFuture<?> signIn(String sha256, VerifiedPerson person, SignOn.Settings settings);

  CompletableFuture<?> signOut(String sha256);

  CompletableFuture<SignOn.People> people();

  CompletableFuture<SignOn.People> setShutOut(String name, boolean shutOut, Author author);
}
