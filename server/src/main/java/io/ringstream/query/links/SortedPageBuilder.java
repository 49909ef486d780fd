package io.ringstream.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.model.search.NameOrder;
import io.ringstream.shard.scan.ScanMessages.Budget;
import io.ringstream.shard.scan.ScanMessages.Scan;
import io.ringstream.shard.scan.ScanMessages.Scope;
import io.ringstream.shard.scan.ScanMessages.SortedReply;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;

/**
 * Fills one page of a sorted listing, by merging each shard's first rows in the order of their
 * keys.
 *
 * @param sum joins the rows that two shards have for one key
 * @param approximate when the time is up, the rows so far will do
 * @param nowMillis the cluster's time of day
 */
record SortedPageBuilder<T, R extends SortedReply<T>>(
    LinkQueryContext context,
    BiFunction<Scope, Budget, Scan<R>> request,
    BinaryOperator<T> sum,
    int limit,
    boolean approximate,
    LinkPageCursor cursor,
    long nowMillis) {
  CompletableFuture<ResultPage<T>> fill() {
    return context.forEachShard(this::ask).thenApply(this::merge);
  }

  private CompletableFuture<R> ask(int shard) {
    return context
        .ask(shard, request)
        .thenCompose(
            reply ->
                reply.progress().finished() || !context.hasTime()
                    ? completedFuture(reply)
                    : reply.progress().mustWait()
                        ? context.afterItsTime().thenApply(_ -> reply)
                        : ask(shard));
  }

  private ResultPage<T> merge(List<R> shards) {
    boolean isExact = shards.stream().allMatch(shard -> shard.progress().finished());
    if (!isExact && !approximate) {
      return new ResultPage<>(List.of(), cursor);
    }
    var merged = new TreeMap<String, T>(NameOrder::compare);
    shards.forEach(shard -> shard.forEachRow((key, row) -> merged.merge(key, row, sum)));
    // A shard that has more may have a row for any key after those that it covered.
    String through =
        shards.stream()
            .map(shard -> shard.progress().through())
            .filter(Objects::nonNull)
            .min(NameOrder::compare)
            .orElse(null);
    if (through != null) {
      merged.tailMap(through, false).clear();
    }
    while (merged.size() > limit) {
      merged.pollLastEntry();
      through = merged.lastKey();
    }
    return new ResultPage<>(
        List.copyOf(merged.values()),
        through == null ? null : cursor.afterKey(through, nowMillis),
        !isExact);
  }
}
