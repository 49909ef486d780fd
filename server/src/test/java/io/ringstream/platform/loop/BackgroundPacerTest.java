package io.ringstream.platform.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackgroundPacerTest {
  private static final long MILLI = 1_000_000;

  private long nowNanos;
  private long nodeCpuNanos;
  private final BackgroundPacer pacer = new BackgroundPacer(2, () -> nodeCpuNanos, 0);

  @Test
  void workRestsLongOnlyWhileTheNodeItselfUsesItsCores() {
    assertThat(restAfterTenMillisOfWork(1_900, 40)).isEqualTo(200);
    assertThat(restAfterTenMillisOfWork(1_000, 40)).isEqualTo(10);
    assertThat(restAfterTenMillisOfWork(1_900, 10)).isEqualTo(50);
  }

  @Test
  void workThatHardlyWaitedDoesNotRest() {
    assertThat(restAfterTenMillisOfWork(2_000, 4)).isZero();
  }

  private long restAfterTenMillisOfWork(long cpuMillisInASecond, long waitedMillis) {
    nowNanos += 1_000 * MILLI;
    nodeCpuNanos += cpuMillisInASecond * MILLI;
    return pacer.restNanos(10 * MILLI, nowNanos - (10 + waitedMillis) * MILLI, nowNanos) / MILLI;
  }
}
