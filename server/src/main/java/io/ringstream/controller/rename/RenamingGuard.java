package io.ringstream.controller.rename;

import com.google.common.base.Suppliers;
import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Renaming;
import io.ringstream.metadata.Spellings;
import io.ringstream.metadata.StoredRestore;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.watch.FollowedNames;
import io.ringstream.watch.StoredWatch;
import io.ringstream.watch.WatchLogRecord;
import io.ringstream.watch.WatchState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Gives each watch the new names of its entities, in the round that renames them. It refuses a
 * renaming that a watch cannot follow, or that a mute or a view would miss.
 */
public final class RenamingGuard {
  /** What fits a log entry beside the list of assets and the round's jobs. */
  private static final int MAX_BYTES_IN_A_ROUND = 256 << 10;

  private static final int MAX_NAMED = 10;
  private static final String REMEDY =
      "Set each again with both the old and the new names. For a mute, order another with the new ones. In a predicate, write a name such as account:root@* as startsWith('account:root@')";

  private final Renaming.Source source;
  private final WatchFollower.Room room;
  private final EventLoop loop;
  private final EventLoop background;
  private final MissedNames missed = new MissedNames();
  private final HoldGuard holds;
  private final WatchFollower follower;
  private List<Object> warnedAbout = List.of();
  private List<String> predicateMisses = List.of();

  public RenamingGuard(
      Renaming.Source source,
      WatchFollower.Room room,
      EventLoop loop,
      EventLoop background,
      ClusterMetadata metadata,
      WatchState watches) {
    this.source = source;
    this.room = room;
    this.loop = loop;
    this.background = background;
    this.holds = new HoldGuard(new HoldCheck(source), this::inBackground);
    this.follower = new WatchFollower(source, room, loop, background, metadata, watches);
  }

  public WatchFollower follower() {
    return follower;
  }

  public Renaming.Source source() {
    return source;
  }

  public HoldGuard holds() {
    return holds;
  }

  /** What the predicates would miss once the upgrade is finalized, and how to mend them. */
  public static List<String> missedAfterFinalize(Renaming.Source source, ClusterMetadata metadata) {
    Renaming renaming = source.between(metadata, metadata.withFeatureLevel(FeatureLevels.THIRD));
    List<String> misses =
        StandingPredicate.misses(
            StandingPredicate.shapingGroupsIn(metadata), renaming, renaming::examples);
    var sentences = new ArrayList<String>();
    if (!misses.isEmpty()) {
      sentences.add(
          "Local accounts will get their machines as realms, and addresses in tables may get a prefix. These would miss the new names: %s. %s."
              .formatted(listed(misses), REMEDY));
    }
    return sentences;
  }

  /**
   * Does the slow part of a change's check on another loop. Call it first, and make the change when
   * it completes, which is on the controller's loop. It decides nothing, and the leader may have
   * changed by then.
   */
  public CompletableFuture<?> prepare(
      ControllerState state, UnaryOperator<ClusterMetadata> change) {
    ClusterMetadata next;
    try {
      next = change.apply(state.metadata());
    } catch (Refusal _) {
      // The decision refuses it, after it has checked the request's revision.
      return CompletableFuture.completedFuture(true);
    }
    Renaming renaming = source.between(state.metadata(), next);
    List<StandingPredicate> predicates = StandingPredicate.shapingGroupsIn(state.metadata());
    if (renaming.isEmpty() || (predicates.isEmpty() && state.watches().watches().isEmpty())) {
      return CompletableFuture.completedFuture(true);
    }
    return inBackground(
        () -> {
          missed.by(predicates, renaming);
          for (StoredWatch watch : state.watches().watches().values()) {
            missed.by(watch.lists(), renaming, next.featureLevel());
          }
        });
  }

  private CompletableFuture<?> inBackground(Runnable work) {
    var done = new CompletableFuture<Boolean>();
    loop.when(
        background.submit(
            () -> {
              work.run();
              return CompletableFuture.completedFuture(true);
            }),
        done::complete,
        done::completeExceptionally);
    return done;
  }

  /** Changes the metadata, or throws the refusal. */
  public void revise(NextControllerState pendingState, ClusterMetadata next) {
    rename(pendingState, next, () -> pendingState.revise(next));
  }

