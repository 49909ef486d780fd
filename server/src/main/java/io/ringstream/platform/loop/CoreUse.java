package io.ringstream.platform.loop;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/** Measures how many cores a process has used lately. Any thread may call. */
final class CoreUse {
  private static final long SAMPLE_NANOS = 250_000_000L;

  private final LongSupplier cpuNanos;
  private long sampledNanos;
  private long sampledCpuNanos;
  private double cores = Double.POSITIVE_INFINITY;

  CoreUse(LongSupplier cpuNanos, long nowNanos) {
    this.cpuNanos = cpuNanos;
    sampledNanos = nowNanos;
    sampledCpuNanos = cpuNanos.getAsLong();
  }

  static LongSupplier cpuNanosOfThisProcess() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return system::getProcessCpuTime;
  }

  /** Infinite until the first sample, because a process that starts is busy. */
  synchronized double cores(long nowNanos) {
    if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
      long usedNanos = cpuNanos.getAsLong();
      cores = (double) (usedNanos - sampledCpuNanos) / (nowNanos - sampledNanos);
      sampledNanos = nowNanos;
      sampledCpuNanos = usedNanos;
    }
    return cores;
  }
}
