package io.ringstream.query.links;

import io.ringstream.api.Link;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.shard.scan.ScanMessages;
import io.ringstream.shard.scan.ScanMessages.FindLinks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Fills one page of links. In each round the shards share the room that is left, so no link is
 * fetched and then dropped, and a cursor needs only each shard's position.
 */
final class LinkPageBuilder {
  private final LinkQueryContext context;
  private final List<String> names;
  private final List<String> others;
  private final int limit;
  private final LinkPageCursor cursor;
  private final long[] positions;
  private final List<Link> links = new ArrayList<>();
  private long bytes;

  LinkPageBuilder(
      LinkQueryContext context,
      List<String> names,
      List<String> others,
      int limit,
      LinkPageCursor cursor) {
    this.context = context;
    this.names = names;
    this.others = others;
    this.limit = limit;
    this.cursor = cursor;
    positions = cursor.positions().clone();
  }

  CompletableFuture<ResultPage<Link>> fill() {
    return LinkQueryContext.repeat(this::round)
        .thenApply(
            _ -> {
              links.sort(Comparator.comparing(Link::time));
              return new ResultPage<>(links, unfinished().isEmpty() ? null : cursor.at(positions));
            });
  }

  private CompletableFuture<Boolean> round() {
    List<Integer> shards = unfinished();
    int room = limit - links.size();
    var calls = new ArrayList<CompletableFuture<Boolean>>();
    for (int i = 0; i < Math.min(room, shards.size()); i++) {
      calls.add(fetch(shards.get(i), Math.ceilDiv(room - i, shards.size())));
    }
    return Futures.all(calls)
        .thenApply(
            _ ->
                links.size() < limit
                    && bytes < context.maxBytes()
                    && context.hasTime()
                    && !unfinished().isEmpty());
  }

  private CompletableFuture<Boolean> fetch(int shard, int share) {
    return context
        .ask(
            shard,
            (scope, budget) -> new FindLinks(scope, budget, positions[shard], names, others, share))
        .thenApply(
            found -> {
              positions[shard] = found.reached();
              bytes += found.links().stream().mapToLong(ScanMessages::bytesOf).sum();
              return links.addAll(found.links());
            });
  }

  /** The shard that has got least far comes first, so pages follow roughly the order of arrival. */
  private List<Integer> unfinished() {
    return IntStream.range(0, positions.length)
        .filter(shard -> positions[shard] < context.end(shard))
        .boxed()
        .sorted(Comparator.comparingDouble(shard -> (double) positions[shard] / context.end(shard)))
        .toList();
  }
}
