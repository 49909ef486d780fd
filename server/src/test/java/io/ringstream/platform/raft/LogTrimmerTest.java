package io.ringstream.platform.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.loop.ManualEventLoop;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogTrimmerTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private long firstIndex = 10;
  private long third = 15;
  private final LogTrimmer trimmer =
      new LogTrimmer(
          () -> firstIndex,
          through -> firstIndex = through + 1,
          () -> List.of(99L, third),
          millis -> task -> loop.after(millis, task));

  @Test
  void entriesStayForAFollowerThatStallsUntilItHasThem() {
    trimmer.trimThrough(20, 0);
    loop.runFor(ReplicatedLog.FOLLOWER_PATIENCE_MILLIS + 500);
    assertThat(firstIndex).isEqualTo(10);

    third = 20;
    loop.runFor(100);

    assertThat(firstIndex).isEqualTo(21);
  }

  @Test
  void aFollowerThatStaysAwayHoldsUpOnlyOneTrim() {
    trimmer.trimThrough(20, 0);
    loop.runFor(2_000);
    assertThat(firstIndex).isEqualTo(21);

    trimmer.trimThrough(30, 0);

    assertThat(firstIndex).isEqualTo(31);
  }
}
