package io.ringstream.admin.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.ringstream.api.Backup;
import io.ringstream.api.Json;
import io.ringstream.api.View;
import io.ringstream.api.Watch;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Restores the view "logons" of ann into a cluster in which kim has it. */
class SettingsRestoreTest {
  private static final View.Definition LOGONS = new View.Definition("true", null);

  private final List<String> notes = new ArrayList<>();
  private final List<Object> written = new ArrayList<>();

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

  private boolean restore(View.State state, List<String> watches) {
    var view =
        new View(
            "logons",
            state,
            "true",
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
            "No memory.",
            "kim");
    RestoreTarget cluster =
        Reflection.newProxy(
            RestoreTarget.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "views" -> List.of(view);
                  case "watch" -> Optional.empty();
                  case "createView", "setWatch" -> written.add(arguments[1]);
                  default -> List.of();
                });
    var point = new Backup(0, 0, List.of(), List.of(), Map.of(), List.of(), Map.of(), Map.of(), "");
    var watch =
        Json.MAPPER.convertValue(Map.of("a", List.of("x"), "view", "gone"), Watch.Definition.class);
    return new SettingsRestore(cluster, "monday", point, true, notes::add)
        .afterLinks(
            Map.of("logons", LOGONS.ownedBy("ann")),
            new WatchRestore(List.of(), watches, _ -> watch, false));
  }
}
