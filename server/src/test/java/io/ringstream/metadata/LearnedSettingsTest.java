package io.ringstream.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.api.Backup;
import io.ringstream.api.Realm;
import io.ringstream.api.Token;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.service.Spelling;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LearnedSettingsTest {
  private static final ClusterMetadata FRESH = TestMetadata.founding(1);

  @Test
  void aRestoredClusterHasLearnedTheSame() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      ClusterMetadata old = FRESH.withKnownTags(List.of("case-" + seed, "legal"));
      var table = new RealmTable(Map.of());
      for (int step = 0; step < 8; step++) {
        String realm = "corp%d.d%d.example".formatted(random.nextInt(3), random.nextInt(3));
        table =
            random.nextInt(4) == 0
                ? table.set(realm, realm)
                : table.reserve(step, List.of(realm)).claim(step);
        var site = new Spelling("fw", Spelling.Kind.SITE, "site" + random.nextInt(5));
        old = Spellings.in(old).with(List.of(site), 0).storedIn(old);
      }
      old = old.withRealms(table.realms());
      var setByAdmins = new TreeMap<>(table.realms());
      setByAdmins.values().removeIf(it -> it.realm().state() != Realm.State.SET);

      ClusterMetadata restored = restore(old, FRESH.withRealms(setByAdmins));

      assertThat(restored.naming()).as("seed %d", seed).isEqualTo(old.naming());
      assertThat(restored.retention()).isEqualTo(old.retention());
    }
  }

  @Test
  void aTokensSiteIsRememberedWithoutTheToken() {
    var token = new Token("fw", Token.Role.SENSOR, "hash", null, "ann", Instant.EPOCH);
    ClusterMetadata old = FRESH.withAccessTokens(AccessTokens.EMPTY.with(token.withSite("oslo")));

    assertThat(Spellings.in(restore(old, FRESH)).uses())
        .extracting(Spellings.Use::spelling)
        .containsExactly(new Spelling("fw", Spelling.Kind.SITE, "oslo"));
  }

  @Test
  void aNameThatTheClusterHasGivenToAnotherRealmIsRefused() {
    assertThatThrownBy(() -> restore(claiming("corp.one.example"), claiming("corp.two.example")))
        .hasMessageContaining("The realm corp.two.example has the name corp");
  }

  @Test
  void inAnEarlierBackupEachNameThatALogonCouldHaveGivenCountsAsClaimed() {
    var realms = Map.of("corp.one", "corp", "corp.two", "corp.two", "ad.yard", "yard");
    var point =
        new Backup(0, 0, List.of(), List.of(), Map.of(), List.of(), realms, Map.of(), "", null);

    assertThat(LearnedSettings.claimedRealmsOf(point)).containsOnlyKeys("corp.one", "corp.two");
  }

  private static ClusterMetadata claiming(String realm) {
    return FRESH.withRealms(Map.of(realm, StoredRealm.settled("corp", Realm.State.CLAIMED)));
  }

  private static ClusterMetadata restore(ClusterMetadata old, ClusterMetadata fresh) {
    byte[] stored = CborCodec.encode(LearnedSettings.of(old));
    return LearnedSettings.addTo(fresh, CborCodec.decode(stored, Backup.Learned.class), 10);
  }
}
