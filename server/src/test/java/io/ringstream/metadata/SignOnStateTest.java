package io.ringstream.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.SignOn.Grant;
import io.ringstream.api.SignOn.Settings;
import io.ringstream.api.Token.Role;
import io.ringstream.service.SignOnApi.VerifiedPerson;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class SignOnStateTest {
  private static final Grant STAFF = new Grant("staff", Role.VIEWER, null);
  private static final Grant SOC = new Grant("soc", Role.ANALYST, null);
  private static final Settings SETTINGS = settings(STAFF, SOC);

  private SignOnState state = SignOnState.OFF.withSettings(SETTINGS, "hush");
  private Instant now = Instant.EPOCH;

  @Test
  void theHighestRoleWinsAndEndsWhenItsGroupsRoleChanges() {
    signIn("a", "ann", "staff", "soc");
    signIn("b", "bob", "staff");
    assertThat(state.accepting("a").orElseThrow().role()).isEqualTo(Role.ANALYST);

    state = state.withSettings(settings(STAFF, new Grant("soc", Role.HUNTER, null)), null);

    assertThat(state.sessions()).containsOnlyKeys("b");
    assertThat(state.registration().clientSecret()).isEqualTo("hush");
    assertThatThrownBy(() -> signIn("c", "ann", "soc")).hasMessageContaining("just changed");
  }

  @Test
  void aNewClientSecretEndsNoSessionAndIsNeverPrinted() {
    signIn("a", "ann", "soc");

    state = state.withSettings(SETTINGS, "hush-2");

    assertThat(state.sessions()).containsOnlyKeys("a");
    assertThat(state.toString()).doesNotContain("hush");
  }

  @Test
  void neitherANewNameNorNewSettingsLetInSomebodyWhoIsShutOut() {
    signIn("a", "ann", "soc");

    state = state.shuttingOut("user:ann");

    assertThat(state.accepting("a")).isEmpty();
    state = state.turnedOff().withSettings(SETTINGS, "hush");
    var renamed = new VerifiedPerson("user:anne", "ann", List.of("soc"));
    assertThatThrownBy(() -> state.signIn("b", renamed, SETTINGS, now))
        .hasMessageContaining("shut out");
    assertThat(state.lettingIn("user:ann").signIn("b", renamed, SETTINGS, now).sessions())
        .containsOnlyKeys("b");
  }

  @Test
  void onePersonsNewNamesPushOutOnlyTheirOwn() {
    state = state.remembering(new VerifiedPerson("user:bob", "bob", List.of()), now);
    for (int name = 0; name <= SignOnState.MAX_PAST_NAMES; name++) {
      state =
          state.remembering(
              new VerifiedPerson("user:" + name, "ann", List.of()), now.plusSeconds(1 + name));
    }

    assertThat(state.pastNames()).hasSize(1 + SignOnState.MAX_NAMES_OF_AN_ACCOUNT);
    assertThat(state.shuttingOut("user:bob").shutOut()).containsEntry("user:bob", List.of("bob"));
  }

  @Test
  void aPersonsSessionsDisplaceOnlyTheirOwnOldest() {
    signIn("b", "bob", "soc");
    for (int number = 0; number <= SignOnState.MAX_SESSIONS_OF_A_PERSON; number++) {
      signIn("a" + number, "ann", "soc");
    }

    assertThat(state.sessions()).containsKeys("b", "a1", "a8").doesNotContainKey("a0");
  }

  @Test
  void aFullTableRefusesUntilSessionsExpire() {
    for (int number = 0; number < SignOnState.MAX_SESSIONS; number++) {
      signIn("s" + number, "person" + number, "soc");
    }
    assertThatThrownBy(() -> signIn("a", "ann", "soc")).hasMessageContaining("1000 sessions");

    now = now.plusSeconds(SETTINGS.sessionSeconds());
    signIn("a", "ann", "soc");

    assertThat(state.sessions()).containsOnlyKeys("a");
  }

  private void signIn(String sha256, String account, String... groups) {
    var person = new VerifiedPerson("user:" + account, account, List.of(groups));
    state = state.signIn(sha256, person, SETTINGS, now);
    now = now.plusSeconds(1);
  }

  private static Settings settings(Grant... grants) {
    return new Settings("https://id.example", "ringstream", List.of(grants));
  }
}
