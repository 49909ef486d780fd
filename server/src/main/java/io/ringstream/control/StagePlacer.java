package io.ringstream.control;

import io.ringstream.config.MemoryBudget;
import io.ringstream.plan.Generation;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Post;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses nodes for heads, for stages and for the copies of their journals. Touches nothing. */
final class StagePlacer {
  private StagePlacer() {}

  /** A head relays every link that enters the ring, so it avoids nodes with other such work. */
  static Optional<Post> head(Plan plan, Roster roster, Generation generation) {
    Comparator<Integer> preference =
        healthyFirst(plan, roster)
            .thenComparingLong(node -> hosted(plan, node, generation.ring().head()))
            .thenComparing(node -> isHead(plan, node))
            .thenComparing(node -> plan.control().target().contains(node))
            // Neighbours share shards, so the two generations begin at opposite ends.
            .thenComparingInt(node -> generation.id() % 2 == 0 ? -node : node);
    return plan.workers().stream()
        .filter(roster::isUp)
        .min(preference)
        .map(host -> new Post(host, incarnation(roster, host), List.of()));
  }

  /**
   * A host for one stage of {@code generation}, which must be the plan's. A node that has the
   * journal is best. All earlier holders stay, because any of them may have the last sound copy.
   */
  static Optional<Post> host(Plan plan, Roster roster, Generation generation, int stage) {
    Post old = generation.ring().has(stage) ? generation.ring().post(stage) : null;
    List<Integer> holders = old == null ? List.of() : old.holders();
    Comparator<Integer> preference =
        healthyFirst(plan, roster)
            .thenComparing(node -> old == null || node != old.host())
            .thenComparing(node -> !holders.contains(node))
            .thenComparingLong(node -> hosted(plan, node, old) + (isHead(plan, node) ? 1 : 0))
            .thenComparing(node -> plan.control().target().contains(node))
            // The same few nodes take turns. On any other, the builder's code would not be compiled
            // yet, and a stage is full before the compiler has finished.
            .thenComparingInt(node -> node);
    return plan.workers().stream()
        .filter(node -> roster.isUp(node) && hosted(plan, node, old) < MemoryBudget.STAGES_PER_NODE)
        .min(preference)
        .map(
            host -> {
              List<Integer> keepers = holders.stream().filter(node -> !node.equals(host)).toList();
              var post = new Post(host, incarnation(roster, host), keepers);
              return withAllKeepers(plan, roster, post, stage);
            });
  }

  /** Tops a stage's keepers up from the living nodes that hold the fewest journals. */
  static Post withAllKeepers(Plan plan, Roster roster, Post post, int stage) {
    if (post.holders().size() >= Plan.COPIES) {
      return post;
    }
    Stream<Integer> more =
        plan.workers().stream()
            .filter(node -> roster.isUp(node) && !post.holders().contains(node))
            .sorted(
                healthyFirst(plan, roster)
                    .thenComparingLong(
                        node ->
                            stages(plan).filter(other -> other.holders().contains(node)).count()
                                + (isHead(plan, node) ? 1 : 0))
                    .thenComparingInt(node -> turn(plan, node, stage)))
            .limit(Plan.COPIES - post.holders().size());
    return new Post(
        post.host(), post.incarnation(), Stream.concat(post.keepers().stream(), more).toList());
  }

  private static Comparator<Integer> healthyFirst(Plan plan, Roster roster) {
    return Comparator.<Integer, Boolean>comparing(roster::isSuspect).thenComparing(plan::isSlow);
  }

  /** Successive journals go to successive nodes, so that all share the work of keeping them. */
  private static int turn(Plan plan, int node, int stage) {
    return Math.floorMod(plan.workers().indexOf(node) - stage, plan.workers().size());
  }

  private static long incarnation(Roster roster, int node) {
    return roster.lastVitals(node).orElseThrow().incarnation();
  }

  private static boolean isHead(Plan plan, int node) {
    return plan.generations().stream().anyMatch(generation -> generation.head() == node);
  }

  private static long hosted(Plan plan, int node, @Nullable Post except) {
    return stages(plan).filter(post -> post != except && post.host() == node).count();
  }

  private static Stream<Post> stages(Plan plan) {
    return plan.generations().stream().flatMap(generation -> generation.ring().stages().stream());
  }
}
