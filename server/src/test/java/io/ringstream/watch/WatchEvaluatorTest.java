package io.ringstream.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WatchEvaluatorTest {
  private final FakeControl control = new FakeControl();
  private final GenerationSwitchBarrier barrier =
      new GenerationSwitchBarrier(control.evaluator, control.loop::nowMillis);

  @Test
  void aLabelThatChangesBetweenTwoBatchesDoesNotPassForAnEndedConnection() {
    // The target is in the first batch, and this name sorts into the second.
    List<String> feed = Stream.concat(names(15_000).stream(), Stream.of("zed")).toList();
    control.put("w", feed, List.of("vault"));
    control.join("zed", "vault");
    control.loop.runFor(1_000);

    control.cutAll();
    control.join("zed", "vault");
    control.afterEachBatch = () -> control.join("newcomer-" + control.watermark, "vault");
    control.loop.runFor(2_000);
    control.afterEachBatch = () -> {};
    control.loop.runFor(2_000);

    assertThat(control.alertedNames()).containsExactly("zed");
  }

  @Test
  void anEndedConnectionIsNoticedThoughNoPassHasOneWatermark() {
    control.put(
        "w", Stream.concat(names(15_000).stream(), Stream.of("zed")).toList(), List.of("vault"));
    control.join("zed", "vault");
    control.loop.runFor(1_000);
    control.afterEachBatch = () -> control.join("elsewhere");

    control.cutAll();
    control.join("zed");
    control.join("vault");
    control.loop.runFor(1_000);
    control.join("zed", "vault");
    control.loop.runFor(1_000);

    assertThat(control.alertedNames()).containsExactly("zed", "zed");
  }

  @Test
  void aGroupIsAskedAboutOnceAndAMatchedNameOrAnIdleGraphNotAtAll() {
    control.put("w", names(100), List.of("vault"));
    control.join(names(100).toArray(String[]::new));
    control.loop.runFor(1_000);
    assertThat(control.labelsAsked).isEqualTo(101);

    control.join("vault", "name-7");
    control.loop.runFor(1_000);
    control.join("elsewhere");
    control.loop.runFor(1_000);

    assertThat(control.labelsAsked).isEqualTo(101 + 2);
    assertThat(control.alertedNames()).containsExactlyInAnyOrderElementsOf(names(100));
  }

  @Test
  void aReplacedListAlertsOnlyAboutItsNewNames() {
    control.join("a", "b", "c", "d");
    control.put("w", List.of("b", "d"), null);
    control.loop.runFor(1_000);

    control.put("w", List.of("a", "b", "c"), null);
    control.loop.runFor(1_000);

    assertThat(control.alertedNames()).containsExactly("b", "d", "a", "c");
  }

  @Test
  void aCutWaitsForAPassAtTheLastWatermarkBeforeItAndHoldsTheFirstAfterIt() {
    control.put("w", List.of("a"), List.of("b"));
    control.join("a");
    long scope = control.watermark;
    control.loop.runFor(20);
    assertThat(barrier.maySwitch(control.state, scope, control.watermark)).isFalse();
    control.join("a", "b");

    assertThat(barrier.maySwitch(control.state, scope, control.watermark)).isFalse();
    assertThat(barrier.holdsWatermark()).isTrue();
    control.loop.runFor(2 * FakeControl.LOOKUP_MILLIS);
    assertThat(control.alertedNames()).containsExactly("a");
    assertThat(barrier.maySwitch(control.state, scope, control.watermark)).isTrue();
    control.cutAll();
    assertThat(barrier.holdsWatermark()).isTrue();
    control.loop.runFor(2 * FakeControl.LOOKUP_MILLIS);

    assertThat(barrier.holdsWatermark()).isFalse();
    assertThat(control.state.hasAlertedNames()).isFalse();
  }

  @Test
  void aNewLeaderHoldsTheFirstWatermarkAfterACutUntilItHasBeenChecked() {
    control.put("w", List.of("a"), List.of("b"));
    control.join("a", "b");
    control.loop.runFor(1_000);
    control.cutAll();

    barrier.resume(control.state, control.watermark - 1, control.watermark);
    assertThat(barrier.holdsWatermark()).as("links have followed the cut").isFalse();
    barrier.resume(control.state, control.watermark, control.watermark);
    assertThat(barrier.holdsWatermark()).isTrue();
    control.loop.runFor(2 * FakeControl.LOOKUP_MILLIS);
    assertThat(barrier.holdsWatermark()).isFalse();
    control.join("a", "b");
    control.loop.runFor(1_000);

    assertThat(control.alertedNames()).containsExactly("a", "a");
  }

  @Test
  void aCutThatIsDelayedAfterItsCheckWaitsForOneMore() {
    control.put("w", List.of("a"), List.of("b"));
    control.loop.runFor(1_000);
    assertThat(barrier.maySwitch(control.state, 0, control.watermark)).isFalse();
    assertThat(barrier.maySwitch(control.state, 0, control.watermark)).isFalse();
    control.loop.runFor(30_000);
    control.join("a", "b");

    assertThat(barrier.maySwitch(control.state, 0, control.watermark)).isFalse();
    assertThat(barrier.holdsWatermark()).isTrue();
    control.loop.runFor(2 * FakeControl.LOOKUP_MILLIS);
    assertThat(control.alertedNames()).containsExactly("a");

    control.loop.runFor(30_000);
    assertThat(barrier.maySwitch(control.state, 0, control.watermark)).isTrue();
  }

  @Test
  void aForestThatDoesNotAnswerDelaysACutButNeverStopsItOrTheSenders() {
    control.silent = true;
    control.put("w", List.of("a"), null);
    assertThat(barrier.maySwitch(control.state, 0, 0)).isFalse();

    control.loop.runFor(GenerationSwitchBarrier.MAX_WAIT_MILLIS - 1);
    assertThat(barrier.maySwitch(control.state, 0, 0)).isFalse();
    assertThat(barrier.holdsWatermark()).isFalse();
    control.loop.runFor(1);

    assertThat(barrier.maySwitch(control.state, 0, 0)).isTrue();
    assertThat(control.evaluator.stalledMillis())
        .isEqualTo(GenerationSwitchBarrier.MAX_WAIT_MILLIS);
  }

  @Test
  void theTimeThatAForestHasBeenSilentCountsTowardsTheWait() {
    control.silent = true;
    control.put("w", List.of("a"), null);
    control.loop.runFor(GenerationSwitchBarrier.MAX_WAIT_MILLIS - 1);
    assertThat(barrier.maySwitch(control.state, 0, 0)).isFalse();
    assertThat(barrier.maySwitch(control.state, 0, 0)).isFalse();

    control.loop.runFor(1);

    assertThat(barrier.maySwitch(control.state, 0, 0)).isTrue();
  }

  @Test
  void anIdleTimeDoesNotCountTowardsTheWait() {
    control.put("w", List.of("a"), null);
    control.loop.runFor(10 * GenerationSwitchBarrier.MAX_WAIT_MILLIS);
    control.silent = true;
    control.join("a");
    control.loop.runFor(GenerationSwitchBarrier.MAX_WAIT_MILLIS - 1);
    assertThat(barrier.maySwitch(control.state, control.watermark, control.watermark)).isFalse();
    assertThat(barrier.maySwitch(control.state, control.watermark, control.watermark)).isFalse();

    control.loop.runFor(1);

    assertThat(barrier.maySwitch(control.state, control.watermark, control.watermark)).isTrue();
  }

  private static List<String> names(int count) {
    return IntStream.range(0, count).mapToObj(i -> "name-" + i).toList();
  }
}
