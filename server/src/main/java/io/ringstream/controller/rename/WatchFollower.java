package io.ringstream.controller.rename;

import io.ringstream.api.Restore;
import io.ringstream.controller.state.AuditEntryBuilder;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.IngestFile;
import io.ringstream.metadata.Renaming;
import io.ringstream.metadata.Spellings;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.service.Spelling;
import io.ringstream.watch.FollowedNames;
import io.ringstream.watch.StoredWatch;
import io.ringstream.watch.WatchLogRecord;
import io.ringstream.watch.WatchState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives each watch the names that its entities have under the settings in force. That covers what
 * cannot be refused: a new watch, a realm's first logon, a request's new spelling, a token's
 * creation or revocation, and the end of an upgrade. A round reads only short watches itself.
 */
public final class WatchFollower {
  /** What fits a log entry beside the list of assets and the round's jobs. */
  private static final int MAX_BYTES_IN_A_ROUND = 128 << 10;

  /** Reading the assets and every watch must not slow the first rounds of a new leader. */
  private static final long FIRST_CHECK_MILLIS = 10_000;

  private static final int NAMES_IN_A_ROUND = 5_000;

  /** Reading the settings for a watch costs as much as this many of its names. */
  private static final int NAMES_FOR_A_WATCH = 100;

  /** A longer list of assets, once compressed, is not read in a round. */
  private static final int SHORT_ASSETS_BYTES = 8 << 10;

  private final Renaming.Source source;
  private final Room room;
  private final EventLoop loop;
  private final EventLoop background;
  private final long firstCheckMillis;

  /** By watch, its revision at its last check against the settings in {@link #seen}. */
  private final Map<String, Long> checked = new HashMap<>();

  /** By watch, what it misses because it could not follow. */
  private final Map<String, String> deaf = new TreeMap<>();

  private ClusterMetadata seen;
  private long watchRevision;
  private boolean isPaused = true;
  private boolean isBehind = true;
  private boolean isWorking;
  private @Nullable Step prepared;

  /** The limits on watches. Any thread may ask. */
  public interface Room {
    boolean fits(WatchState state, String id);

    /** Whether the watch's owner is within its own part of them. */
    boolean fitsOwner(WatchState state, String id, ClusterMetadata metadata);
  }

  /** What that watch gains next under those settings, or else what it misses, if anything. */
  private record Step(
      StoredWatch watch,
      ClusterMetadata settings,
      long stateRevision,
      WatchLogRecord.@Nullable Followed record,
      @Nullable String missed) {}

  WatchFollower(
      Renaming.Source source,
      Room room,
      EventLoop loop,
      EventLoop background,
      ClusterMetadata metadata,
      WatchState watches) {
    this.source = source;
    this.room = room;
    this.loop = loop;
    this.background = background;
    this.firstCheckMillis = loop.nowMillis() + FIRST_CHECK_MILLIS;
    this.seen = metadata;
    this.watchRevision = watches.revision();
  }

  /** Whether some watch may yet gain a name. A job that could end its match must wait. */
  public boolean holdsBackJobs(NextControllerState pendingState) {
    isPaused = false;
    return !pendingState.watches().watches().isEmpty()
        && !isRestoring(pendingState.metadata())
        && (isBehind || watchRevision != pendingState.watches().revision());
  }

  List<String> missed() {
    return List.copyOf(deaf.values());
  }

  void reconcile(NextControllerState pendingState) {
    Map<String, StoredWatch> watches = pendingState.watches().watches();
    if (!watches.isEmpty() && !nameAlike(seen, pendingState.metadata())) {
      noteChange(pendingState);
      checked.clear();
      isBehind = true;
      isPaused = false;
    }
    seen = pendingState.metadata();
    if (watchRevision != pendingState.watches().revision()) {
      checked.keySet().retainAll(watches.keySet());
      deaf.keySet().retainAll(watches.keySet());
      // A change of another watch may have made room.
      checked.keySet().removeAll(deaf.keySet());
      isBehind = true;
      isPaused = false;
    }
    if (isBehind && !isRestoring(seen) && (!isPaused || loop.nowMillis() >= firstCheckMillis)) {
      isBehind = !catchUp(pendingState);
    }
    watchRevision = pendingState.watches().revision();
  }

  /** What the first watches gain must not take the room of the backup's later ones. */
  private static boolean isRestoring(ClusterMetadata metadata) {
    return metadata.restore() != null && metadata.restore().state() == Restore.State.RUNNING;
  }

  private static boolean nameAlike(ClusterMetadata one, ClusterMetadata other) {
    return one == other
        || (one.featureLevel() == other.featureLevel()
            && one.naming().equals(other.naming())
            && one.access().tokens().equals(other.access().tokens()));
  }

  private void noteChange(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    if (seen.featureLevel() < FeatureLevels.THIRD
        && metadata.featureLevel() >= FeatureLevels.THIRD) {
      pendingState.watches().searchesForAnyRealm().forEach(pendingState::change);
    }
    List<Spelling> spellings = source.spellingsOf(seen, metadata);
    if (!spellings.isEmpty()) {
      long newestMillis =
          pendingState.watches().watches().values().stream()
              .mapToLong(StoredWatch::setAtMillis)
              .max()
              .orElseThrow();
      pendingState.revise(
          Spellings.in(metadata).renewing(spellings, newestMillis).storedIn(metadata));
    }
  }

