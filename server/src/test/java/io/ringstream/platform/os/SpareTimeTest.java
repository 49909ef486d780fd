package io.ringstream.platform.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SpareTimeTest {
  @Test
  void lowPriorityAndWaitsForTheDiskAreSpareAndStolenTimeIsNot() {
    Stream<String> lines =
        Stream.of("cpu  9 9 9 9", "cpu10 9 9 9 9 9 9 9 9 0 0", "cpu1 1 2 4 8 16 32 64 128 256 512");

    assertThat(SpareTime.of(1, lines)).contains(new SpareTime(2 + 8 + 16, 255));
  }

  @Test
  void aCoreThatIsNotListedHasNoCount() {
    assertThat(SpareTime.of(1, Stream.of("cpu0 1 2 3 4 5 6 7 8"))).isEmpty();
  }
}
