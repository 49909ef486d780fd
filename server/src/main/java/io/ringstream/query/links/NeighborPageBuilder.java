package io.ringstream.query.links;

import io.ringstream.api.Answer.Neighbor;
import io.ringstream.shard.scan.ScanMessages.CountNeighbors;
import io.ringstream.shard.scan.ScanMessages.CountedNeighbors;
import java.util.concurrent.CompletableFuture;

/**
 * Fills one page of neighbours, in the order of their names.
 *
 * @param nowMillis the cluster's time of day
 */
record NeighborPageBuilder(
    LinkQueryContext context, String entity, int limit, LinkPageCursor cursor, long nowMillis) {
  CompletableFuture<ResultPage<Neighbor>> fill() {
    return fill(false);
  }

  CompletableFuture<ResultPage<Neighbor>> fill(boolean approximate) {
    long sinceMillis = cursor.waitingSinceMillis();
    return new SortedPageBuilder<Neighbor, CountedNeighbors>(
            context,
            (scope, budget) ->
                new CountNeighbors(
                    scope, budget, entity, cursor.after(), limit, sinceMillis, approximate),
            Neighbor::plus,
            limit,
            approximate,
            cursor,
            nowMillis)
        .fill();
  }
}
