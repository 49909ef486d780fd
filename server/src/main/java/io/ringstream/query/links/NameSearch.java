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
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the names that each shard finds, and settles those that no shard could verify quickly. The
 * list ends before the first key about which anything is in doubt, so it has no holes.
 */
final class NameSearch {
  private final LinkQueryContext context;
  private final String pattern;
  private final int limit;
  private final NamePattern keys;
  private final NavigableMap<byte[], String> names = new TreeMap<>(Arrays::compareUnsigned);

  /** Names from this key on may be missing. */
  private byte @Nullable [] endKey;

  NameSearch(LinkQueryContext context, String pattern, int limit) {
    this.context = context;
    this.pattern = pattern;
    this.limit = limit;
    keys = new NamePattern(pattern);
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
                  beforeEnd(names).limit(limit).toList(),
                  endKey == null && names.size() <= limit);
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
    var doubtful = new TreeMap<byte[], String>(Arrays::compareUnsigned);
    for (FoundNames shard : shards) {
      shard.names().forEach(name -> names.put(keys.keyOf(name), name));
      shard.unverified().forEach(name -> doubtful.put(keys.keyOf(name), name));
      if (shard.endKey() != null) {
        endBefore(shard.endKey());
      }
    }
    doubtful.keySet().removeIf(names::containsKey);
    List<String> unverified = beforeEnd(doubtful).toList();
    if (unverified.size() > FindNames.MAX_UNVERIFIED) {
      endBefore(keys.keyOf(unverified.get(FindNames.MAX_UNVERIFIED)));
    }
    return unverified.stream().limit(FindNames.MAX_UNVERIFIED).toList();
  }

  private void endBefore(byte[] key) {
    if (endKey == null || Arrays.compareUnsigned(key, endKey) < 0) {
      endKey = key;
    }
  }

  private Stream<String> beforeEnd(NavigableMap<byte[], String> byKey) {
    return (endKey == null ? byKey : byKey.headMap(endKey)).values().stream();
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
    if (unverified.isEmpty()) {
      return completedFuture(true);
    }
    byte[] key = keys.keyOf(unverified.getFirst());
    if (!context.hasTime()) {
      endBefore(key);
      return completedFuture(true);
    }
    return context
        .anyLink(unverified.subList(0, 1), List.of())
        .thenCompose(
            probe -> {
              if (probe.link() != null) {
                names.put(key, unverified.getFirst());
              } else if (!probe.finished()) {
                endBefore(key);
                return completedFuture(true);
              }
              return verify(unverified.subList(1, unverified.size()));
            });
  }
}
