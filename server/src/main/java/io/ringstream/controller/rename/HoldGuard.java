package io.ringstream.controller.rename;

import static io.ringstream.controller.rename.RenamingGuard.listed;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.api.Token;
import io.ringstream.controller.protocol.ControllerMessages.SetHold;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Renaming;
import io.ringstream.metadata.StoredHold;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.platform.codec.FeatureLevels;
import java.util.ArrayList;
import java.util.LinkedHashMap;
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
  static final String UNTRACEABLE =
      "nobody can tell whether a hold keeps those if it tests a name's length, or joins or compares it with other fields";
  static final String UNTRACEABLE_REMEDY =
      "Set it again so that it compares names only with fixed texts, or tag its links and hold the tag";

  private static final String NO_CUT = "No cut is accepted until the holds are mended. ";
  private static final String REMEDY =
      "Write both names, as in [src, dst].exists(e, e in ['OLD', 'NEW']), and a name such as account:root@* as e.startsWith('account:root@'). Or tag the stored links, and hold the tag.";

  private final Renaming.Source source;
  private final Function<Runnable, CompletableFuture<?>> inBackground;
  private final MissedNames missed = new MissedNames();
  private List<Object> warnedAbout = List.of();
  private volatile Optional<String> lastProblem = Optional.empty();

  HoldGuard(Renaming.Source source, Function<Runnable, CompletableFuture<?>> inBackground) {
    this.source = source;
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
        : inBackground.apply(() -> problem(metadata, holds));
  }

  public void requireNewNames(ClusterMetadata metadata, SetHold hold) {
    refuse("Nothing was changed. ", problem(metadata, toCheck(metadata, hold)));
  }

  public void requireNoneMisses(ClusterMetadata metadata) {
    requireNoneMisses(metadata, NO_CUT);
  }

  void requireNoneMisses(ClusterMetadata metadata, String outcome) {
    refuse(outcome, problem(metadata));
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
      inBackground.apply(() -> lastProblem = problem(metadata));
    }
    return lastProblem.map(problem -> NO_CUT + problem);
  }

  Optional<String> problem(ClusterMetadata metadata) {
    return problem(metadata, StandingPredicate.holdsIn(metadata));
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

  private Optional<String> problem(ClusterMetadata metadata, List<StandingPredicate> holds) {
    if (holds.isEmpty()) {
      return Optional.empty();
    }
    // The completing of local accounts is left out, or no cluster would take an untraceable hold.
    ClusterMetadata uncompleted = metadata.withFeatureLevel(FeatureLevels.SECOND);
    var untraceable = new ArrayList<String>();
    var byRenaming = new LinkedHashMap<Renaming, List<StandingPredicate>>();
    for (StandingPredicate hold : holds) {
      if (!hold.isTraceable() && !source.forHolds(uncompleted, hold.setMillis()).isEmpty()) {
        untraceable.add(hold.id());
      }
      byRenaming
          .computeIfAbsent(source.forHolds(metadata, hold.setMillis()), _ -> new ArrayList<>())
          .add(hold);
    }
    if (!untraceable.isEmpty()) {
      return Optional.of(
          "Assets, sites, realms or tables' titles give links other names, and %s, as these do: %s. %s."
              .formatted(UNTRACEABLE, listed(untraceable), UNTRACEABLE_REMEDY));
    }
    var misses = new ArrayList<String>();
    byRenaming.forEach((renaming, some) -> misses.addAll(missed.by(some, renaming)));
    return misses.isEmpty()
        ? Optional.empty()
        : Optional.of("Links get names that these miss: %s. %s".formatted(listed(misses), REMEDY));
  }
}
