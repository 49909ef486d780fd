package io.ringstream.controller.rename;

import io.ringstream.api.Code;
import io.ringstream.api.Policy;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.api.Token;
import io.ringstream.controller.job.HoldUpdater;
import io.ringstream.controller.job.PolicyUpdater;
import io.ringstream.controller.protocol.ControllerMessages.SetHold;
import io.ringstream.controller.protocol.ControllerMessages.SetPolicy;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Retention;
import io.ringstream.metadata.StoredHold;
import io.ringstream.metadata.StoredPolicy;
import io.ringstream.metadata.StoredRestore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Refuses a hold, or a schedule that spares names, if it is known to miss the names which links
 * get. It also tells the status which of them are in doubt.
 */
public final class HoldGuard {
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

  /** The same for a policy. */
  public CompletableFuture<?> prepare(ClusterMetadata metadata, SetPolicy policy) {
    return prepare(metadata, toCheck(metadata, policy));
  }

  private CompletableFuture<?> prepare(ClusterMetadata metadata, List<StandingPredicate> some) {
    return some.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : inBackground.apply(() -> check.problem(metadata, some));
  }

  public void requireNewNames(NextControllerState pendingState, SetHold hold) {
    ClusterMetadata metadata = pendingState.metadata();
    StoredHold known = metadata.retention().holds().get(hold.id());
    boolean isUnchanged = known != null && known.keep().equals(hold.keep());
    if (!isUnchanged || HoldUpdater.confirms(pendingState, hold)) {
      require(metadata, toCheck(metadata, hold));
    }
  }

  public void requireNewNames(NextControllerState pendingState, SetPolicy policy) {
    if (PolicyUpdater.takesEffect(pendingState, policy)) {
      require(pendingState.metadata(), toCheck(pendingState.metadata(), policy));
    }
  }

  private void require(ClusterMetadata metadata, List<StandingPredicate> some) {
    Optional<String> problem = check.problem(metadata, some);
    if (problem.isPresent()) {
      throw new Refusal(Code.CONFLICT, "Nothing was changed. " + problem.get());
    }
  }

  /** A sentence for each doubt, and what the last check found. It starts another if it must. */
  List<String> warnings(ClusterMetadata metadata) {
    Retention kept = metadata.retention().atLevel(metadata.featureLevel());
    var warnings = new ArrayList<String>();
    kept.holds()
        .forEach(
            (id, hold) ->
                Optional.ofNullable(hold.doubt())
                    .ifPresent(doubt -> warnings.add(doubt.warningForHold(id))));
    kept.policies()
        .forEach(
            (id, policy) ->
                Optional.ofNullable(policy.doubt())
                    .ifPresent(doubt -> warnings.add(doubt.warningForPolicy(id))));
    List<StandingPredicate> all = StandingPredicate.keepingLinksIn(metadata);
    List<Object> inputs =
        List.of(all, metadata.naming(), metadata.access().tokens(), metadata.featureLevel());
    if (!all.isEmpty()) {
      if (!inputs.equals(warnedAbout)) {
        warnedAbout = inputs;
        lastProblem = Optional.empty();
        var _ = inBackground.apply(() -> lastProblem = check.problem(metadata, all));
      }
      lastProblem.ifPresent(warnings::add);
    }
    return warnings;
  }

  /** A changed hold answers for all renamings since it was last checked. */
  private static List<StandingPredicate> toCheck(ClusterMetadata metadata, SetHold hold) {
    StoredHold known = metadata.retention().holds().get(hold.id());
    var predicate =
        StandingPredicate.ofHold(
            hold.id(), hold.keep(), known == null ? hold.atMillis() : known.sinceMillis());
    return predicate.readsNames() && !isRestored(metadata, hold) ? List.of(predicate) : List.of();
  }

  /** A schedule that only names what it drops loses nothing by a miss. */
  private static List<StandingPredicate> toCheck(ClusterMetadata metadata, SetPolicy set) {
    StoredPolicy known = metadata.retention().policies().get(set.id());
    long setMillis = known == null ? set.atMillis() : known.sinceMillis();
    return set.policy() instanceof Policy.Schedule schedule
        ? Stream.of(StandingPredicate.ofPolicy(set.id(), schedule.drop(), setMillis))
            .filter(it -> it.readsNames() && it.sparesNames())
            .toList()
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
