package io.ringstream.controller.rename;

import io.ringstream.metadata.Renaming;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.watch.FollowedNames;
import io.ringstream.watch.PackedNameList;
import io.ringstream.watch.WatchLists;
import io.ringstream.watch.WatchLogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a watch needs in order to follow a renaming.
 *
 * @param names each name of a list, with each of its new names that this list lacks
 * @param toAnySite its addresses must from now on match at any site
 */
record WatchGain(List<Map.Entry<String, String>> names, boolean toAnySite) {
  /** Up to this many, an address gains a name for each site, and so alerts once at each. */
  static final int MAX_AT_SITES = 1_000;

  /** Earlier releases can only list the names. More would not fit a watch. */
  private static final int MAX_AT_SITES_BEFORE_FINALIZE = 200_000;

  static WatchGain of(WatchLists lists, Renaming renaming, int featureLevel, int mostAtSites) {
    if (renaming.isEmpty()) {
      return new WatchGain(List.of(), false);
    }
    int most = featureLevel < FeatureLevels.FOURTH ? MAX_AT_SITES_BEFORE_FINALIZE : mostAtSites;
    boolean toAnySite =
        !lists.atAnySite()
            && !lists.isOnGroups()
            && lists.each().stream().anyMatch(it -> renaming.namesAtSites(it.toList()) > most);
    return new WatchGain(
        lacking(lists, toAnySite || lists.atAnySite() ? renaming.forAnySite() : renaming),
        toAnySite);
  }

  boolean isEmpty() {
    return names.isEmpty() && !toAnySite;
  }

  boolean isPossibleAt(int featureLevel) {
    return featureLevel >= (toAnySite ? FeatureLevels.FOURTH : FeatureLevels.THIRD);
  }

  WatchLogRecord.Followed recordFor(String id) {
    return new WatchLogRecord.Followed(id, FollowedNames.of(names), toAnySite);
  }

  /** The words for a watch that lacks this. */
  String describe(String id) {
    return "the watch "
        + id
        + (names.isEmpty() ? " (its addresses at other sites)" : StandingPredicate.shown(names));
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
          // A watch on groups matches no pattern.
          .filter(pair -> !lists.isOnGroups() || !pair.getValue().endsWith(".*"))
          // The name that brought such a machine in goes on matching by itself, except at a site.
          .filter(
              pair ->
                  !added.contains(pair.getKey())
                      || !renaming.isInDoubt(pair.getKey(), pair.getValue())
                      || list.contains(pair.getValue().replaceFirst("[^:]*/", "")))
          .forEach(lacking::add);
    }
    return lacking;
  }
}
