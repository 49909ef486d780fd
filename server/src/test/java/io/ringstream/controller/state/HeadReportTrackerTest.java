package io.ringstream.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.forest.ForestTotals;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.RingCheckpoint;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeadReportTrackerTest {
  private static final ForestGeneration SERVING = ForestGeneration.empty(1, 0, 1);
  private static final ForestGeneration BUILDING = ForestGeneration.empty(2, 1, 1);

  private long nowMillis;
  private final HeadReportTracker tracker = new HeadReportTracker(() -> nowMillis);

  @Test
  void aGenerationIsLevelFromTheOthersWatermarkOnThoughNeitherHasCaughtUp() {
    report(SERVING, 10);
    report(BUILDING, 9);
    assertThat(isLevel()).isFalse();

    report(BUILDING, 10);
    assertThat(isLevel()).isTrue();
    assertThat(tracker.hasCaughtUp(BUILDING, 50)).isFalse();

    report(BUILDING, 11);
    assertThat(isLevel()).isTrue();

    report(SERVING, 12);
    assertThat(isLevel()).isFalse();
  }

  @Test
  void noGenerationIsLevelWithOneThatHasCompletedNoWatermark() {
    report(BUILDING, 10);
    assertThat(isLevel()).isFalse();

    report(SERVING, RingCheckpoint.BETWEEN_WATERMARKS);
    assertThat(isLevel()).isFalse();
  }

  @Test
  void theLastReportOfASilentHeadDoesNotCount() {
    report(SERVING, 10);
    nowMillis += NodeLiveness.SILENCE_MILLIS;
    report(BUILDING, 10);
    assertThat(isLevel()).as("with the serving head silent").isFalse();

    nowMillis += NodeLiveness.SILENCE_MILLIS;
    report(SERVING, 10);
    assertThat(isLevel()).as("with the building head silent").isFalse();

    report(BUILDING, 10);
    assertThat(isLevel()).isTrue();
  }

  @Test
  void aHeadThatTookOverBetweenTwoWatermarksIsHeard() {
    tracker.heard(SERVING.ringEpochId(), fed(100), 10);
    nowMillis += NodeLiveness.SILENCE_MILLIS;

    tracker.heard(SERVING.ringEpochId(), fed(120), RingCheckpoint.BETWEEN_WATERMARKS);

    assertThat(tracker.progress(SERVING).map(RingCheckpoint::fed)).contains(120L);
    assertThat(tracker.stoodAt(SERVING)).isEqualTo(10);
  }

  @Test
  void aLateReportTakesNothingBack() {
    tracker.heard(SERVING.ringEpochId(), fed(120), 11);

    tracker.heard(SERVING.ringEpochId(), fed(100), 10);
    tracker.heard(SERVING.ringEpochId(), fed(120), 10);
    tracker.heard(SERVING.ringEpochId(), fed(110), 10);

    assertThat(tracker.progress(SERVING).map(RingCheckpoint::fed)).contains(120L);
    assertThat(tracker.stoodAt(SERVING)).isEqualTo(11);
  }

  private static RingCheckpoint fed(long links) {
    return new RingCheckpoint(
        RingCheckpoint.BETWEEN_WATERMARKS,
        new long[] {links},
        links,
        JobMatchCounts.NONE,
        ForestTotals.EMPTY,
        List.of());
  }

  private void report(ForestGeneration generation, long watermark) {
    tracker.heard(generation.ringEpochId(), RingCheckpoint.empty(1), watermark);
  }

  private boolean isLevel() {
    return tracker.isLevelWith(BUILDING, SERVING);
  }
}
