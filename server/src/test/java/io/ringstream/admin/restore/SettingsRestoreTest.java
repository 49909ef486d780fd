package io.ringstream.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.reflect.Reflection;
import io.ringstream.KnownBug;
import io.ringstream.admin.backup.SettingsBackup;
import io.ringstream.api.Backup;
import io.ringstream.api.Code;
import io.ringstream.api.Holds;
import io.ringstream.api.Json;
import io.ringstream.api.Refusal;
import io.ringstream.api.View;
import io.ringstream.api.Watch;
import io.ringstream.platform.codec.CborCodec;
import io.ringstream.predicate.compile.PredicateCompiler;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores the view "logons" of ann into a cluster in which kim has it. */
class SettingsRestoreTest {
  private static final View.Definition LOGONS = new View.Definition("true", null);

  private final List<String> notes = new ArrayList<>();
  private final List<Object> written = new ArrayList<>();
  private String where = LOGONS.where();
  private int readsWhileBuilding;

  @Test
  void aViewThatHadFailedIsRestoredAfterThoseThatWereReady() {
    var point =
        new Backup(0, 0, List.of(), List.of(), Map.of(), List.of(), Map.of(), Map.of(), "", null);
    var views = SettingsBackup.definitionsOf(List.of(failedCase(), view(View.State.READY)));
    byte[] head =
        CborCodec.encode(
            new SettingsBackup.Head(point, List.of(), Map.of(), views, List.of(), List.of(), 0));

    assertThat(new SettingsBackup(1, _ -> head).head().views().keySet())
        .containsExactly("logons", "case");
  }

  @Test
  @ExpectedToFail(
      value = "A backup does not say which views had failed, so all are built together",
      withExceptions = KnownBug.class)
  void aViewThatHadFailedIsNotBuiltBesideOneThatWasReady() {
    var views = SettingsBackup.definitionsOf(List.of(failedCase(), view(View.State.READY)));
    RestoreTarget plain = cluster(View.State.READY);
    var besideABuild = new ArrayList<Object>();
    RestoreTarget slow =
        Reflection.newProxy(
            RestoreTarget.class,
            (_, method, arguments) -> {
              if (method.getName().equals("createView")) {
                if (readsWhileBuilding > 0) {
                  besideABuild.add(arguments[0]);
                }
                readsWhileBuilding = 1;
              }
              return method.invoke(plain, arguments);
            });
    var point =
        new Backup(0, 0, List.of(), List.of(), Map.of(), List.of(), Map.of(), Map.of(), "", null);

    new SettingsRestore(slow, "monday", point, true, notes::add)
        .afterLinks(views, new WatchRestore(List.of(), List.of(), _ -> null, false));

    assertThat(written).hasSize(2);
    KnownBug.showsIn(() -> assertThat(besideABuild).isEmpty());
  }

  @Test
  void aViewThatIsThereKeepsItsOwner() {
    assertThat(restore(View.State.READY, List.of())).isTrue();
    assertThat(written).containsExactly(LOGONS);
  }

  @Test
  void aViewThatHasFailedIsNamed() {
    assertThat(restore(View.State.FAILED, List.of())).isFalse();
    assertThat(notes).containsExactly("The view logons has failed. No memory.");
  }

  @Test
  void aWatchWithoutItsViewIsLeftOut() {
    assertThat(restore(View.State.READY, List.of("crown"))).isFalse();
    assertThat(notes)
        .containsExactly("The watch crown is left out, because there is no view gone.");
  }

  @Test
  void aViewThatIsNeverRefreshedIsBackedUpWithItsNow() {
    where = "src != 'now' && time > now - duration('1h') && time < now";

    assertThat(SettingsBackup.definitionsOf(List.of(view(View.State.READY))).values())
        .extracting(View.Definition::where)
        .containsExactly(
            "src != 'now' && time > %s - duration('1h') && time < %<s"
                .formatted("timestamp('1970-01-01T00:00:00Z')"));
  }

  @Test
  void aViewWhoseNowTheBackupLacksIsNamed() {
    where = "time < now";

    assertThat(restore(View.State.READY, List.of())).isFalse();
    assertThat(notes).singleElement().asString().startsWith("The view logons has a new now");
  }

  @Test
  void aHoldThatMeantMoreToTheVersionThatBackedItUpKeepsEveryLink() {
    assertThat(restoreHolds(Map.of("h", "src < '～'", "plain", "src < 'b'"), null)).isFalse();
    assertThat(written).containsExactly("true", "src < 'b'");
  }

