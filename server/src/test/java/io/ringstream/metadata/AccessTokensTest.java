package io.ringstream.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class AccessTokensTest {
  private static final AccessTokens FOUNDED =
      AccessTokens.EMPTY.withConfigured(admin("admin", "first", null));

  private static Token admin(String name, String hash, String previous) {
    return new Token(name, Token.Role.ADMIN, hash, previous, "test", Instant.EPOCH);
  }

  @Test
  void oneAdminTokenNeverExpiresAndAnExpiryOutlastsARotation() {
    Instant end = Instant.EPOCH.plusSeconds(60);
    AccessTokens tokens =
        AccessTokens.EMPTY
            .with(new Token("root", Token.Role.ADMIN, "r", null, "me", Instant.EPOCH))
            .with(new Token("temp", Token.Role.ADMIN, "t", null, "me", Instant.EPOCH))
            .withExpiry("temp", end)
            .with(new Token("temp", Token.Role.ADMIN, "u", "t", "me", Instant.EPOCH))
            .with(new Token("temp", Token.Role.ADMIN, "u", null, "me", Instant.EPOCH));

    assertThat(tokens.accepting("u").orElseThrow().expiresAt()).isEqualTo(end);
    assertThatThrownBy(() -> tokens.withExpiry("root", end)).hasMessageContaining("never expires");
    assertThatThrownBy(() -> tokens.without("root")).hasMessageContaining("never expires");
  }

  @Test
  void aLateRetryOfARotationDoesNotBringTheRetiredSecretBack() {
    Token rotation = admin("admin", "second", "first");
    AccessTokens rotated = FOUNDED.with(rotation);
    assertThat(rotated.accepting("first")).isPresent();
    AccessTokens retired = rotated.with(rotation.withoutPrevious()).with(rotation);
    assertThat(retired.accepting("first")).isEmpty();
    assertThat(retired.accepting("second")).isPresent();
  }

  @Test
  void aSecondRotationDoesNotEndTheSecretThatIsStillInUse() {
    AccessTokens rotated = FOUNDED.with(admin("admin", "second", "first"));

    assertThatThrownBy(() -> rotated.with(admin("admin", "third", "second")))
        .hasMessageContaining("token retire admin");
  }

  @Test
  void aLateCopyOfItsCreationDoesNotBringARevokedTokenBack() {
    Token alice = admin("alice", "hers", null);
    AccessTokens revoked = FOUNDED.with(alice).without("alice");

    assertThatThrownBy(() -> revoked.with(alice)).isInstanceOf(Refusal.class);
    assertThat(revoked.with(admin("alice", "new", null)).accepting("new")).isPresent();
  }

  @Test
  void norDoesItOnceItsSecretHasBeenRotatedAndRetired() {
    Token alice = admin("alice", "hers", null);
    Token rotation = admin("alice", "next", "hers");
    AccessTokens revoked =
        FOUNDED.with(alice).with(rotation).with(rotation.withoutPrevious()).without("alice");

    assertThatThrownBy(() -> revoked.with(alice)).isInstanceOf(Refusal.class);
  }

  @Test
  void theSecretInTheSettingsStaysRevoked() {
    AccessTokens revoked = FOUNDED.with(admin("alice", "hers", null)).without("admin");
    assertThat(revoked.withConfigured(admin("admin", "first", null)).accepting("first")).isEmpty();
  }

  @Test
  void nothingIsOverwrittenByAccidentAndTheLastAdminStays() {
    assertThatThrownBy(() -> FOUNDED.with(admin("admin", "other", null)))
        .isInstanceOf(Refusal.class);
    assertThatThrownBy(() -> FOUNDED.with(admin("twin", "first", null)))
        .isInstanceOf(Refusal.class);
    assertThatThrownBy(() -> FOUNDED.without("admin")).isInstanceOf(Refusal.class);
  }

  @Test
  void limitsOutlastRetriesRotationAndRetirementAndAreOnlyForSensors() {
    var limits = new Token.Limits("branch-", List.of(), 5L);
    var created = new Token("branch", Token.Role.SENSOR, "a", null, "test", Instant.EPOCH);
    var rotated = new Token("branch", Token.Role.SENSOR, "b", "a", "test", Instant.EPOCH);

    AccessTokens accessTokens =
        FOUNDED
            .with(created)
            .withLimits("branch", limits)
            .with(created)
            .with(rotated)
            .with(rotated.withoutPrevious());

    assertThat(accessTokens.accepting("b").orElseThrow().limits()).isEqualTo(limits);
    assertThatThrownBy(() -> accessTokens.withLimits("admin", limits)).isInstanceOf(Refusal.class);
  }

  @Test
  void aRevokedSecretComesBackNeitherByARotationNorByTheSettings() {
    AccessTokens revoked = FOUNDED.with(admin("alice", "hers", null)).without("alice");

    assertThatThrownBy(() -> revoked.with(admin("admin", "hers", "first")))
        .isInstanceOf(Refusal.class);
    AccessTokens offered = revoked.withConfigured(admin("admin", "hers", null));
    assertThat(offered.accepting("hers")).isEmpty();
    assertThat(offered.accepting("first")).isPresent();
  }
}
