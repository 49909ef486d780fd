package io.ringstream.controller;

import com.google.common.primitives.Longs;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.controller.protocol.UpgradeMessages.RaiseFeatureLevel;
import io.ringstream.controller.reconcile.FlawedForests;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Renaming;
import io.ringstream.metadata.UpgradeReview;
import io.ringstream.platform.codec.FeatureLevels;
import java.util.List;

/** Commits a higher feature level. */
public final class FeatureLevelUpdater {
  private FeatureLevelUpdater() {}

  static void raise(
      NextControllerState pendingState, RaiseFeatureLevel request, Renaming.Source renamings) {
    ClusterMetadata metadata = pendingState.metadata();
    if (request.level() == metadata.featureLevel()) {
      return;
    }
    if (request.level() < metadata.featureLevel()) {
      throw new Refusal(
          Code.CONFLICT,
          "The cluster is at feature level %d, and cannot go back. To run an older release, restore a backup that it made."
              .formatted(metadata.featureLevel()));
    }
    if (!request.able().containsAll(metadata.membership().memberIds())
        || !FeatureLevels.SUPPORTED.includes(request.level())) {
      throw Refusal.unavailable("The members have just changed. Send it again.");
    }
    List<String> missing = MissingFacts.in(pendingState, renamings);
    if (!missing.isEmpty()) {
      throw new Refusal(
          Code.CONFLICT,
          "The upgrade was not finalized, because some facts must be stated first. "
              + String.join(" ", missing));
    }
    finalizeAt(pendingState, request.level());
  }

  /** Raises the level without any check. The links of earlier releases are then reviewed. */
  public static void finalizeAt(NextControllerState pendingState, int level) {
    ClusterMetadata metadata = pendingState.metadata().withFeatureLevel(level);
    if (pendingState.metadata().featureLevel() < FeatureLevels.THIRD
        && level >= FeatureLevels.THIRD) {
      var review =
          new UpgradeReview.Reading(
              Longs.asList(pendingState.positions().clone()),
              metadata.jobs().ended(),
              pendingState.emptyBatches());
      metadata = metadata.withMigration(metadata.inheritance().migration().withReview(review));
    }
    if (pendingState.metadata().featureLevel() == FeatureLevels.THIRD
        && level > FeatureLevels.THIRD) {
      metadata = FlawedForests.markAll(metadata);
    }
    pendingState.revise(metadata);
  }
}
