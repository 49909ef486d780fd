package io.ringstream.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdaptiveIngestWindowTest {
  private static final long BODY_BYTES = 100_000;

  private final AdaptiveIngestWindow ingestWindow = new AdaptiveIngestWindow();

  @Test
  void nothingIsHeldBackUntilAShardTurnsABatchAway() {
    assertThat(fill(1_000)).isEqualTo(1_000);
  }

  @Test
  void shardsThatTakeTenBodiesARoundAreOfferedLittleMore() {
    int offered = 0;
    for (int round = 0; round < 50; round++) {
      offered = round(10);
    }
    assertThat(offered).isBetween(10, 14);
  }

  @Test
  void theWindowOpensAgainOnceTheyTakeEverything() {
    round(0);
    assertThat(round(0)).isLessThan(10);
    for (int round = 0; round < 30; round++) {
      round(Integer.MAX_VALUE);
    }
    assertThat(fill(1_000)).isEqualTo(1_000);
  }

  private int round(int taken) {
    int sent = fill(1_000);
    for (int body = 0; body < sent; body++) {
      ingestWindow.ended(BODY_BYTES, body >= taken);
    }
    return sent;
  }

  private int fill(int waiting) {
    int sent = 0;
    for (; sent < waiting && ingestWindow.isOpen(); sent++) {
      ingestWindow.sent(BODY_BYTES);
    }
    return sent;
  }
}
