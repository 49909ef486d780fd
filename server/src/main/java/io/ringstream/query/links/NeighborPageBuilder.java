package io.ringstream.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.ringstream.api.Answer.Neighbor;
import io.ringstream.model.search.NameOrder;
import io.ringstream.shard.scan.ScanMessages.CountNeighbors;
import io.ringstream.shard.scan.ScanMessages.CountedNeighbors;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Fills one page of neighbours, by merging each shard's first ones in the order of their names.
 *
 * @param nowMillis the cluster's time of day
 */
record NeighborPageBuilder(
    LinkQueryContext context, String entity, int limit, LinkPageCursor cursor, long nowMillis) {
  CompletableFuture<ResultPage<Neighbor>> fill() {
    return context.forEachShard(this::count).thenApply(this::merge);
  }

  private CompletableFuture<CountedNeighbors> count(int shard) {
    return context
        .ask(
            shard,
            (scope, budget) ->
                new CountNeighbors(
                    scope, budget, entity, cursor.after(), limit, cursor.waitingSinceMillis()))
        .thenCompose(
            counted ->
                counted.finished() || !context.hasTime()
                    ? completedFuture(counted)
                    : counted.mustWait()
                        ? context.afterItsTime().thenApply(_ -> counted)
                        : count(shard));
  }

  private ResultPage<Neighbor> merge(List<CountedNeighbors> shards) {
    if (!shards.stream().allMatch(CountedNeighbors::finished)) {
      return new ResultPage<>(List.of(), cursor);
    }
    var merged = new TreeMap<String, Neighbor>(NameOrder::compare);
    for (CountedNeighbors shard : shards) {
      shard.neighbors().forEach(one -> merged.merge(one.entity(), one, NeighborPageBuilder::sum));
    }
    // A shard that has more may have links with any neighbour after the last that it sent.
    String lastSure =
        shards.stream()
            .filter(CountedNeighbors::more)
            .map(shard -> shard.neighbors().getLast().entity())
            .min(NameOrder::compare)
            .orElse(null);
    List<Neighbor> rows =
        (lastSure == null ? merged : merged.headMap(lastSure, true))
            .values().stream().limit(limit).toList();
    boolean more = lastSure != null || rows.size() < merged.size();
    return new ResultPage<>(
        rows, more ? cursor.afterNeighbor(rows.getLast().entity(), nowMillis) : null);
  }

  private static Neighbor sum(Neighbor one, Neighbor other) {
    return new Neighbor(
        one.entity(),
        one.links() + other.links(),
        Comparators.min(one.first(), other.first()),
        Comparators.max(one.last(), other.last()));
  }
}
