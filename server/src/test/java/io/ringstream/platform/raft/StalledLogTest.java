package io.ringstream.platform.raft;

import static io.ringstream.platform.raft.StalledLog.STALLED_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StalledLogTest {
  private static final long STEP_MILLIS = 100;

  private final StalledLog log = new StalledLog();
  private long nowMillis;

  @Test
  void aLeaderThatAloneCannotSyncGivesWayToThoseThatHave() {
    Map<Integer, Long> followers = Map.of(1, 8L, 2, 8L, 3, 7L, 4, 9L);

    assertThat(lookFor(STALLED_MILLIS - STEP_MILLIS, 7, followers)).isEmpty();
    assertThat(lookFor(0, 7, followers)).containsExactly(1, 2, 4);
  }

  @Test
  void oneThatIsIdleOrSharesItsStallStays() {
    assertThat(lookFor(60_000, 7, Map.of(1, 7L, 2, 7L))).isEmpty();
  }

  @Test
  void oneThatTheOthersCannotDoWithoutStays() {
    assertThat(lookFor(60_000, 7, Map.of(1, 8L, 2, -1L))).isEmpty();
    assertThat(lookFor(60_000, 8, Map.of(1, 9L))).isEmpty();
  }

  @Test
  void oneThatIsAlwaysLastButMovesStays() {
    for (long synced = 0; synced < 10; synced++) {
      assertThat(lookFor(2_000, synced, Map.of(1, synced + 1, 2, synced + 1))).isEmpty();
    }
  }

  @Test
  void aPauseOfTheProcessIsNoStall() {
    lookFor(0, 7, Map.of(1, 8L, 2, 8L));
    nowMillis += 60_000;

    assertThat(lookFor(1_000, 7, Map.of(1, 8L, 2, 8L))).isEmpty();
  }

  private List<Integer> lookFor(long millis, long synced, Map<Integer, Long> followers) {
    List<Integer> successors = List.of();
    for (long passed = 0; passed <= millis; passed += STEP_MILLIS) {
      nowMillis += STEP_MILLIS;
      successors = log.look(synced, followers, nowMillis);
    }
    return successors;
  }
}