  @Test
  void aHoldWithOnlyTodaysMeaningComesBackAsItWas() {
    assertThat(restoreHolds(Map.of("h", "src < '～'"), Backup.Safeguards.NONE)).isTrue();
    assertThat(written).containsExactly("src < '～'");
  }

  @Test
  void aRetentionHoldThatTestsOnlyTimeAlsoKeepsLinksByTheirArrival() {
    String meant = "now - duration('1h') <= time";
    var holds = Map.of("h", "sensor == 's' && time >= now - duration('1h')", "meant", meant);

    assertThat(restoreHolds(holds, Backup.Safeguards.NONE)).isTrue();

    assertThat(written)
        .containsExactly(
            "(sensor == 's' && time >= now - duration('1h')) || (sensor == 's' && received >= now - duration('1h'))",
            meant);
    assertThat(notes).singleElement().asString().startsWith("The hold h tested only time");
  }

  @Test
  void aHoldThatEndsInACommentIsWidenedToo() {
    restoreHolds(
        Map.of("h", "time >= now - duration('1h') // not received > x"), Backup.Safeguards.NONE);

    assertThat(PredicateCompiler.compile((String) written.getFirst(), Instant.EPOCH))
        .isEqualTo(
            PredicateCompiler.compile(
                "time >= now - duration('1h') || received >= now - duration('1h')", Instant.EPOCH));
  }

  @Test
  void aWatchThatIsRefusedIsNamedAndKeepsNoOtherOut() {
    RestoreTarget plain = cluster(View.State.READY);
    RestoreTarget refusing =
        Reflection.newProxy(
            RestoreTarget.class,
            (_, method, arguments) -> {
              if (method.getName().equals("setWatch") && arguments[0].equals("big")) {
                throw new Refusal(Code.CONFLICT, "No room.");
              }
              return method.invoke(plain, arguments);
            });
    var watches =
        new WatchRestore(
            List.of(), List.of("big", "vip"), id -> Watch.Definition.of(List.of(id), null), true);

    assertThat(watches.run(refusing, new RestoreHistory(List.of(), 0), notes::add)).isFalse();
    assertThat(notes).containsExactly("The watch big is left out. No room.");
    assertThat(written).containsExactly(Watch.Definition.of(List.of("vip"), null));
  }

  @Test
  void aViewThatFailsWhileItIsBuiltIsNamed() {
    readsWhileBuilding = 3;

    assertThat(restore(View.State.FAILED, List.of())).isFalse();
    assertThat(notes).containsExactly("The view logons has failed. No memory.");
  }

  private boolean restoreHolds(Map<String, String> holds, Backup.Safeguards safeguards) {
    var point =
        new Backup(
            0, 0, List.of(), List.of(), holds, List.of(), Map.of(), Map.of(), "", safeguards);
    return new HoldRestore(
            cluster(View.State.READY), new RestoreHistory(List.of(), 0), false, notes::add, _ -> {})
        .run("monday", point);
  }

  private View failedCase() {
    return Json.MAPPER.convertValue(
        Json.MAPPER.<ObjectNode>valueToTree(view(View.State.FAILED)).put("id", "case"), View.class);
  }

  private View view(View.State state) {
    return new View(
        "logons",
        state,
        where,
        null,
        null,
        "ann",
        Instant.EPOCH,
        0,
        0,
        0,
        0,
        1,
        null,
        state == View.State.FAILED ? "No memory." : null,
        "kim");
  }

  private RestoreTarget cluster(View.State state) {
    return Reflection.newProxy(
        RestoreTarget.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "views" -> List.of(view(readsWhileBuilding-- > 0 ? View.State.BUILDING : state));
              case "watch" -> Optional.empty();
              case "holds" -> new Holds(Map.of(), List.of());
              case "setHold", "createView", "setWatch" -> written.add(arguments[1]);
              default -> List.of();
            });
  }

  private boolean restore(View.State state, List<String> watches) {
    var point =
        new Backup(0, 0, List.of(), List.of(), Map.of(), List.of(), Map.of(), Map.of(), "", null);
    var watch =
        Json.MAPPER.convertValue(Map.of("a", List.of("x"), "view", "gone"), Watch.Definition.class);
    return new SettingsRestore(cluster(state), "monday", point, true, notes::add)
        .afterLinks(
            Map.of("logons", LOGONS.ownedBy("ann")),
            new WatchRestore(List.of(), watches, _ -> watch, false));
  }
}
