package io.ringstream.query.links;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.ringstream.api.Answer;
import io.ringstream.model.search.NamePattern;
import io.ringstream.query.groups.QuerySnapshot;
import io.ringstream.shard.scan.ScanMessages.Budget;
import io.ringstream.shard.scan.ScanMessages.FindNames;
import io.ringstream.shard.scan.ScanMessages.FoundNames;
import io.ringstream.shard.scan.ScanMessages.Scan;
import io.ringstream.shard.scan.ScanMessages.Scope;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Merges the names that each shard finds, and settles those that no shard could verify quickly. */
final class NameSearch {
  private final LinkQueryContext context;
  private final String pattern;
  private final int limit;
  private final Comparator<String> order;
  private final NavigableSet<String> names;
  private boolean complete;

  NameSearch(LinkQueryContext context, String pattern, int limit) {
    this.context = context;
    this.pattern = pattern;
    this.limit = limit;
    order = new NamePattern(pattern).order();
    names = new TreeSet<>(order);
  }

  /** {@code forest} looks names up at the search's watermark or a later one. */
  CompletableFuture<Answer.Search> find(
      Function<List<String>, CompletableFuture<QuerySnapshot>> forest, boolean withMuted) {
    return context
        .forEachShard(this::findOn)
        .thenApply(this::merge)
        .thenCompose(
            unverified ->
                unverified.isEmpty() || withMuted
                    ? completedFuture(unverified)
                    : forest.apply(unverified).thenApply(later -> possible(unverified, later)))
        .thenCompose(this::verify)
        .thenApply(
            _ -> {
              QuerySnapshot at = context.snapshot();
              return new Answer.Search(
                  at.watermark(),
                  at.stale(),
                  at.mutes(),
                  names.stream().limit(limit).toList(),
                  complete && names.size() <= limit);
            });
  }

  private CompletableFuture<FoundNames> findOn(int shard) {
    BiFunction<Scope, Budget, Scan<FoundNames>> request =
        (scope, budget) -> new FindNames(scope, budget, pattern, limit);
    return context
        .ask(shard, request)
        .thenCompose(
            found ->
                found.finished() || !context.hasTime()
                    ? completedFuture(found)
                    : context.askWithAllTime(shard, request));
  }

  private List<String> merge(List<FoundNames> shards) {
    shards.forEach(shard -> names.addAll(shard.names()));
    complete = shards.stream().allMatch(shard -> shard.finished() && !shard.truncated());
    List<String> unverified =
        shards.stream()
            .flatMap(shard -> shard.unverified().stream())
            .filter(name -> !names.contains(name))
            .distinct()
            .sorted(order)
            .toList();
    complete &= unverified.size() <= FindNames.MAX_UNVERIFIED;
    return unverified.stream().limit(FindNames.MAX_UNVERIFIED).toList();
  }

  /**
   * The graph only grows between jobs. So if none has taken effect since, a name that the forest
   * lacks now was no entity before either, and a muted hub is ruled out without reading its links.
   */
  private List<String> possible(List<String> unverified, QuerySnapshot later) {
    return context.hasJobTakenEffectBy(later)
        ? unverified
        : later.entities().stream()
            .filter(entity -> entity.group() != null)
            .map(Answer.Entity::entity)
            .toList();
  }

  private CompletableFuture<Boolean> verify(List<String> unverified) {
    if (unverified.isEmpty() || !context.hasTime()) {
      complete &= unverified.isEmpty();
      return completedFuture(true);
    }
    return context
        .anyLink(unverified.subList(0, 1), List.of())
        .thenCompose(
            probe -> {
              complete &= probe.finished();
              if (probe.link() != null) {
                names.add(unverified.getFirst());
              }
              return verify(unverified.subList(1, unverified.size()));
            });
  }
}
