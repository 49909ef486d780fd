package io.ringstream.platform.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BeatTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final long startMillis = loop.nowMillis();

  /** The time of day begins 30 ms after the end of every period. */
  private final Beat beat = new Beat(loop, () -> Instant.ofEpochMilli(1_030 + elapsedMillis()));

  private final List<String> released = new ArrayList<>();

  @Test
  void tasksLeaveTogetherWhenTheTimeOfDayIsAMultipleOfThePeriod() {
    hold(200);
    loop.runFor(169);
    hold(200);
    loop.runFor(2);
    hold(200);
    loop.runFor(1_000);

    assertThat(released).containsExactly("2 at 170", "2 at 170", "1 at 370");
  }

  @Test
  void aShorterPeriodTakesAlongAllThatWaits() {
    hold(200);
    hold(50);
    loop.runFor(100);
    hold(200);
    loop.runFor(1_000);

    assertThat(released).containsExactly("2 at 20", "2 at 20", "1 at 170");
  }

  private void hold(long periodMillis) {
    beat.hold(periodMillis, company -> released.add(company + " at " + elapsedMillis()));
  }

  private long elapsedMillis() {
    return loop.nowMillis() - startMillis;
  }
}
