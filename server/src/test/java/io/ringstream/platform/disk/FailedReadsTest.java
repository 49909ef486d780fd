package io.ringstream.platform.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailedReadsTest {
  private long failures;
  private final FailedReads reads = new FailedReads(() -> failures);

  @Test
  void oneBadSectorIsNotReported() {
    pass(5, 0);
    pass(1, 100);

    assertThat(pass(60, 0)).containsOnly(false);
  }

  @Test
  void readsThatKeepFailingAreReportedUntilTheyWorkAgain() {
    assertThat(pass(5, 1)).endsWith(true);
    assertThat(pass(15, 0)).endsWith(false);
  }

  private List<Boolean> pass(int seconds, int failuresInEach) {
    return IntStream.range(0, seconds)
        .mapToObj(
            _ -> {
              failures += failuresInEach;
              return reads.tick();
            })
        .toList();
  }
}
