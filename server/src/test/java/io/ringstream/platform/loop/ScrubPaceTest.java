package io.ringstream.platform.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScrubPaceTest {
  @Test
  void eachPassIsSlowForHalfOfItsPeriodAndThenHurries() {
    var pace = new ScrubPace(Duration.ofSeconds(2), 10);

    for (long began : new long[] {5_000, 7_000}) {
      pace.beginPass(began);

      assertThat(LongStream.range(began, began + 1_000).filter(pace::takeStep).count())
          .isBetween(9L, 10L);
      assertThat(LongStream.range(began + 1_000, began + 2_000).allMatch(pace::takeStep)).isTrue();
    }
  }
}
