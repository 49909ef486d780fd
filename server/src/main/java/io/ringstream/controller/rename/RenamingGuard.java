package io.ringstream.controller.rename;

import io.ringstream.api.Code;
import io.ringstream.api.Refusal;
import io.ringstream.api.Restore;
import io.ringstream.controller.state.AuditEntryBuilder;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.IngestFile;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each watch the new names of its entities, in the round that renames them. It refuses a
 * renaming that a watch cannot follow, or that a mute or a view would miss.
 */
public final class RenamingGuard {
  /** What fits a log entry beside the list of assets and the round's jobs. */
  private static final int MAX_BYTES_IN_A_ROUND = 256 << 10;

  /** Reading the assets and every watch must not slow the first rounds of a new leader. */
  private static final long FIRST_CHECK_MILLIS = 10_000;

  /** A round that has read this many watched names leaves the other watches to the next. */
  private static final int NAMES_IN_A_ROUND = 100_000;

  private static final int MAX_NAMED = 10;
  private static final String REMEDY =
      "Set each again with both the old and the new names. For a mute, order another with the new ones. In a predicate, write a name such as account:root@* as startsWith('account:root@')";

  private final Renaming.Source source;
  private final BiPredicate<WatchState, String> fits;
  private final EventLoop loop;
  private final EventLoop background;
  private final MissedNames missed = new MissedNames();
  private final HoldGuard holds;
  private final long firstCheckMillis;

  /** By watch, its revision at its last check against {@link #inForce}. */
  private final Map<String, Long> checked = new HashMap<>();

  /** By watch, what it misses because it could not follow. */
  private final Map<String, String> deaf = new TreeMap<>();

  private ClusterMetadata seen;
  private @Nullable Renaming inForce;
  private long watchRevision;
  private boolean isPaused = true;
  private List<Object> warnedAbout = List.of();
  private List<String> predicateMisses = List.of();

