package io.ringstream.controller.rename;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.MapMaker;
import io.ringstream.metadata.Renaming;
import io.ringstream.watch.WatchLists;
import java.util.List;
import java.util.Map;

/**
 * Works out what watches and predicates miss under a renaming. That takes seconds at the limits, so
 * another loop asks first, and the controller's finds the answers here. Any thread may call.
 */
final class MissedNames {
  private static final int KEPT_RENAMINGS = 4;

  private final LoadingCache<Renaming, Map<WatchLists, WatchGain>> ofLists =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(KEPT_RENAMINGS)
          .build(CacheLoader.from(() -> new MapMaker().weakKeys().makeMap()));

  private final LoadingCache<Question, List<String>> ofPredicates =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(KEPT_RENAMINGS)
          .build(
              CacheLoader.from(
                  it ->
                      StandingPredicate.misses(it.all(), it.renaming(), it.renaming()::examples)));

  private record Question(List<StandingPredicate> all, Renaming renaming) {}

  /** For each predicate that misses a new name, the words that say so. */
  List<String> by(List<StandingPredicate> all, Renaming renaming) {
    return ofPredicates.getUnchecked(new Question(all, renaming));
  }

  WatchGain by(WatchLists lists, Renaming renaming, int featureLevel) {
    return ofLists
        .getUnchecked(renaming)
        .computeIfAbsent(
            lists, _ -> WatchGain.of(lists, renaming, featureLevel, WatchGain.MAX_AT_SITES));
  }
}
