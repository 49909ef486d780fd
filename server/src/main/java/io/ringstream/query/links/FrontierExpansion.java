package io.ringstream.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.shard.scan.ScanMessages.Edge;
import io.ringstream.shard.scan.ScanMessages.Expand;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Streams the neighbours of some names from all shards to a search, for as long as it wants. */
record FrontierExpansion(LinkQueryContext context, boolean everyPair, Listener listener) {
  /** The search. */
  interface Listener {
    /** The names that are still to be expanded. It only shrinks; empty ends the expansion. */
    List<String> wanted();

    /** A neighbour may come more than once. */
    void found(String name, String neighbor, int shard, long position);
  }

  /** Yields false if the time ran out while some name was still wanted. */
  CompletableFuture<Boolean> run() {
    return context
        .forEachShard(listener.wanted(), shard -> expand(shard, 0))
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
    return context
        .ask(shard, (scope, budget) -> new Expand(scope, budget, from, names, everyPair))
        .thenCompose(
            reply -> {
              for (Edge edge : reply.edges()) {
                listener.found(names.get(edge.name()), edge.neighbor(), shard, edge.position());
              }
              return expand(shard, reply.reached());
            });
  }
}
