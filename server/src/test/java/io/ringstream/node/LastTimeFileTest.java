package io.ringstream.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.controller.client.ClusterClock;
import io.ringstream.controller.protocol.ControllerMessages.ClockReading;
import io.ringstream.controller.protocol.ControllerMessages.ClusterTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has run at one time, and starts again at another by its clock. */
class LastTimeFileTest {
  private static final Instant FIRST_RUN = Instant.parse("2026-05-05T00:00:00Z");

  @TempDir private Path data;
  private Instant now;
  private ClusterClock clock;
  private LastTimeFile file;

  @BeforeEach
  void runOnce() {
    start(0);
    clock.adopt(new ClusterTime(now.toEpochMilli(), true));
    file.update();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 40})
  void aJumpOutlastsRestartsUntilTheNewTimeIsAgreed(int days) {
    start(days);
    start(days);
    assertThat(hasJumped()).isTrue();

    clock.adopt(new ClusterTime(now.toEpochMilli(), true));
    file.update();
    assertThat(hasJumped()).isFalse();

    start(days);
    assertThat(hasJumped()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"5, true", "1, false"})
  void soDoesASmallerOneThatWasNoticedUnlessTheClockIsPutBack(int daysAtRestart, boolean stands) {
    now = FIRST_RUN.plus(Duration.ofDays(5));
    file.update();

    start(daysAtRestart);

    assertThat(hasJumped()).isEqualTo(stands);
  }

  @Test
  void aStopOfSomeDaysIsNoJumpAndNeitherIsADamagedFile() throws IOException {
    start(5);
    assertThat(hasJumped()).isFalse();

    Files.write(data.resolve(LastTimeFile.NAME), new byte[] {0, -1});
    start(40);
    assertThat(hasJumped()).isFalse();
  }

  @Test
  void onlyATimeThatWasAgreedCountsAsALastRun() throws IOException {
    start(1);
    assertThat(clock.reading().fitsLastRun()).isTrue();

    Files.delete(data.resolve(LastTimeFile.NAME));
    start(40);
    start(40);

    assertThat(clock.reading().fitsLastRun()).isFalse();
  }

  private void start(int daysLater) {
    now = FIRST_RUN.plus(Duration.ofDays(daysLater));
    clock = new ClusterClock(() -> now, () -> 0);
    file = new LastTimeFile(data, clock);
    file.update();
  }

  private boolean hasJumped() {
    ClockReading reading = clock.reading();
    return !ClusterClock.areClose(reading.millis(), reading.expectedMillis());
  }
}
