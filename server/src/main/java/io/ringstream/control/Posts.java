package io.ringstream.control;

import io.ringstream.config.MemoryBudget;
import io.ringstream.plan.Generation;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Post;
import io.ringstream.plan.Rooms;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses nodes for stages and for the copies of their journals. Touches nothing. */
final class Posts {
  private Posts() {}

  /**
   * A host for one stage of {@code generation}, which must be the plan's. Its standby is best. Next
   * is a keeper, as it has the journal already; but not if that would leave the whole forest on one
   * node.
   */
  static Optional<Post> host(Plan plan, Roster roster, Generation generation, int stage) {
    Post old = stage < generation.posts().size() ? generation.posts().get(stage) : null;
    List<Integer> holders = old == null ? List.of() : old.holders();
    Collection<Integer> standbys = Rooms.of(plan).standbys().values();
    Comparator<Integer> preference =
        Comparator.<Integer, Boolean>comparing(roster::isSuspect)
            .thenComparing(plan::isSlow)
            .thenComparing(
                node -> !holders.contains(node) || !roster.standsBy(node, generation.id(), stage))
            .thenComparing(node -> old == null || node != old.host())
            .thenComparing(
                node ->
                    hosted(List.of(generation), node, old)
                        >= Math.max(1, generation.posts().size() - 1))
            .thenComparing(node -> !holders.contains(node))
            .thenComparingLong(node -> hosted(List.of(generation), node, old))
            .thenComparingLong(node -> hosted(plan.generations(), node, old))
            .thenComparing(standbys::contains)
            .thenComparing(node -> plan.control().target().contains(node))
            // Neighbours share shards, so the two generations begin at opposite ends.
            .thenComparingInt(node -> generation.id() % 2 == 0 ? -node : node);
    return plan.workers().stream()
        .filter(
            node ->
                roster.isUp(node)
                    && hosted(plan.generations(), node, old) < MemoryBudget.STAGES_PER_NODE)
        .min(preference)
        .map(
            host -> {
              // A keeper that becomes host leaves its place to the old host, whose copy is as good.
              List<Integer> keepers = holders.stream().filter(node -> !node.equals(host)).toList();
              keepers =
                  keepers.subList(Math.max(0, keepers.size() - (Plan.COPIES - 1)), keepers.size());
              return withAllKeepers(
                  plan,
                  roster,
                  new Post(host, roster.lastVitals(host).orElseThrow().incarnation(), keepers));
            });
  }

  /**
   * Tops a stage's keepers up from the living nodes that hold the fewest journals. A keeper may
   * become the host, so control's members come last.
   */
  static Post withAllKeepers(Plan plan, Roster roster, Post post) {
    if (post.holders().size() >= Plan.COPIES) {
      return post;
    }
    Stream<Integer> more =
        plan.workers().stream()
            .filter(node -> roster.isUp(node) && !post.holders().contains(node))
            .sorted(
                Comparator.<Integer>comparingLong(
                        node ->
                            posts(plan.generations())
                                .filter(other -> other.holders().contains(node))
                                .count())
                    .thenComparing(node -> plan.control().target().contains(node)))
            .limit(Plan.COPIES - post.holders().size());
    return new Post(
        post.host(), post.incarnation(), Stream.concat(post.keepers().stream(), more).toList());
  }

  private static long hosted(List<Generation> generations, int node, @Nullable Post except) {
    return posts(generations).filter(post -> post != except && post.host() == node).count();
  }

  private static Stream<Post> posts(List<Generation> generations) {
    return generations.stream().flatMap(generation -> generation.posts().stream());
  }
}
