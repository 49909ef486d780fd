package io.ringstream.node;

import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.os.CoreLoad.Shares;
import java.util.function.Supplier;

/** Keeps moving averages of how busy this node's cores are. */
final class CoreLoadProbe {
  private static final long SAMPLE_MILLIS = 1_000;
  private static final double BUSY_WEIGHT = 0.3;

  /** A host takes time away in spells of ten seconds or more, whose start must show at once. */
  private static final double STOLEN_WEIGHT = 0.4;

  private double busy;
  private double stolen;
  private volatile Shares averages = Shares.NONE;

  /** Each sample is of the time since the last. */
  CoreLoadProbe(EventLoop loop, Supplier<Shares> samples) {
    loop.afterEvery(SAMPLE_MILLIS, () -> add(samples.get()));
  }

  private void add(Shares sample) {
    busy += BUSY_WEIGHT * (sample.busyPercent() - busy);
    stolen += STOLEN_WEIGHT * (sample.stolenPercent() - stolen);
    averages = new Shares((int) Math.round(busy), (int) Math.round(stolen));
  }

  /** Any thread may call. */
  Shares averages() {
    return averages;
  }
}
