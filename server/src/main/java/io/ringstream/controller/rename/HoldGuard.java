package io.ringstream.controller.rename;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.api.Token;
import io.ringstream.controller.protocol.ControllerMessages.SetHold;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.StoredHold;
import io.ringstream.metadata.StoredRestore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Refuses a hold that would miss the names which links get, and every cut while a hold does. A
 * logon or a request can rename entities without anybody's leave, but it does so in the metadata
 * before its links are saved. So the check of a cut sees every renaming within that cut's scope.
 */
public final class HoldGuard {
  private static final String NO_CUT = "No cut is accepted until the holds are mended. ";

  private final HoldCheck check;
  private final Function<Runnable, CompletableFuture<?>> inBackground;
  private List<Object> warnedAbout = List.of();
  private volatile Optional<String> lastProblem = Optional.empty();

  HoldGuard(HoldCheck check, Function<Runnable, CompletableFuture<?>> inBackground) {
    this.check = check;
    this.inBackground = inBackground;
  }

  /** Does the slow part of {@link #requireNewNames} on another loop. */
  public CompletableFuture<?> prepare(ClusterMetadata metadata, SetHold hold) {
    return prepare(metadata, toCheck(metadata, hold));
  }

  /** Does the slow part of {@link #requireNoneMisses} on another loop. */
  public CompletableFuture<?> prepareCut(ClusterMetadata metadata) {
    return prepare(metadata, StandingPredicate.holdsIn(metadata));
  }

  private CompletableFuture<?> prepare(ClusterMetadata metadata, List<StandingPredicate> holds) {
    return holds.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : inBackground.apply(() -> check.problem(metadata, holds));
  }

  public void requireNewNames(ClusterMetadata metadata, SetHold hold) {
    refuse("Nothing was changed. ", check.problem(metadata, toCheck(metadata, hold)));
  }

  public void requireNoneMisses(ClusterMetadata metadata) {
    requireNoneMisses(metadata, NO_CUT);
  }

  void requireNoneMisses(ClusterMetadata metadata, String outcome) {
    refuse(outcome, check.problem(metadata));
  }

  /** What the last check found. It starts another if the holds or the names may have changed. */
  Optional<String> warning(ClusterMetadata metadata) {
    List<Object> inputs =
        List.of(
            metadata.retention().holds(),
            metadata.naming(),
            metadata.access().tokens(),
            metadata.featureLevel());
    if (metadata.retention().holds().isEmpty()) {
      return Optional.empty();
    } else if (!inputs.equals(warnedAbout)) {
      warnedAbout = inputs;
      var _ = inBackground.apply(() -> lastProblem = check.problem(metadata));
    }
    return lastProblem.map(problem -> NO_CUT + problem);
  }

  /** Call it after a revocation, which cannot be refused, and takes a token's site with it. */
  public void keepProtecting(
      ClusterMetadata before, NextControllerState pendingState, long nowMillis) {
    ClusterMetadata after = pendingState.metadata();
    if (!check.renameAlike(before, after) && check.problem(before).isPresent()) {
      pendingState.reviseUrgently(after.withHolds(HoldCheck.withStandIn(after, nowMillis)));
    }
  }

  private static void refuse(String outcome, Optional<String> problem) {
    if (problem.isPresent()) {
      throw new Refusal(Code.CONFLICT, outcome + problem.get());
    }
  }

  /** A changed hold answers for all renamings since it was last checked. */
  private static List<StandingPredicate> toCheck(ClusterMetadata metadata, SetHold hold) {
    StoredHold known = metadata.retention().holds().get(hold.id());
    var predicate =
        StandingPredicate.ofHold(
            hold.id(), hold.keep(), known == null ? hold.atMillis() : known.sinceMillis());
    boolean isUnchanged = known != null && known.keep().equals(hold.keep());
    return predicate.readsNames() && !isUnchanged && !isRestored(metadata, hold)
        ? List.of(predicate)
        : List.of();
  }

  /** A backup's holds come back whatever they miss. */
  private static boolean isRestored(ClusterMetadata metadata, SetHold hold) {
    StoredRestore restore = metadata.restore();
    return restore != null
        && restore.progress().step() != Restore.Step.FINISHED
        && hold.author().role() == Token.Role.ADMIN;
  }
}
