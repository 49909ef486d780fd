package io.ringstream.controller.reconcile;

import io.ringstream.controller.state.CoreLoads;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.metadata.ViewMemory;
import io.ringstream.platform.config.MemoryBudget;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Chooses nodes for heads and stages. It has no side effects. */
final class StagePlacer {
  private StagePlacer() {}

  /** A head relays every link that enters the ring, so it avoids nodes with other such work. */
  static Optional<StageAssignment> head(
      ClusterMetadata metadata, NodeLiveness liveness, ForestGeneration generation) {
    Comparator<Integer> preference =
        healthyFirst(metadata, liveness)
            .thenComparing(reservedFor(generation, metadata, liveness))
            .thenComparingLong(node -> generation.isOfView() ? heads(metadata, node) : 0)
            .thenComparingLong(node -> hosted(metadata, node, generation.ring().head()))
            .thenComparing(metadata.forests()::isMainHead)
            .thenComparing(node -> metadata.placements().control().target().contains(node))
            // Nodes with adjacent ids share shards, so the two generations begin at opposite ends.
            .thenComparingInt(node -> generation.id() % 2 == 0 ? -node : node);
    return metadata.membership().workers().stream()
        .filter(liveness::isUp)
        .min(preference)
        .map(host -> new StageAssignment(host, incarnation(liveness, host)));
  }

  /** A host for one stage of {@code generation}, which must be the metadata's. */
  static Optional<StageAssignment> host(
      ClusterMetadata metadata, NodeLiveness liveness, ForestGeneration generation, int stage) {
    StageAssignment old = generation.ring().has(stage) ? generation.ring().assignment(stage) : null;
    double size = new ViewMemory(metadata).stagePart(generation);
    Comparator<Integer> preference =
        healthyFirst(metadata, liveness)
            .thenComparing(
                node -> filled(metadata, node, old) + size > MemoryBudget.STAGES_PER_NODE)
            .thenComparing(reservedFor(generation, metadata, liveness))
            .thenComparing(node -> old == null || node != old.host())
            .thenComparingDouble(
                node -> filled(metadata, node, old) + (metadata.forests().isMainHead(node) ? 1 : 0))
            .thenComparing(node -> metadata.placements().control().target().contains(node))
            // The same few nodes take turns as the builder. On any other, the builder's code would
            // not be compiled yet, and a stage is full before the compiler has finished.
            .thenComparingInt(node -> node);
    return metadata.membership().workers().stream()
        .filter(
            node ->
                liveness.isUp(node)
                    && (generation.isOfView()
                        || hosted(metadata, node, old) < MemoryBudget.STAGES_PER_NODE))
        .min(preference)
        .map(host -> new StageAssignment(host, incarnation(liveness, host)));
  }

  /** In a large cluster, the main forest belongs on the reserved nodes, and views elsewhere. */
  static boolean suits(ClusterMetadata metadata, ForestGeneration generation, int node) {
    return !metadata.isLarge()
        || (generation.isOfView() ? !metadata.isSpared(node) : metadata.isReserved(node));
  }

  /** Puts first the suitable nodes that neither run the controller, nor a head, nor are weak. */
  private static Comparator<Integer> reservedFor(
      ForestGeneration generation, ClusterMetadata metadata, NodeLiveness liveness) {
    if (!metadata.isLarge()) {
      return (_, _) -> 0;
    }
    Optional<Integer> active = liveness.leaderOf(metadata, ClusterMetadata.CONTROLLER_GROUP);
    return Comparator.<Integer, Boolean>comparing(node -> active.equals(Optional.of(node)))
        .thenComparing(metadata.forests()::isMainHead)
        .thenComparing(node -> !suits(metadata, generation, node))
        .thenComparing(new CoreLoads(metadata, liveness)::isWeak);
  }

  private static Comparator<Integer> healthyFirst(ClusterMetadata metadata, NodeLiveness liveness) {
    return Comparator.<Integer, Boolean>comparing(liveness::isSuspect)
        .thenComparing(metadata.membership()::isSlow)
        .thenComparingLong(
            node -> liveness.nodeReport(node).map(it -> it.disk().marginUsedBytes()).orElse(0L))
        .thenComparingInt(liveness::recentSlowLinks);
  }

  private static long incarnation(NodeLiveness liveness, int node) {
    return liveness.lastNodeReport(node).orElseThrow().incarnation();
  }

  private static long heads(ClusterMetadata metadata, int node) {
    return metadata.forests().generations().stream()
        .filter(generation -> generation.head() == node)
        .count();
  }

  /** The memory of all stages on that node, in full-size stages. */
  private static double filled(
      ClusterMetadata metadata, int node, @Nullable StageAssignment except) {
    var memory = new ViewMemory(metadata);
    double filled = 0;
    for (ForestGeneration generation : metadata.forests().generations()) {
      long stages = hosted(generation, node, except);
      filled += stages == 0 ? 0 : stages * memory.stagePart(generation);
    }
    return filled;
  }

  /** Counts only the main forest's stages, which no view may keep from finding a host. */
  private static long hosted(ClusterMetadata metadata, int node, @Nullable StageAssignment except) {
    return metadata.forests().mainGenerations().stream()
        .mapToLong(generation -> hosted(generation, node, except))
        .sum();
  }

  private static long hosted(
      ForestGeneration generation, int node, @Nullable StageAssignment except) {
    return generation.ring().stages().stream()
        .filter(assignment -> assignment != except && assignment.host() == node)
        .count();
  }
}