  /** Runs a change that leads to the metadata {@code next}, or throws the refusal. */
  public void rename(NextControllerState pendingState, ClusterMetadata next, Runnable change) {
    ClusterMetadata metadata = pendingState.metadata();
    if (next == metadata) {
      change.run();
      return;
    }
    Renaming renaming = source.between(metadata, next);
    StoredRestore restore = metadata.restore();
    // A restore brings the mutes and the assets, and both are as they were in the backup.
    if (renaming.isEmpty()
        || (restore != null && restore.progress().step() == Restore.Step.PREPARING)) {
      change.run();
      return;
    }
    var missing = new ArrayList<>(missed.by(StandingPredicate.shapingGroupsIn(metadata), renaming));
    var records = new ArrayList<WatchLogRecord.Followed>();
    WatchState state = pendingState.watches();
    int bytes = 0;
    for (StoredWatch watch : pendingState.watches().watches().values()) {
      WatchGain gain = missed.by(watch.lists(), renaming, next.featureLevel());
      if (gain.isEmpty()) {
        continue;
      }
      FollowedNames followed = watch.lists().followed();
      Supplier<Set<String>> added =
          Suppliers.memoize(() -> followed == null ? Set.of() : followed.added());
      List<Map.Entry<String, String>> inDoubt =
          gain.names().stream()
              .filter(pair -> renaming.isInDoubt(pair.getKey(), pair.getValue()))
              .filter(pair -> !added.get().contains(pair.getKey()))
              .toList();
      records.add(gain.recordFor(watch.id()));
      state = state.apply(records.getLast());
      bytes += records.getLast().names().bytes();
      if (!inDoubt.isEmpty()
          || bytes > MAX_BYTES_IN_A_ROUND
          || !gain.isPossibleAt(metadata.featureLevel())
          || !room.fits(state, watch.id())) {
        missing.add(
            (inDoubt.isEmpty() ? gain : new WatchGain(inDoubt, false)).describe(watch.id()));
      }
    }
    if (!missing.isEmpty()) {
      throw new Refusal(
          Code.CONFLICT,
          "Nothing was changed, because new links would get names that these miss: %s. %s. Then repeat this change."
              .formatted(listed(missing), REMEDY));
    }
    change.run();
    records.forEach(record -> WatchFollower.follow(pendingState, record));
  }

  /** Call it after the requests of every round. */
  public void reconcile(NextControllerState pendingState) {
    follower.reconcile(pendingState);
  }

  /** Names the watches and predicates that have a name which new links do not have. */
  public List<String> warnings(ClusterMetadata metadata) {
    var warnings = new ArrayList<String>();
    List<String> deaf = follower.missed();
    if (!deaf.isEmpty()) {
      warnings.add(
          "New links have names that these miss: %s. Add those names. A watch gets them by itself if it has room, and no upgrade is under way."
              .formatted(listed(deaf)));
    }
    warnings.addAll(holds.warnings(metadata));
    List<String> senders =
        Spellings.in(metadata).sendersWithoutRoom().stream().filter(it -> !it.isEmpty()).toList();
    if (!senders.isEmpty()) {
      warnings.add(
          "%s follow no further sites and realms in the requests of %s, which have stated too many. State them on tokens."
              .formatted(
                  metadata.featureLevel() < FeatureLevels.FOURTH ? "Watches" : "Watches on groups",
                  listed(senders)));
    }
    List<StandingPredicate> predicates = StandingPredicate.shapingGroupsIn(metadata);
    if (!predicates.isEmpty()) {
      long oldestMillis =
          predicates.stream().mapToLong(StandingPredicate::setMillis).min().orElseThrow();
      Renaming renaming = source.inForce(metadata, oldestMillis);
      if (!warnedAbout.equals(List.of(predicates, renaming))) {
        warnedAbout = List.of(predicates, renaming);
        predicateMisses = StandingPredicate.misses(predicates, renaming, _ -> Stream.empty());
      }
      if (!predicateMisses.isEmpty()) {
        warnings.add(
            "New links have names that these miss: %s. %s."
                .formatted(listed(predicateMisses), REMEDY));
      }
    }
    return warnings;
  }

  static String listed(List<String> all) {
    return String.join("; ", all.subList(0, Math.min(MAX_NAMED, all.size())))
        + (all.size() > MAX_NAMED ? "; and " + (all.size() - MAX_NAMED) + " more" : "");
  }
}
