package io.ringstream.watch;

import static io.ringstream.watch.FreezeAttempts.FIRST_ATTEMPT_MILLIS;
import static io.ringstream.watch.FreezeAttempts.REST_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.watch.WatchLogRecord.EndedByJob;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GenerationSwitchBarrierTest {
  private static final long ROUND_MILLIS = 100;

  private final FakeControl control = new FakeControl();
  private final FreezeAttempts freezes = new FreezeAttempts(control.loop);
  private final GenerationSwitchBarrier barrier =
      new GenerationSwitchBarrier(
          control.generation + 1, FakeControl.KEY, control.evaluator, control, control.loop);
  private long lagMillis;
  private boolean frozen;
  private long frozenMillis;

  @Test
  void withoutWatchesAJobSwitchesAtOnce() {
    assertThat(trySwitch()).isPresent();
    assertThat(frozen).isFalse();
  }

  @Test
  void aConnectionMadeAtTheLastWatermarkBeforeACutAlertsBeforeIt() {
    control.put("w", List.of("a"), List.of("b"));
    control.loop.runFor(1_000);
    control.join("a", "b");

    assertThat(trySwitch()).isEmpty();
    assertThat(frozen).isTrue();
    EndedByJob ended = runRounds(FIRST_ATTEMPT_MILLIS).orElseThrow();

    assertThat(control.alertedNames()).containsExactly("a");
    assertThat(ended.names()).containsOnlyKeys("w");
  }

  @Test
  void aNameThatACutEndsAlertsAgainThoughNoPassEverSawItUnmatched() {
    control.put("w", List.of("ended", "kept"), List.of("b"));
    control.joinInBoth("b", "kept");
    control.join("b", "ended");

    switchWith(runRounds(FIRST_ATTEMPT_MILLIS).orElseThrow());
    control.join("b", "ended");
    control.loop.runFor(1_000);

    assertThat(control.alertedNames()).containsExactly("ended", "kept", "ended");
  }

  @Test
  void aCheckIsVoidOnceTheWatermarkHasMovedOrAWatchHasChanged() {
    control.put("w", List.of("a"), List.of("b"));
    control.join("a", "b");
    assertThat(runRounds(FIRST_ATTEMPT_MILLIS).orElseThrow().names()).isNotEmpty();

    control.joinInBoth("a", "b");
    control.loop.runFor(1_000);
    assertThat(trySwitch()).isEmpty();
    assertThat(runRounds(FIRST_ATTEMPT_MILLIS).orElseThrow().names()).isEmpty();

    control.put("w", List.of("0", "a"), List.of("b"));
    control.loop.runFor(100);
    assertThat(trySwitch()).isEmpty();
    assertThat(runRounds(FIRST_ATTEMPT_MILLIS).orElseThrow().names()).isEmpty();
  }

  @Test
  void anAttemptThatRunsOutThawsTheRingsAndDoesNotSwitch() {
    control.put("w", List.of("a"), List.of("b"));
    control.loop.runFor(1_000);
    control.lookupMillis = FIRST_ATTEMPT_MILLIS + 500;
    control.join("a", "b");

    assertThat(runRoundsUnderLoad(FIRST_ATTEMPT_MILLIS + REST_MILLIS - 500)).isEmpty();

    assertThat(frozenMillis).isEqualTo(FIRST_ATTEMPT_MILLIS);
  }

  @Test
  void aPassThatIsRunningWhenAnAttemptBeginsDoesNotUseItUp() {
    control.put("w", List.of("a"), List.of("b"));
    control.loop.runFor(1_000);
    control.lookupMillis = FIRST_ATTEMPT_MILLIS * 3 / 4;
    control.join("elsewhere");
    control.loop.runFor(ROUND_MILLIS);
    control.joinInBoth("traffic");

    assertThat(runRounds(FIRST_ATTEMPT_MILLIS)).isPresent();
  }

  @Test
  void ringsThatLagAreFrozenOnlyOnceThoughTheCheckIsSlow() {
    control.put("w", List.of("a"), List.of("b"));
    control.join("a", "b");
    control.loop.runFor(1_000);
    lagMillis = 2_000;
    control.lookupMillis = 7_000;

    assertThat(runRoundsUnderLoad(REST_MILLIS + 8_000)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(longs = {1_500, 5_000, 14_000})
  void onASlowNetworkAJobEndsAndEveryConnectionBeforeItAlerts(long millis) {
    control.lookupMillis = millis;
    lagMillis = millis;
    List<String> names = IntStream.range(0, 2_000).mapToObj(i -> "name-" + i).toList();
    control.put("w", names, List.of("b"));
    var joined = new ArrayList<String>();

    Optional<EndedByJob> ended =
        runRounds(
            180_000,
            () -> {
              joined.add(names.get(joined.size()));
              control.join("b", joined.getLast());
            });

    assertThat(ended).isPresent();
    assertThat(control.alertedNames()).containsExactlyInAnyOrderElementsOf(joined);
  }

  @Test
  void aJobWaitsForAsLongAsAForestGivesNoAnswers() {
    control.put("w", List.of("a"), List.of("a"));
    control.loop.runFor(1_000);
    control.failing = true;
    lagMillis = Long.MAX_VALUE;
    control.join("a");
    assertThat(runRoundsUnderLoad(1_200_000)).isEmpty();
    assertThat(frozenMillis).isZero();

    control.failing = false;
    lagMillis = 0;

    assertThat(runRoundsUnderLoad(REST_MILLIS)).isPresent();
    assertThat(control.alertedNames()).containsExactly("a");
  }

  /** One round, as the controller runs it. */
  private Optional<EndedByJob> trySwitch() {
    frozen &= freezes.isAttempting();
    Optional<EndedByJob> permit = barrier.permit(control.state, control.watermark);
    if (permit.isEmpty() && frozen) {
      barrier.check(control.state, control.watermark);
    } else if (permit.isEmpty()) {
      frozen = freezes.beginAttempt(millis -> lagMillis <= millis);
    }
    return permit;
  }

  private void switchWith(EndedByJob ended) {
    control.state = control.state.apply(ended);
    control.cutAll();
  }

  private Optional<EndedByJob> runRounds(long millis) {
    return runRounds(millis, () -> {});
  }

  private Optional<EndedByJob> runRoundsUnderLoad(long millis) {
    return runRounds(millis, () -> control.joinInBoth("traffic"));
  }

  private Optional<EndedByJob> runRounds(long millis, Runnable unlessFrozen) {
    for (long left = millis; left > 0; left -= ROUND_MILLIS) {
      if (!frozen) {
        unlessFrozen.run();
      }
      Optional<EndedByJob> permit = trySwitch();
      if (permit.isPresent()) {
        return permit;
      }
      frozenMillis += frozen ? ROUND_MILLIS : 0;
      control.loop.runFor(ROUND_MILLIS);
    }
    return Optional.empty();
  }
}