  /** {@code fits} says whether that watch is within the limits, in that state. */
  public RenamingGuard(
      Renaming.Source source,
      BiPredicate<WatchState, String> fits,
      EventLoop loop,
      EventLoop background,
      ClusterMetadata metadata,
      WatchState watches) {
    this.source = source;
    this.fits = fits;
    this.loop = loop;
    this.background = background;
    this.holds = new HoldGuard(new HoldCheck(source), this::inBackground);
    this.firstCheckMillis = loop.nowMillis() + FIRST_CHECK_MILLIS;
    this.seen = metadata;
    this.watchRevision = watches.revision();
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
            missed.by(watch.lists(), renaming);
            missed.by(watch.lists(), source.since(next, watch.setAtMillis()));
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
      List<Map.Entry<String, String>> lacking = missed.by(watch.lists(), renaming);
      if (lacking.isEmpty()) {
        continue;
      }
      List<Map.Entry<String, String>> inDoubt =
          lacking.stream().filter(pair -> renaming.isInDoubt(pair.getKey())).toList();
      records.add(new WatchLogRecord.Followed(watch.id(), FollowedNames.of(lacking)));
      state = state.apply(records.getLast());
      bytes += records.getLast().names().bytes();
      if (!inDoubt.isEmpty()
          || bytes > MAX_BYTES_IN_A_ROUND
          || !canFollow(metadata, state, watch.id())) {
        missing.add(describe(watch, inDoubt.isEmpty() ? lacking : inDoubt));
      }
    }
    if (!missing.isEmpty()) {
      throw new Refusal(
          Code.CONFLICT,
          "Nothing was changed, because new links would get names that these miss: %s. %s. Then repeat this change."
              .formatted(listed(missing), REMEDY));
    }
    change.run();
    records.forEach(record -> follow(pendingState, record));
  }

  /**
   * Call it after the requests of every round. It covers what cannot be refused: a new watch, a
   * realm's first logon, a request's new spelling, a token's creation or revocation, and the end of
   * an upgrade.
   */
  public void reconcile(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    if (pendingState.watches().watches().isEmpty()) {
      deaf.clear();
      return;
    }
    if (metadata != seen || inForce == null) {
      Renaming earlier = inForce == null ? source.inForce(seen) : inForce;
      inForce = source.inForce(metadata);
      if (!inForce.equals(earlier)
          || metadata.featureLevel() != seen.featureLevel()
          || !Objects.equals(spellingsIn(metadata), spellingsIn(seen))) {
        checked.clear();
        watchRevision = -1;
      }
      if (seen.featureLevel() < FeatureLevels.THIRD
          && metadata.featureLevel() >= FeatureLevels.THIRD) {
        pendingState.watches().searchesForAnyRealm().forEach(pendingState::change);
      }
      seen = metadata;
    }
    if (watchRevision != pendingState.watches().revision()
        || (isPaused && loop.nowMillis() >= firstCheckMillis)) {
      isPaused = false;
      if (watchRevision >= 0) {
        // A change of another watch may have made room.
        checked.keySet().removeAll(deaf.keySet());
      }
      followInForce(pendingState);
    }
  }

  /** Names the watches and predicates that have a name which new links do not have. */
  public List<String> warnings(ClusterMetadata metadata) {
    var warnings = new ArrayList<String>();
    if (!deaf.isEmpty()) {
      warnings.add(
          "New links have names that these miss: %s. Add those names. A watch gets them by itself if it has room, and no upgrade is under way."
              .formatted(listed(List.copyOf(deaf.values()))));
    }
    warnings.addAll(holds.warnings(metadata));
    List<String> senders = Spellings.in(metadata).sendersWithoutRoom();
    if (!senders.isEmpty()) {
      warnings.add(
          "Watches follow no further sites and realms in the requests of %s, which have stated too many. State them on tokens."
              .formatted(listed(senders)));
    }
    List<StandingPredicate> predicates = StandingPredicate.shapingGroupsIn(metadata);
    if (!predicates.isEmpty()) {
      Renaming renaming = source.inForce(metadata);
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

  private static @Nullable IngestFile spellingsIn(ClusterMetadata metadata) {
    return metadata.naming().ingestFiles().get(IngestFile.SPELLINGS);
  }

  private void followInForce(NextControllerState pendingState) {
    Map<String, StoredWatch> watches = pendingState.watches().watches();
    checked.keySet().retainAll(watches.keySet());
    deaf.keySet().retainAll(watches.keySet());
    watchRevision = pendingState.watches().revision();
    int room = MAX_BYTES_IN_A_ROUND / 2;
    int names = 0;
    for (StoredWatch watch : watches.values()) {
      if (room <= 0 || names >= NAMES_IN_A_ROUND) {
        watchRevision = -1;
        return;
      } else if (checked.getOrDefault(watch.id(), -1L) == watch.revision()) {
        continue;
      }
      checked.put(watch.id(), watch.revision());
      deaf.remove(watch.id());
      Renaming renaming = source.since(pendingState.metadata(), watch.setAtMillis());
      names += renaming.isEmpty() ? 0 : watch.lists().names();
      List<Map.Entry<String, String>> lacking = missed.by(watch.lists(), renaming);
      if (lacking.isEmpty()) {
        continue;
      }
      var all = new WatchLogRecord.Followed(watch.id(), FollowedNames.of(lacking));
      if (canFollow(pendingState.metadata(), pendingState.watches().apply(all), watch.id())) {
        // This changes the revision, so the next round goes on with what is left.
        FollowedNames some = all.names().first(room);
        follow(pendingState, new WatchLogRecord.Followed(watch.id(), some));
        room -= some.bytes();
      } else {
        deaf.put(watch.id(), describe(watch, lacking));
      }
    }
  }

  private boolean canFollow(ClusterMetadata metadata, WatchState after, String id) {
    return metadata.featureLevel() >= FeatureLevels.THIRD && fits.test(after, id);
  }

  private static void follow(NextControllerState pendingState, WatchLogRecord.Followed record) {
    pendingState.change(record);
    pendingState
        .audit()
        .record(
            AuditEntryBuilder.CLUSTER,
            "watch.followed",
            record.id(),
            record.names().pairs().size() + " names");
  }

  private static String describe(StoredWatch watch, List<Map.Entry<String, String>> lacking) {
    return "the watch " + watch.id() + StandingPredicate.shown(lacking);
  }

  static String listed(List<String> all) {
    return String.join("; ", all.subList(0, Math.min(MAX_NAMED, all.size())))
        + (all.size() > MAX_NAMED ? "; and " + (all.size() - MAX_NAMED) + " more" : "");
  }
}
