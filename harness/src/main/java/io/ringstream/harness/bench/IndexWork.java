package io.ringstream.harness.bench;

import io.ringstream.harness.cluster.Kernel;
import io.ringstream.harness.cluster.LocalCluster;
import io.ringstream.harness.http.Await;
import io.ringstream.harness.http.Request;
import java.time.Duration;
import java.util.stream.IntStream;

/** Watches the index of a cluster, which gives way to ingest and so may leave work for later. */
record IndexWork(LocalCluster cluster) {
  /** Longer than the pause between two pieces of the index's work. */
  private static final Duration QUIET = Duration.ofSeconds(2);

  /** A resting thread still looks for work, and indexes a trickle of links. */
  private static final int RESTING_PERCENT_OF_A_CORE = 2;

  private static final long TRICKLE_LINKS = 10_000;

  /** The CPU of all nodes' index threads so far. */
  long threadCpuNanos() {
    return IntStream.range(0, cluster.spec().nodes())
        .mapToLong(node -> Kernel.threadCpuNanos(cluster.pid(node), "index"))
        .sum();
  }

  /** The unindexed links of the node that is furthest behind. */
  long lagLinks() {
    return cluster.client().nodes().stream()
        .flatMap(node -> node.send(Request.get("/metrics")).body().lines())
        .filter(line -> line.startsWith("ringstream_index_lag_links "))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' ') + 1)))
        .max()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Waits until all links are indexed, merged, copied and counted. Returns the CPU of all threads
   * of all nodes in the times when the index was at work.
   */
  long awaitRest() {
    long restingNanos = QUIET.toNanos() * cluster.spec().nodes() * RESTING_PERCENT_OF_A_CORE / 100;
    long spentNanos = 0;
    while (true) {
      boolean lags = lagLinks() > TRICKLE_LINKS;
      long indexNanos = threadCpuNanos();
      long allNanos = cluster.usage().cpuNanos();
      Await.sleep(QUIET);
      indexNanos = threadCpuNanos() - indexNanos;
      boolean worked = indexNanos > restingNanos;
      spentNanos += worked ? cluster.usage().cpuNanos() - allNanos : indexNanos;
      if (!worked && !lags) {
        return spentNanos;
      }
    }
  }
}
