package io.ringstream.platform.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A node always has more to send. */
class TransferPaceTest {
  private static final double MICROS_PER_BYTE = 0.01;

  private long nowMillis;
  private long busyMicros;
  private long sampledMillis = -1;
  private final TransferPace pace = new TransferPace(this::busyPercent);

  @Test
  void itSendsWhatLeavesAQuarterOfTheCoreSpare() {
    bytesPerMilliBeside(0.5);

    assertThat(bytesPerMilliBeside(0.5)).isBetween(23_000.0, 26_000.0);
    bytesPerMilliBeside(0);
    assertThat(bytesPerMilliBeside(0)).isBetween(70_000.0, 76_000.0);
  }

  @Test
  void aFullCoreStillSends() {
    bytesPerMilliBeside(0);
    bytesPerMilliBeside(0.94);

    assertThat(bytesPerMilliBeside(0.94) / TransferPace.MIN_BYTES_PER_MILLI).isBetween(0.95, 1.05);
  }

  @Test
  void aNodeWithSeveralCoresSendsAtOnce() {
    TransferPace unlimited = TransferPace.UNLIMITED;

    assertThat(unlimited.replyBytes(0)).isEqualTo(Integer.MAX_VALUE);
    assertThat(unlimited.take(1 << 30, 0) + unlimited.take(1 << 30, 0)).isZero();
  }

  private int busyPercent() {
    long percent = Math.round(busyMicros / 10.0 / (nowMillis - sampledMillis));
    busyMicros = 0;
    sampledMillis = nowMillis;
    return (int) percent;
  }

  private double bytesPerMilliBeside(double otherLoad) {
    long startMillis = nowMillis;
    long sent = 0;
    while (nowMillis < startMillis + 5_000) {
      int bytes = pace.replyBytes(nowMillis);
      long waitMillis = pace.take(bytes, nowMillis);
      nowMillis += waitMillis;
      busyMicros += (long) (otherLoad * waitMillis * 1_000 + bytes * MICROS_PER_BYTE);
      sent += bytes;
    }
    return (double) sent / (nowMillis - startMillis);
  }
}
