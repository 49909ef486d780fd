package io.ringstream.controller.rename;

import io.ringstream.api.Restore;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.NameDoubt;
import io.ringstream.metadata.Retention;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.service.Spelling;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives a {@link NameDoubt} to the holds and schedules that read names, in the round that changes
 * any input to naming. No link gets a new name before that round is committed, so every cut that
 * has such a link in its scope also has the doubt.
 */
public final class NameDoubts {
  /** The clocks of two leaders may differ by this much, which the doubts allow for. */
  private static final long SMALL_STEP_MILLIS = 60_000;

  private NameDoubts() {}

  /** Call it after the requests of every round, with the metadata from before that round. */
  public static void reconcile(
      ClusterMetadata before, NextControllerState pendingState, long nowMillis) {
    ClusterMetadata after = pendingState.metadata();
    Retention kept = after.retention();
    if (after.featureLevel() < FeatureLevels.FOURTH
        || (kept.holds().isEmpty() && kept.policies().isEmpty())) {
      return;
    }
    // The cluster's time may be put back, and the next links then look older.
    if (kept.doubts().anyMatch(it -> !it.putBackTo(nowMillis + SMALL_STEP_MILLIS).equals(it))) {
      kept = kept.withDoubts(it -> it == null ? null : it.putBackTo(nowMillis));
    }
    if (before.featureLevel() < FeatureLevels.FOURTH) {
      kept = kept.withDoubts(NameDoubt.ofEveryLink("an upgrade")::and);
    }
    var doubts = new ArrayList<>(NamingChanges.between(before, after, nowMillis));
    if (isRestoring(before, after)) {
      // A backup has neither the doubts of its holds, nor all that shaped its names.
      doubts.addFirst(NameDoubt.ofEveryLink("a restore"));
    }
    if (!doubts.isEmpty()) {
      outdateRequests(pendingState, nowMillis);
    }
    revise(pendingState, kept, doubts);
  }

  /** For the spellings that the metadata has no room to note, each time that they are used. */
  public static void noteUnlisted(
      NextControllerState pendingState, List<Spelling> used, long nowMillis) {
    if (pendingState.metadata().featureLevel() >= FeatureLevels.FOURTH && !used.isEmpty()) {
      outdateRequests(pendingState, nowMillis);
      revise(
          pendingState,
          pendingState.metadata().retention(),
          used.stream().map(it -> NamingChanges.of(it, nowMillis)).toList());
    }
  }

  /** A request that was written before a change must not end the doubt which that change gives. */
  private static void outdateRequests(NextControllerState pendingState, long changeId) {
    if (isRunning(pendingState.metadata().restore())) {
      // All stays in doubt until it ends, and its own requests must not be refused.
      return;
    }
    for (StandingPredicate it : StandingPredicate.keepingLinksIn(pendingState.metadata())) {
      pendingState
          .revisions()
          .accept((it.isHold() ? "/v1/holds/" : "/v1/policies/") + it.id(), changeId);
    }
  }

  private static boolean isRunning(@Nullable StoredRestore restore) {
    return restore != null && restore.state() == Restore.State.RUNNING;
  }

  private static boolean isRestoring(ClusterMetadata before, ClusterMetadata after) {
    return isRunning(after.restore()) || !Objects.equals(before.restore(), after.restore());
  }

  private static void revise(
      NextControllerState pendingState, Retention kept, List<NameDoubt> doubts) {
    Retention next = kept;
    for (NameDoubt doubt : doubts) {
      next = next.withDoubts(doubt::and);
    }
    ClusterMetadata metadata = pendingState.metadata();
    if (!next.equals(metadata.retention())) {
      pendingState.revise(metadata.withHolds(next.holds()).withPolicies(next.policies()));
    }
  }
}
