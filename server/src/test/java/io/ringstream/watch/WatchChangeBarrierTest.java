package io.ringstream.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Refusal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WatchChangeBarrierTest {
  private final FakeControl control = new FakeControl();

  @Test
  void aMatchAlertsBeforeItsNameItsTargetOrItsWatchIsTakenAway() {
    set(List.of("name", "target", "watch"), List.of("one", "two"));

    control.join("name", "one");
    set(List.of("target", "watch"), List.of("one", "two"));
    control.join("target", "two");
    set(List.of("target", "watch"), List.of("one"));
    control.join("watch", "one");
    set(null, null);

    assertThat(control.alertedNames()).containsExactly("name", "target", "watch");
  }

  @Test
  void onlyANameWhoseMatchANewTargetEndsAlertsAgain() {
    control.join("ended", "old");
    control.join("kept", "older", "new");
    set(List.of("ended", "kept"), List.of("old", "older"));

    set(List.of("ended", "kept"), List.of("new"));
    control.join("ended", "new");
    control.loop.runFor(1_000);

    assertThat(control.alertedNames()).containsExactly("ended", "kept", "ended");
  }

  @Test
  void aNameThatWasSeenAlertsAgainWhenItReachesTheFirstTarget() {
    control.join("name");
    set(List.of("name"), List.of("name"));

    set(List.of("name"), List.of("vault"));
    control.join("name", "vault");
    control.loop.runFor(1_000);

    assertThat(control.alertedNames()).containsExactly("name", "name");
  }

  @Test
  void aNameThatWasSeenAlertsAgainIfItIsAlreadyConnectedToItsFirstTarget() {
    control.join("name", "vault");
    control.put("w", List.of("name"), null);
    control.commit(
        List.of(new WatchLogRecord.Sighted("w", 1, List.of(new Sighting(0, null, 0, 0)), 1, 0)));
    var lists =
        new WatchLists(PackedNameList.of(List.of("name")), PackedNameList.of(List.of("vault")));
    var linksAreRead =
        new WatchProgress() {
          @Override
          public boolean hasChecked(StoredWatch watch, long watermark) {
            return true;
          }

          @Override
          public void expedite(long watermark) {}
        };
    var forest = new FakeControl();
    forest.join("name", "vault");
    var barrier = new WatchChangeBarrier("w", lists, control, linksAreRead, forest, forest.loop);
    var _ = barrier.check();
    forest.loop.runFor(1_000);

    List<WatchLogRecord> ended = barrier.permit(control.state, control.generation).orElseThrow();
    control.put("w", List.of("name"), List.of("vault"));
    control.commit(ended);
    control.loop.runFor(1_000);

    assertThat(control.alertedNames()).containsExactly("name", "name");
  }

  @Test
  void aLongListIsCheckedThoughNoPassHasOneWatermark() {
    List<String> others = IntStream.range(0, 15_000).mapToObj(i -> "name-" + i).toList();
    control.addAlone(others);
    control.join("vault");
    set(Stream.concat(others.stream(), Stream.of("zed")).toList(), List.of("vault"));
    control.loop.runFor(1_000);
    control.join("zed", "vault");
    // The group has another label in each of the next batches, so the match is hidden at first.
    long until = control.watermark + 4;
    control.afterEachBatch =
        () -> control.join("new-" + control.watermark, control.watermark < until ? "vault" : "x");

    set(others, List.of("vault"));

    assertThat(control.alertedNames()).containsExactly("zed");
  }

  @Test
  void withoutAnswersAWatchCanGrowButNotShrink() {
    set(List.of("a", "b"), List.of("a"));
    control.silent = true;
    control.join("a");

    set(List.of("a", "b", "c"), List.of("a"));
    CompletableFuture<?> shrinking = barrier(List.of("b"), List.of("a")).check();
    control.loop.runFor(WatchChangeBarrier.TIMEOUT_MILLIS + 100);

    assertThat(shrinking.exceptionNow()).isInstanceOf(Refusal.class);
  }

  /** Makes the change at the first moment at which the barrier permits it. */
  private void set(List<String> a, List<String> b) {
    WatchChangeBarrier barrier = barrier(a, b);
    CompletableFuture<?> checked = barrier.check();
    while (!checked.isDone()) {
      control.loop.runFor(1);
    }
    List<WatchLogRecord> ended = barrier.permit(control.state, control.generation).orElseThrow();
    if (a == null) {
      control.commit(List.of(new WatchLogRecord.Delete("w")));
    } else {
      control.put("w", a, b);
    }
    control.commit(ended);
  }

  private WatchChangeBarrier barrier(List<String> a, List<String> b) {
    WatchLists lists =
        a == null
            ? null
            : new WatchLists(PackedNameList.of(a), b == null ? null : PackedNameList.of(b));
    return new WatchChangeBarrier("w", lists, control, control.evaluator, control, control.loop);
  }
}
