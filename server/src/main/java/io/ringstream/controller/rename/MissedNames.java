package io.ringstream.controller.rename;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.MapMaker;
import io.ringstream.metadata.Renaming;
import io.ringstream.watch.FollowedNames;
import io.ringstream.watch.PackedNameList;
import io.ringstream.watch.WatchLists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Works out what watches and predicates miss under a renaming. That takes seconds at the limits, so
 * another loop asks first, and the controller's finds the answers here. Any thread may call.
 */
final class MissedNames {
  private static final int KEPT_RENAMINGS = 4;

  private final LoadingCache<Renaming, Map<WatchLists, List<Map.Entry<String, String>>>> ofLists =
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

  /** Each name of a list, with each of its new names that this list lacks. */
  List<Map.Entry<String, String>> by(WatchLists lists, Renaming renaming) {
    return renaming.isEmpty()
        ? List.of()
        : ofLists.getUnchecked(renaming).computeIfAbsent(lists, _ -> lacking(lists, renaming));
  }

  private static List<Map.Entry<String, String>> lacking(WatchLists lists, Renaming renaming) {
    var lacking = new ArrayList<Map.Entry<String, String>>();
    Set<String> added = lists.followed() == null ? Set.of() : lists.followed().added();
    for (PackedNameList list : lists.each()) {
      List<String> names = list.toList();
      // An address that was only followed to one site must be followed to the next too.
      List<String> stated = names.stream().filter(name -> !added.contains(name)).toList();
      FollowedNames.pairsIn(renaming.newNames(names, stated)).stream()
          .filter(pair -> !list.contains(pair.getValue()))
          .filter(pair -> !list.contains(pair.getValue() + "/32"))
          // The name that brought such a machine in goes on matching by itself.
          .filter(pair -> !added.contains(pair.getKey()) || !renaming.isInDoubt(pair.getKey()))
          .forEach(lacking::add);
    }
    return lacking;
  }
}
