package io.ringstream.watch;

import static io.ringstream.watch.GenerationSwitchBarrier.BACKLOG_WAIT_MILLIS;
import static io.ringstream.watch.GenerationSwitchBarrier.CATCH_UP_MILLIS;
import static io.ringstream.watch.GenerationSwitchBarrier.HOLD_MILLIS;
import static io.ringstream.watch.GenerationSwitchBarrier.LOST_FOREST_WAIT_MILLIS;
import static io.ringstream.watch.GenerationSwitchBarrier.NEW_GENERATION_WAIT_MILLIS;
import static io.ringstream.watch.GenerationSwitchBarrier.OLD_GENERATION_WAIT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.watch.GenerationSwitchBarrier.Forest;
import io.ringstream.watch.GenerationSwitchBarrier.Permit;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class GenerationSwitchBarrierTest {
  private static final long ROUND_MILLIS = 100;

  private final FakeControl control = new FakeControl();
  private final GenerationSwitchBarrier barrier =
      new GenerationSwitchBarrier(
          control.generation + 1, FakeControl.KEY, control.evaluator, control, control.loop);
  private Forest serving = Forest.CAUGHT_UP;
  private Forest building = Forest.CAUGHT_UP;
  private long heldMillis;
  private long longestHoldMillis;

  @Test
  void withoutWatchesAJobSwitchesAtOnce() {
    assertThat(trySwitch()).isPresent();
    assertThat(barrier.holdsWatermark()).isFalse();
  }

  @Test
  void aConnectionMadeAtTheLastWatermarkBeforeACutAlertsBeforeIt() {
    control.put("w", List.of("a"), List.of("b"));
    control.loop.runFor(1_000);
    control.join("a", "b");

    assertThat(trySwitch()).isEmpty();
    assertThat(barrier.holdsWatermark()).isTrue();
    Permit permit = runRounds(HOLD_MILLIS).orElseThrow();

    assertThat(control.alertedNames()).containsExactly("a");
    assertThat(permit.ended().names()).containsOnlyKeys("w");
    assertThat(permit.oldChecked() && permit.newChecked()).isTrue();
  }

  @Test
  void aNameThatACutEndsAlertsAgainThoughNoPassEverSawItUnmatched() {
    control.put("w", List.of("ended", "kept"), List.of("b"));
    control.joinInBoth("b", "kept");
    control.join("b", "ended");

    switchWith(runRounds(HOLD_MILLIS).orElseThrow());
    control.join("b", "ended");
    control.loop.runFor(1_000);

    assertThat(control.alertedNames()).containsExactly("ended", "kept", "ended");
  }

  @Test
  void aCheckIsVoidOnceTheWatermarkHasMovedOrAWatchHasChanged() {
    control.put("w", List.of("a"), List.of("b"));
    control.join("a", "b");
    assertThat(runRounds(HOLD_MILLIS).orElseThrow().ended().names()).isNotEmpty();

    control.joinInBoth("a", "b");
    control.loop.runFor(1_000);
    assertThat(trySwitch()).isEmpty();
    assertThat(runRounds(HOLD_MILLIS).orElseThrow().ended().names()).isEmpty();

    control.put("w", List.of("0", "a"), List.of("b"));
    control.loop.runFor(1_000);
    assertThat(trySwitch()).isEmpty();
    assertThat(runRounds(HOLD_MILLIS).orElseThrow().ended().names()).isEmpty();
  }

  @Test
  void aHoldThatRunsOutReleasesTheSendersAndDoesNotSwitch() {
    control.put("w", List.of("a"), List.of("b"));
    control.loop.runFor(1_000);
    control.lookupMillis = HOLD_MILLIS + 500;
    control.join("a", "b");

    assertThat(runRoundsUnderLoad(HOLD_MILLIS + 1_000)).isEmpty();
    assertThat(barrier.holdsWatermark()).isFalse();
    control.lookupMillis = 10;
    Permit permit = runRoundsUnderLoad(OLD_GENERATION_WAIT_MILLIS / 2).orElseThrow();

    assertThat(permit.oldChecked() && permit.newChecked()).isTrue();
    assertThat(control.alertedNames()).containsExactly("a");
  }

  @Test
  void aPassThatIsRunningWhenAHoldBeginsDoesNotUseItUp() {
    control.put("w", List.of("a"), List.of("b"));
    control.loop.runFor(1_000);
    control.lookupMillis = HOLD_MILLIS * 3 / 4;
    control.join("elsewhere");
    control.loop.runFor(ROUND_MILLIS);
    control.joinInBoth("traffic");

    assertThat(runRounds(HOLD_MILLIS).orElseThrow().oldChecked()).isTrue();
  }

  @Test
  void aBacklogDelaysTheJobAndSlowsTheSendersButHoldsNoWatermark() {
    control.put("w", List.of("a"), List.of("b"));
    control.loop.runFor(1_000);
    control.failing = true;
    control.join("a", "b");
    serving = Forest.BEHIND;
    assertThat(runRoundsUnderLoad(CATCH_UP_MILLIS / 2)).isEmpty();
    assertThat(barrier.awaitsCatchUp()).isTrue();
    assertThat(runRoundsUnderLoad(CATCH_UP_MILLIS * 3 / 4)).isEmpty();
    assertThat(barrier.awaitsCatchUp()).as("senders get a rest").isFalse();
    serving = Forest.CAUGHT_UP;
    building = Forest.BEHIND;
    assertThat(runRoundsUnderLoad(2 * NEW_GENERATION_WAIT_MILLIS)).isEmpty();
    assertThat(heldMillis).isZero();

    control.failing = false;
    building = Forest.CAUGHT_UP;
    Permit permit = runRoundsUnderLoad(2 * CATCH_UP_MILLIS).orElseThrow();

    assertThat(permit.oldChecked() && permit.newChecked()).isTrue();
    assertThat(barrier.awaitsCatchUp()).isFalse();
  }

  @Test
  void ringsThatLagButAnswerGetAnExactCheckIfTheyCatchUpWithinThreeAttempts() {
    control.put("w", List.of("a"), List.of("b"));
    control.join("a", "b");
    control.lookupMillis = 1_500;
    serving = Forest.BEHIND;
    assertThat(runRoundsUnderLoad(35_000)).isEmpty();
    assertThat(heldMillis).isZero();

    control.lookupMillis = 10;
    serving = Forest.CAUGHT_UP;
    Permit permit = runRoundsUnderLoad(HOLD_MILLIS).orElseThrow();

    assertThat(permit.oldChecked() && permit.newChecked()).isTrue();
    assertThat(control.alertedNames()).containsExactly("a");
  }

  @Test
  void aBacklogThatNeverEndsDoesNotStopAJob() {
    control.failing = true;
    control.put("w", List.of("a"), null);
    serving = Forest.BEHIND;

    assertThat(runRoundsUnderLoad(BACKLOG_WAIT_MILLIS + NEW_GENERATION_WAIT_MILLIS)).isPresent();
    assertThat(heldMillis).isZero();
  }

  @Test
  void onASlowNetworkAJobSettlesForRecentChecksWithinAMinute() {
    control.lookupMillis = 1_500;
    serving = Forest.BEHIND;
    control.put("w", List.of("ended", "kept"), List.of("b"));
    control.joinInBoth("b", "kept");
    assertThat(runRoundsUnderLoad(30_000)).isEmpty();
    control.join("b", "ended");

    switchWith(runRoundsUnderLoad(30_000).orElseThrow());
    control.join("b", "ended");
    control.loop.runFor(20_000);

    assertThat(heldMillis).isZero();
    assertThat(control.alertedNames()).containsExactly("kept", "ended", "ended");
  }

  @Test
  void forestsThatNeverAnswerDelayACutButStopNeitherItNorTheSenders() {
    control.put("w", List.of("a"), null);
    control.joinInBoth("a");
    control.loop.runFor(1_000);
    control.silent = true;
    control.nextIsSilent = true;
    control.join("elsewhere");

    assertThat(runRoundsUnderLoad(NEW_GENERATION_WAIT_MILLIS - 2_000)).isEmpty();
    Permit permit = runRoundsUnderLoad(3_000).orElseThrow();

    assertThat(permit.oldChecked() || permit.newChecked()).isFalse();
    assertThat(permit.ended().names()).as("a repeat is better than a loss").containsOnlyKeys("w");
    assertThat(longestHoldMillis).isLessThanOrEqualTo(HOLD_MILLIS);
    assertThat(heldMillis).isLessThan(NEW_GENERATION_WAIT_MILLIS / 4);
  }

  @Test
  void aForestThatIsNotRunningHoldsUpNoSender() {
    serving = Forest.RECOVERING;
    control.silent = true;
    control.put("w", List.of("a"), null);

    assertThat(runRoundsUnderLoad(OLD_GENERATION_WAIT_MILLIS - 1_000)).isEmpty();
    assertThat(runRoundsUnderLoad(2_000).orElseThrow().oldChecked()).isFalse();
    assertThat(heldMillis).isZero();
  }

  @Test
  void theTimeThatALostForestHasBeenSilentCountsTowardsTheWaitButAnIdleTimeDoesNot() {
    control.put("w", List.of("a"), null);
    control.loop.runFor(10 * NEW_GENERATION_WAIT_MILLIS);
    serving = Forest.LOST;
    control.silent = true;
    control.join("a");
    control.loop.runFor(LOST_FOREST_WAIT_MILLIS - 1);
    assertThat(trySwitch()).isEmpty();
    assertThat(barrier.holdsWatermark()).isFalse();

    control.loop.runFor(1);

    assertThat(trySwitch().orElseThrow().oldChecked()).isFalse();
  }

  @Test
  void theTimeInWhichAJobWasNotReadyDoesNotCountTowardsTheWait() {
    control.silent = true;
    control.put("w", List.of("a"), null);
    assertThat(trySwitch()).isEmpty();

    control.loop.runFor(10 * NEW_GENERATION_WAIT_MILLIS);

    assertThat(trySwitch()).isEmpty();
  }

  private Optional<Permit> trySwitch() {
    return barrier.trySwitch(control.state, control.watermark, serving, building);
  }

  private void switchWith(Permit permit) {
    control.state = control.state.apply(permit.ended());
    control.cutAll();
  }

  private Optional<Permit> runRounds(long millis) {
    return runRounds(millis, () -> {});
  }

  /** A link arrives in every round that the barrier does not hold. */
  private Optional<Permit> runRoundsUnderLoad(long millis) {
    return runRounds(millis, () -> control.joinInBoth("traffic"));
  }

  private Optional<Permit> runRounds(long millis, Runnable unlessHeld) {
    long holdMillis = 0;
    for (long left = millis; left > 0; left -= ROUND_MILLIS) {
      if (!barrier.holdsWatermark()) {
        unlessHeld.run();
      }
      Optional<Permit> permit = trySwitch();
      if (permit.isPresent()) {
        return permit;
      }
      holdMillis = barrier.holdsWatermark() ? holdMillis + ROUND_MILLIS : 0;
      heldMillis += barrier.holdsWatermark() ? ROUND_MILLIS : 0;
      longestHoldMillis = Math.max(longestHoldMillis, holdMillis);
      control.loop.runFor(ROUND_MILLIS);
    }
    return Optional.empty();
  }
}
