package io.ringstream.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.shard.scan.ScanMessages.Edge;
import io.ringstream.shard.scan.ScanMessages.Expand;
import io.ringstream.shard.scan.Traversal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Streams the neighbours of some names from all shards to a search, for as long as it wants.
 *
 * @param arrivals the search's arrival at each of those names
 * @param others if not empty, the only neighbours that are wanted
 */
record FrontierExpansion(
    LinkQueryContext context,
    Traversal traversal,
    Map<String, Long> arrivals,
    List<String> others,
    boolean everyPair,
    Listener listener) {
  /** The search. */
  interface Listener {
    /** The names that are still to be expanded. It only shrinks; empty ends the expansion. */
    List<String> wanted();

    /** Links from this time on are not wanted, and the shards need not read them. It only falls. */
    default long beforeMillis() {
      return Long.MAX_VALUE;
    }

    /** A neighbour may come more than once. */
    void found(String name, int shard, Edge edge);
  }

  /** Yields false if the time ran out while some name was still wanted. */
  CompletableFuture<Boolean> run() {
    return context
        .forEachShard(
            Stream.concat(listener.wanted().stream(), others.stream()).toList(),
            shard -> expand(shard, 0))
        .thenApply(all -> !all.contains(false));
  }

  private CompletableFuture<Boolean> expand(int shard, long from) {
    List<String> names = listener.wanted();
    if (names.isEmpty() || from >= context.end(shard)) {
      return completedFuture(true);
    }
    if (!context.hasTime()) {
      return completedFuture(false);
    }
    List<Long> earliest =
        traversal.rule().timeOrdered() ? names.stream().map(arrivals::get).toList() : List.of();
    long beforeMillis = listener.beforeMillis();
    return context
        .ask(
            shard,
            (scope, budget) ->
                new Expand(
                    scope.before(beforeMillis),
                    budget,
                    from,
                    names,
                    earliest,
                    others,
                    traversal,
                    everyPair))
        .thenCompose(
            reply -> {
              for (Edge edge : reply.edges()) {
                listener.found(names.get(edge.name()), shard, edge);
              }
              return expand(shard, reply.reached());
            });
  }
}
