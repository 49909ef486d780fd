package io.ringstream.node;

import io.ringstream.platform.loop.EventLoop;
import java.util.function.IntSupplier;

/** Keeps a moving average, over about five seconds, of how busy this node's cores are. */
final class CoreLoadProbe {
  private static final long SAMPLE_MILLIS = 1_000;
  private static final double WEIGHT = 0.3;

  private volatile double percent;

  /** {@code busyPercent} is of the time since its last call. */
  CoreLoadProbe(EventLoop loop, IntSupplier busyPercent) {
    loop.afterEvery(SAMPLE_MILLIS, () -> add(busyPercent.getAsInt()));
  }

  private void add(int sample) {
    double before = percent;
    percent = before + WEIGHT * (sample - before);
  }

  /** Any thread may call. */
  int busyPercent() {
    return (int) Math.round(percent);
  }
}
