package io.ringstream.controller.reconcile;

import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.StageAssignment;
import io.ringstream.metadata.ViewMemory;
import io.ringstream.platform.config.MemoryBudget;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses nodes for heads, for stages and for the replicas of their journals. It has no side
 * effects.
 */
final class StagePlacer {
  private StagePlacer() {}

  /** A head relays every link that enters the ring, so it avoids nodes with other such work. */
  static Optional<StageAssignment> head(
      ClusterMetadata metadata, NodeLiveness liveness, ForestGeneration generation) {
    Comparator<Integer> preference =
        healthyFirst(metadata, liveness)
            .thenComparingLong(node -> generation.isOfView() ? heads(metadata, node) : 0)
            .thenComparingLong(node -> hosted(metadata, node, generation.ring().head()))
            .thenComparing(node -> isHead(metadata, node))
            .thenComparing(node -> metadata.control().target().contains(node))
            // Nodes with adjacent ids share shards, so the two generations begin at opposite ends.
            .thenComparingInt(node -> generation.id() % 2 == 0 ? -node : node);
    return metadata.workers().stream()
        .filter(liveness::isUp)
        .min(preference)
        .map(host -> new StageAssignment(host, incarnation(liveness, host), List.of()));
  }

  /**
   * A host for one stage of {@code generation}, which must be the metadata's. A node that has the
   * journal is best. All earlier holders stay, because any of them may have the last undamaged
   * replica.
   */
  static Optional<StageAssignment> host(
      ClusterMetadata metadata, NodeLiveness liveness, ForestGeneration generation, int stage) {
    StageAssignment old = generation.ring().has(stage) ? generation.ring().assignment(stage) : null;
    List<Integer> holders = old == null ? List.of() : old.holders();
    double size = new ViewMemory(metadata).stagePart(generation);
    Comparator<Integer> preference =
        healthyFirst(metadata, liveness)
            .thenComparing(
                node -> filled(metadata, node, old) + size > MemoryBudget.STAGES_PER_NODE)
            .thenComparing(node -> old == null || node != old.host())
            .thenComparing(node -> !holders.contains(node))
            .thenComparingDouble(
                node -> filled(metadata, node, old) + (isHead(metadata, node) ? 1 : 0))
            .thenComparing(node -> metadata.control().target().contains(node))
            // The same few nodes take turns as the builder. On any other, the builder's code would
            // not be compiled yet, and a stage is full before the compiler has finished.
            .thenComparingInt(node -> node);
    return metadata.workers().stream()
        .filter(
            node ->
                liveness.isUp(node)
                    && (generation.isOfView()
                        || hosted(metadata, node, old) < MemoryBudget.STAGES_PER_NODE))
        .min(preference)
        .map(
            host -> {
              if (generation.directory().hasEras()) {
                return new StageAssignment(host, incarnation(liveness, host), List.of());
              }
              List<Integer> followers =
                  holders.stream().filter(node -> !node.equals(host)).toList();
              var assignment = new StageAssignment(host, incarnation(liveness, host), followers);
              return withAllFollowers(metadata, liveness, assignment, stage);
            });
  }

  /** Adds missing followers to a stage, from the living nodes that hold the fewest journals. */
  static StageAssignment withAllFollowers(
      ClusterMetadata metadata, NodeLiveness liveness, StageAssignment assignment, int stage) {
    if (assignment.holders().size() >= ClusterMetadata.REPLICAS) {
      return assignment;
    }
    var holders = new ArrayList<>(assignment.holders());
    for (int count = holders.size(); count < ClusterMetadata.REPLICAS; count++) {
      metadata
          .zones()
          .place(
              holders,
              metadata.workers().stream().filter(liveness::isUp),
              followerPreference(metadata, liveness, stage))
          .ifPresent(holders::add);
    }
    return withHolders(assignment, holders);
  }

  /** Replaces one follower, if that spreads the stage's journal over more zones. */
  static StageAssignment spread(
      ClusterMetadata metadata, NodeLiveness liveness, StageAssignment assignment, int stage) {
    List<Integer> holders = assignment.holders();
    Comparator<Integer> hostFirst = Comparator.comparing(node -> node != assignment.host());
    return metadata
        .zones()
        .spreadingMove(
            holders,
            metadata.spreadingTargets(holders).filter(liveness::isReady),
            hostFirst.thenComparing(followerPreference(metadata, liveness, stage)))
        .map(move -> withHolders(assignment, move.applyTo(holders)))
        .orElse(assignment);
  }

  private static StageAssignment withHolders(StageAssignment assignment, List<Integer> holders) {
    return new StageAssignment(
        assignment.host(),
        assignment.incarnation(),
        holders.stream().filter(node -> node != assignment.host()).toList());
  }

  private static Comparator<Integer> followerPreference(
      ClusterMetadata metadata, NodeLiveness liveness, int stage) {
    return healthyFirst(metadata, liveness)
        .thenComparingLong(
            node ->
                stages(metadata).filter(other -> other.holders().contains(node)).count()
                    + (isHead(metadata, node) ? 1 : 0))
        .thenComparingInt(node -> turn(metadata, node, stage));
  }

  private static Comparator<Integer> healthyFirst(ClusterMetadata metadata, NodeLiveness liveness) {
    return Comparator.<Integer, Boolean>comparing(liveness::isSuspect)
        .thenComparing(metadata::isSlow)
        .thenComparingLong(
            node -> liveness.nodeReport(node).map(it -> it.disk().marginUsedBytes()).orElse(0L))
        .thenComparingInt(liveness::recentSlowLinks);
  }

  /** Successive journals go to successive nodes, so that all share the work of keeping them. */
  private static int turn(ClusterMetadata metadata, int node, int stage) {
    return Math.floorMod(metadata.workers().indexOf(node) - stage, metadata.workers().size());
  }

  private static long incarnation(NodeLiveness liveness, int node) {
    return liveness.lastNodeReport(node).orElseThrow().incarnation();
  }

  private static boolean isHead(ClusterMetadata metadata, int node) {
    return metadata.mainGenerations().stream().anyMatch(generation -> generation.head() == node);
  }

  private static long heads(ClusterMetadata metadata, int node) {
    return metadata.generations().stream().filter(generation -> generation.head() == node).count();
  }

  /** The memory of all stages on that node, in full-size stages. */
  private static double filled(
      ClusterMetadata metadata, int node, @Nullable StageAssignment except) {
    var memory = new ViewMemory(metadata);
    double filled = 0;
    for (ForestGeneration generation : metadata.generations()) {
      long stages = hosted(generation, node, except);
      filled += stages == 0 ? 0 : stages * memory.stagePart(generation);
    }
    return filled;
  }

  /** Counts only the main forest's stages, which no view may keep from finding a host. */
  private static long hosted(ClusterMetadata metadata, int node, @Nullable StageAssignment except) {
    return metadata.mainGenerations().stream()
        .mapToLong(generation -> hosted(generation, node, except))
        .sum();
  }

  private static long hosted(
      ForestGeneration generation, int node, @Nullable StageAssignment except) {
    return generation.ring().stages().stream()
        .filter(assignment -> assignment != except && assignment.host() == node)
        .count();
  }

  private static Stream<StageAssignment> stages(ClusterMetadata metadata) {
    return metadata.generations().stream()
        .flatMap(generation -> generation.ring().stages().stream());
  }
}
