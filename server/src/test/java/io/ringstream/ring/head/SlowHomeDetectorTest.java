package io.ringstream.ring.head;

import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.platform.rpc.RpcException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowHomeDetectorTest {
  private final SlowHomeDetector detector = new SlowHomeDetector();

  @Test
  void aHomeThatIsLateInEveryRoundIsReportedUntilItKeepsUp() {
    IntStream.range(0, 6).forEach(_ -> round(2, 500));
    assertThat(detector.slowHome()).isEqualTo(2);

    round(2, 30);
    assertThat(detector.slowHome()).isEqualTo(RpcException.NOBODY);
  }

  @Test
  void singlePausesOfChangingHomesBlameNobody() {
    for (int round = 0; round < 10; round++) {
      round(round % 3, 4_000);
      assertThat(detector.slowHome()).isEqualTo(RpcException.NOBODY);
    }
  }

  private void round(int lastHome, long lateMillis) {
    detector.windowEnded(lastHome, lateMillis);
    detector.windowEnded(7, 5);
    detector.roundEnded();
  }
}
