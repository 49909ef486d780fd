package io.ringstream.harness.bench;

import io.ringstream.harness.cluster.Kernel;
import io.ringstream.harness.cluster.LocalCluster;

/**
 * The machine's counters at one moment. CPU and disk are sums over all nodes, so over all copies.
 */
record Meter(
    long nanos,
    long cpuNanos,
    long peakResidentBytes,
    long loopbackBytes,
    long diskBytes,
    long segmentBytes) {

  static Meter read(LocalCluster cluster) {
    LocalCluster.Usage usage = cluster.usage();
    return new Meter(
        System.nanoTime(),
        usage.cpuNanos(),
        usage.peakResidentBytes(),
        Kernel.loopbackBytes(),
        cluster.diskBytes(""),
        cluster.diskBytes(".segment") + cluster.diskBytes(".side"));
  }
}
