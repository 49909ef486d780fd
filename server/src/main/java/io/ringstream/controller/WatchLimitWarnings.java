package io.ringstream.controller;

import io.ringstream.api.Watch;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.model.search.AnyRealm;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.watch.FoundEntities;
import io.ringstream.watch.LostWebhooks;
import io.ringstream.watch.StoredWatch;
import io.ringstream.watch.WatchState;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Names the watches that leave some matches out, or have lost their webhooks. */
final class WatchLimitWarnings {
  private static final int MAX_WARNINGS = 10;

  private WatchLimitWarnings() {}

  static List<String> of(ClusterMetadata metadata, WatchState state) {
    boolean isFinalized = metadata.featureLevel() >= FeatureLevels.THIRD;
    return state.watches().values().stream()
        .flatMap(
            watch ->
                Stream.concat(
                    of(watch, isFinalized),
                    LostWebhooks.warning(watch, metadata.restore()).stream()))
        .limit(MAX_WARNINGS)
        .toList();
  }

  private static Stream<String> of(StoredWatch watch, boolean isFinalized) {
    if (watch.alertsLeft() == 0 && watch.lists().readsLinks()) {
      return Stream.of(
          "The watch %s has reached its max_alerts, and raises no more. Raise that limit, or remove the watch."
              .formatted(watch.id()));
    } else if (watch.alertsLeft() == 0) {
      return Stream.of(
          String.format(
              Locale.ROOT,
              "The watch %s has no room for more entities that its patterns match, and misses their alerts. One owner's watches may have %,d. Make its patterns narrower or shorten other watches, and set it again.",
              watch.id(),
              FoundEntities.MAX_FOR_AN_OWNER));
    } else if (watch.groupProgress().limited()) {
      return Stream.of(
          String.format(
              Locale.ROOT,
              "The watch %s misses some groups, because over %,d have its min_size or they could not be listed in time. Raise its min_size, or use a narrower view.",
              watch.id(),
              Watch.MAX_LARGE_GROUPS));
    } else if (!isFinalized
        && !watch.lists().isOnGroups()
        && (watch.seeksEntities() || watch.lists().hasPattern(AnyRealm::isPattern))) {
      return Stream.of(
          "Some patterns of the watch %s match only once the upgrade is finalized. Their alerts come then."
              .formatted(watch.id()));
    }
    return Stream.empty();
  }
}
