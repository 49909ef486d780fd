package io.ringstream.build;

import io.ringstream.forest.bulk.BuildSpec;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.ViewMemory;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Divides a node's memory for builds among the generations that are being built. */
final class BuildMemory {
  private static final long MIN_MAIN_BYTES = 16 << 20;
  private static final long MIN_VIEW_BYTES = 256 << 10;

  /**
   * The caches of this many shares are as large as a view's build. They are empty until it ends.
   */
  private static final double SHARES_PER_BUILD = 8;

  private final long fullBytes;

  /** A build that got less memory would start again, so each keeps what it began with. */
  private final Map<Long, Long> bytesByGeneration = new HashMap<>();

  BuildMemory(long fullBytes) {
    this.fullBytes = fullBytes;
  }

  long bytesOf(long generation, ClusterMetadata metadata) {
    return bytesByGeneration.computeIfAbsent(
        generation,
        id ->
            ForestGeneration.isOfView(id)
                ? part(fullBytes, ViewMemory.BUILD_PART, MIN_VIEW_BYTES)
                : part(fullBytes, new ViewMemory(metadata).mainCachePart(), MIN_MAIN_BYTES));
  }

  /** All views run their first step at once. With less memory, it drops fewer redundant links. */
  static BuildSpec ofFirstStep(BuildSpec spec, long generation, ClusterMetadata metadata) {
    ForestGeneration own =
        metadata.forests().generation(generation).filter(it -> it.isOfView()).orElse(null);
    if (own == null) {
      return spec;
    }
    double views =
        metadata.forests().generations().stream()
            .filter(other -> other.isOfView() && other.directory().awaitsBase())
            .count();
    double part =
        Math.max(
            ViewMemory.BUILDS_AT_ONCE / views,
            metadata.forests().view(own.scope().id()).heldShares() / SHARES_PER_BUILD);
    return new BuildSpec(
        spec.positions(), spec.partitions(), part(spec.memoryBytes(), part, MIN_VIEW_BYTES));
  }

  void retain(Set<Long> generations) {
    bytesByGeneration.keySet().retainAll(generations);
  }

  private static long part(long bytes, double part, long minBytes) {
    return Math.min(bytes, Math.max(minBytes, (long) (bytes * part)));
  }
}
