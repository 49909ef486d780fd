package io.ringstream.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LostRoomTest {
  private static final long MARGIN = 50;

  private long own = 100;

  @Test
  void onlyWhatOthersHaveTakenWithinADayIsLost() {
    var room = new LostRoom(() -> own, Long.MAX_VALUE);
    assertThat(room.bytes(0, 900, MARGIN)).isZero();
    own = 400;
    assertThat(room.bytes(1_000, 600, MARGIN)).isZero();

    assertThat(room.bytes(2_000, 100, MARGIN)).isEqualTo(500);
    assertThat(room.bytes(Duration.ofHours(24).toMillis(), 100, MARGIN)).isEqualTo(500);
    assertThat(room.bytes(Duration.ofHours(25).toMillis(), 100, MARGIN)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A node that restarts takes the files of other programs for a smaller disk",
      withExceptions = KnownBug.class)
  void aRestartDoesNotForgetTheLostRoom() {
    assertThat(new LostRoom(() -> own, Long.MAX_VALUE).bytes(0, 900, MARGIN)).isZero();

    long lost = new LostRoom(() -> own, Long.MAX_VALUE).bytes(1_000, 100, MARGIN);

    KnownBug.showsIn(() -> assertThat(lost).isEqualTo(800));
  }

  @Test
  void roomBeyondTheLimitWasNeverTheNodes() {
    var room = new LostRoom(() -> own, 500);
    assertThat(room.bytes(0, 900, MARGIN)).isZero();

    assertThat(room.bytes(1_000, 400, MARGIN)).isZero();
    assertThat(room.bytes(2_000, 100, MARGIN)).isEqualTo(300);
  }
}
