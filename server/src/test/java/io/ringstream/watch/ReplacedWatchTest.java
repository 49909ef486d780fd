package io.ringstream.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.codec.CborCodec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a watch with targets hands on when it is set again. */
class ReplacedWatchTest {
  private static final String PATTERN = "*.bad.example";
  private static final String ENTITY = "domain:x.bad.example";
  private static final PackedNameList TARGETS = PackedNameList.of(List.of("host:vault"));

  private WatchState state = WatchState.EMPTY;

  @Test
  void withoutItsTargetsItKeepsNoEntityThatItsPatternFound() {
    put(new WatchLists(PackedNameList.of(List.of(PATTERN, "host:10.0.0.7")), TARGETS));
    var gained = List.of(Map.entry(PATTERN, ENTITY), Map.entry("host:10.0.0.7", "host:db1"));
    state = state.apply(new WatchLogRecord.Followed("w", FollowedNames.of(gained)));

    put(new WatchLists(PackedNameList.of(List.of(PATTERN, "host:10.0.0.7")), null));

    assertThat(watch().lists().a().toList()).containsExactly(PATTERN, "host:10.0.0.7", "host:db1");
  }

  @Test
  void aNameThatGivesWayToAPatternDoesNotAlertAgain() {
    put(new WatchLists(PackedNameList.of(List.of(ENTITY)), TARGETS));
    state =
        state.apply(
            new WatchLogRecord.Matched(
                "w", watch().revision(), new int[] {0}, new int[] {0}, 1, 0, 0));

    put(new WatchLists(PackedNameList.of(List.of(PATTERN)), TARGETS).keepingAlertedOf(watch()));

    assertThat(watch().alertedNames().stream().mapToObj(watch().lists().a()::get))
        .containsExactly(ENTITY);
  }

  private void put(WatchLists lists) {
    state =
        state
            .apply(new WatchLogRecord.Upload(0, CborCodec.encode(lists)))
            .apply(new WatchLogRecord.Put("w", null, "ann", 0, "ann", true, true, true));
  }

  private StoredWatch watch() {
    return state.watches().get("w");
  }
}