  /** Returns whether every watch has been checked. */
  private boolean catchUp(NextControllerState pendingState) {
    IngestFile assets = seen.naming().ingestFiles().get(IngestFile.ASSETS);
    boolean hasFewAssets = assets == null || assets.zstd().length <= SHORT_ASSETS_BYTES;
    int namesLeft = NAMES_IN_A_ROUND;
    int bytesLeft = MAX_BYTES_IN_A_ROUND;
    boolean isDone = true;
    for (String id : pendingState.watches().watches().keySet()) {
      StoredWatch watch = pendingState.watches().watches().get(id);
      while (watch != null && checked.getOrDefault(id, -1L) != watch.revision()) {
        int names = NAMES_FOR_A_WATCH + watch.lists().names();
        Step step = bytesLeft > 0 ? takePrepared(watch) : null;
        if (step == null && bytesLeft > 0 && hasFewAssets && names <= namesLeft) {
          namesLeft -= names;
          step = nextStep(watch, seen, pendingState.watches());
        } else if (step == null) {
          if (!hasFewAssets || names > NAMES_IN_A_ROUND) {
            prepare(watch, pendingState.watches());
          }
          isDone = false;
          break;
        }
        bytesLeft -= take(step, pendingState);
        watch = pendingState.watches().watches().get(id);
      }
    }
    return isDone;
  }

  /** Returns how many bytes it adds to the round. */
  private int take(Step step, NextControllerState pendingState) {
    String id = step.watch().id();
    WatchLogRecord.Followed record = step.record();
    WatchState state = pendingState.watches();
    if (record == null) {
      checked.put(id, step.watch().revision());
      deaf.compute(id, (_, _) -> step.missed());
    } else if (step.stateRevision() == state.revision() || room.fits(state.apply(record), id)) {
      follow(pendingState, record);
      return record.names().bytes();
    }
    return 0;
  }

  private @Nullable Step takePrepared(StoredWatch watch) {
    Step step = prepared;
    if (step == null || !step.watch().id().equals(watch.id())) {
      return null;
    }
    prepared = null;
    return step.watch().revision() == watch.revision() && nameAlike(step.settings(), seen)
        ? step
        : null;
  }

  private void prepare(StoredWatch watch, WatchState state) {
    StoredWatch waiting = prepared == null ? null : state.watches().get(prepared.watch().id());
    if (isWorking
        || (waiting != null && checked.getOrDefault(waiting.id(), -1L) != waiting.revision())) {
      return;
    }
    isWorking = true;
    ClusterMetadata settings = seen;
    loop.when(
        background.submit(
            () -> CompletableFuture.completedFuture(nextStep(watch, settings, state))),
        step -> {
          prepared = step;
          isWorking = false;
        },
        _ -> isWorking = false);
  }

  private Step nextStep(StoredWatch watch, ClusterMetadata settings, WatchState state) {
    Renaming renaming = source.since(settings, watch.setAtMillis());
    int level = settings.featureLevel();
    WatchGain wanted = WatchGain.of(watch.lists(), renaming, level, WatchGain.MAX_AT_SITES);
    WatchLogRecord.Followed record =
        wanted.isEmpty() ? null : ifItFits(wanted, watch, settings, state);
    if (record == null && !wanted.isEmpty()) {
      // Matching at any site takes next to no room, whatever else is left out.
      boolean toAnySite = WatchGain.of(watch.lists(), renaming, level, 0).toAnySite();
      record = toAnySite ? ifItFits(new WatchGain(List.of(), true), watch, settings, state) : null;
    }
    String missed = record != null || wanted.isEmpty() ? null : wanted.describe(watch.id());
    return new Step(watch, settings, state.revision(), record, missed);
  }

  /** As much of the gain as a round takes. */
  private WatchLogRecord.@Nullable Followed ifItFits(
      WatchGain gain, StoredWatch watch, ClusterMetadata settings, WatchState state) {
    if (!gain.isPossibleAt(settings.featureLevel())) {
      return null;
    }
    WatchLogRecord.Followed all = gain.recordFor(watch.id());
    WatchState next = state.apply(all);
    FollowedNames some = all.names().first(MAX_BYTES_IN_A_ROUND);
    return room.fits(next, watch.id())
            && (gain.names().isEmpty() || room.fitsOwner(next, watch.id(), settings))
        ? new WatchLogRecord.Followed(watch.id(), some, all.toAnySite())
        : null;
  }

  static void follow(NextControllerState pendingState, WatchLogRecord.Followed record) {
    pendingState.change(record);
    pendingState
        .audit()
        .record(
            AuditEntryBuilder.CLUSTER,
            "watch.followed",
            record.id(),
            record.names().pairs().size()
                + " names"
                + (record.toAnySite() ? ", and its private addresses to every site" : ""));
  }
}
