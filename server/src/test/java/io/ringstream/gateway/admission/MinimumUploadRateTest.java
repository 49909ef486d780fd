package io.ringstream.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class MinimumUploadRateTest {
  @Test
  void anEvenSenderHasTheWholeMinute() {
    assertThat(tickOfRefusal(tick -> tick * 300L)).isEqualTo(60);
    assertThat(tickOfRefusal(tick -> tick * 250_000L)).isEqualTo(60);
  }

  @Test
  void aTrickleIsRefusedAtOnce() {
    assertThat(tickOfRefusal(tick -> tick * 100L)).isEqualTo(5);
  }

  @Test
  void aRushBuysNoTimeForATrickle() {
    assertThat(tickOfRefusal(tick -> 15_000_000 + tick * 10_000L)).isEqualTo(10);
  }

  private static int tickOfRefusal(IntToLongFunction bytesByTick) {
    MinimumUploadRate pace = new MinimumUploadRate();
    int tick = 1;
    while (pace.keepsUp(bytesByTick.applyAsLong(tick))) {
      tick++;
    }
    return tick;
  }
}
