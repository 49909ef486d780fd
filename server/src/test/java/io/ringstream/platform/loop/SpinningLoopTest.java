package io.ringstream.platform.loop;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SpinningLoopTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final ManualEventLoop watched = new ManualEventLoop();
  private final ManualEventLoop own = new ManualEventLoop();
  private long cpuNanos;

  @Test
  void onlyALoopThatBurnsTheCoreAndGetsNowhereStopsTheNode() {
    EventLoopWatchdog.watchForSpinning("feed", watched, own, () -> cpuNanos);
    own.runFor(HOUR_MILLIS);
    for (int minute = 0; minute < 60; minute++) {
      cpuNanos += Duration.ofMinutes(1).toNanos();
      watched.runFor(0);
      own.runFor(60_000);
    }

    cpuNanos += Duration.ofMinutes(11).toNanos();

    assertThatThrownBy(() -> own.runFor(60_000)).hasMessageContaining("the feed loop has spun");
  }
}
