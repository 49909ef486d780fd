package io.ringstream.metadata;

import static io.ringstream.api.Realm.State.CLAIMED;
import static io.ringstream.api.Realm.State.RESERVED;
import static io.ringstream.api.Realm.State.SET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ringstream.KnownBug;
import io.ringstream.api.Realm;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RealmTableTest {
  private static final String ONE = "corp.one.example";
  private static final String TWO = "corp.two.example";
  private static final RealmTable EMPTY = new RealmTable(Map.of());

  private final RealmTable reserved = EMPTY.reserve(1, List.of(ONE));

  @Test
  void aReservedNameGoesToNoOtherRealm() {
    RealmTable both = reserved.reserve(2, List.of(TWO)).claim(2);

    assertThat(entry(both, ONE)).isEqualTo(new Realm("corp", RESERVED));
    assertThat(entry(both, TWO)).isEqualTo(new Realm(TWO, CLAIMED));
  }

  @Test
  void aRealmThatWasSavedWholeStaysWholeWhenTheShortNameBecomesFree() {
    RealmTable freed = reserved.reserve(2, List.of(TWO)).claim(2).release(1);

    assertThat(entry(freed.reserve(3, List.of(TWO)), TWO).name()).isEqualTo(TWO);
  }

  @Test
  void aNameIsFreedOnlyWhenEveryBatchThatHasItIsRefused() {
    RealmTable shared = reserved.reserve(2, List.of(ONE)).reserve(2, List.of(ONE));

    assertThat(shared.release(2).release(2)).isEqualTo(reserved);
    assertThat(shared.release(2).release(1)).isEqualTo(EMPTY);
    assertThat(entry(shared.claim(2).release(1), ONE)).isEqualTo(new Realm("corp", CLAIMED));
  }

  @Test
  void reservationsThatNobodyEndsDoNotPileUp() {
    RealmTable table = reserved;
    for (int id = 2; id < 100; id++) {
      table = table.reserve(id, List.of(ONE));
    }

    assertThat(table.realms()).containsEntry(ONE, StoredRealm.settled("corp", CLAIMED));
  }

  @Test
  void anAdminMovesANameOnlyAfterItsHolderHasAnother() {
    assertThatThrownBy(() -> reserved.set(TWO, "corp")).hasMessageContaining(ONE);

    RealmTable moved = reserved.set(ONE, ONE).set(TWO, "corp").claim(1).release(1);

    assertThat(entry(moved, ONE)).isEqualTo(new Realm(ONE, SET));
    assertThat(entry(moved, TWO)).isEqualTo(new Realm("corp", SET));
  }

  @Test
  void logonsLeaveRoomForAnAdminWhoHasALimitToo() {
    List<String> many =
        IntStream.range(0, Realm.MAX_COUNT).mapToObj(i -> "r" + i + ".example").toList();
    RealmTable table = EMPTY.reserve(1, many);
    assertThat(table.realms()).hasSize(Realm.MAX_COUNT_FOR_LOGONS);

    for (String realm : many) {
      table = table.set(realm, realm);
    }
    RealmTable full = table;

    assertThatThrownBy(() -> full.set(ONE, "corp")).hasMessageContaining("remove one");
    assertThat(full.remove("r0.example").set(ONE, "corp").realms()).containsKey(ONE);
  }

  @Test
  @ExpectedToFail(
      value = "The reservation of a gateway that died keeps its short name",
      withExceptions = KnownBug.class)
  void aReservationThatNobodyEndsKeepsNoNameFromASavedLogon() {
    RealmTable after =
        new RealmTable(Map.of())
            .reserve(1, List.of("corp.one.example"))
            .reserve(2, List.of("corp.two.example"))
            .claim(2);

    KnownBug.showsIn(
        () -> assertThat(after.realms().get("corp.two.example").realm().name()).isEqualTo("corp"));
  }

  private static Realm entry(RealmTable table, String realm) {
    return table.realms().get(realm).realm();
  }
}
