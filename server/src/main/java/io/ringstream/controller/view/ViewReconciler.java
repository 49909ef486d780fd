package io.ringstream.controller.view;

import io.ringstream.controller.build.BuildReconciler;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.AppliedJobs;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.ForestProgress;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.metadata.StoredView;
import io.ringstream.metadata.ViewScope;
import io.ringstream.metadata.ViewSelection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts a view's next generation when it has none, has lost or outgrown one, has one of an earlier
 * release, is far behind, is due for a refresh, or may be changed by a running job. {@link
 * ViewSwitch} does the rest when that job takes effect.
 */
public final class ViewReconciler {
  /** A build reads all links sooner than a view's small ring takes in this part of them. */
  private static final double REBUILD_BACKLOG_PART = 0.25;

  private static final long MIN_BACKLOG_LINKS = 100_000;
  private static final long MIN_LAG_MILLIS = 5_000;

  private final HeadReportTracker ringProgress;
  private final BuildReconciler builds;
  private final Predicate<ForestGeneration> isLost;
  private final ViewRoom room;
  private final LongSupplier clock;
  private final Map<Long, BuildTime> buildTimes = new HashMap<>();

  /** When this controller first and last saw a generation wait for its base. */
  private record BuildTime(long fromMillis, long toMillis) {}

  public ViewReconciler(
      NodeLiveness liveness,
      HeadReportTracker ringProgress,
      BuildReconciler builds,
      Predicate<ForestGeneration> isLost,
      LongSupplier clock,
      long filterCacheBytes) {
    this.ringProgress = ringProgress;
    this.builds = builds;
    this.isLost = isLost;
    this.clock = clock;
    this.room = new ViewRoom(liveness, builds, clock, filterCacheBytes);
  }

  /**
   * It must come after whatever starts jobs, and before {@link BuildReconciler#reconcile}. {@code
   * prepareSwitch} is given a generation that is ready, and says whether it serves from this round
   * on.
   */
  public void reconcile(
      NextControllerState pendingState, Predicate<ForestGeneration> prepareSwitch) {
    ClusterMetadata before = pendingState.metadata();
    if (before.forests().views().isEmpty() || !before.inheritance().migration().areLinksFinal()) {
      return;
    }
    room.reconcile(pendingState);
    buildTimes.keySet().removeIf(id -> before.forests().generation(id).isEmpty());
    List<JobRecord> running = new JobQueue(pendingState.metadata()).nextForViews();
    for (String id : before.forests().views().keySet()) {
      ForestGeneration building = pendingState.metadata().forests().forest(id).building();
      Optional<ViewScope> unchecked = uncheckedScope(pendingState, id);
      if (building != null) {
        advance(pendingState, building, running, prepareSwitch);
      }
      ClusterMetadata metadata = pendingState.metadata();
      StoredView view = metadata.forests().view(id);
      if (metadata.forests().forest(id).building() == null
          && view.failure() == null
          && !view.isPaused(metadata)) {
        ViewSelection selection = unchecked.map(ViewScope::selection).orElse(view.newest());
        startIfNeeded(pendingState, id, selection, running);
      }
    }
  }

  /**
   * The scope in which a view's watches have yet to be checked, if it gives no answers. The view is
   * built for that {@code now} again, because a later one could end a match that has had no alert.
   */
  private Optional<ViewScope> uncheckedScope(NextControllerState pendingState, String id) {
    ClusterMetadata metadata = pendingState.metadata();
    return answering(pendingState, id) != null || pendingState.watches().idsInView(id).isEmpty()
        ? Optional.empty()
        : metadata.forests().forest(id).generations().stream()
            .findFirst()
            .map(ForestGeneration::scope);
  }

  private void startIfNeeded(
      NextControllerState pendingState,
      String id,
      ViewSelection selection,
      List<JobRecord> running) {
    ClusterMetadata metadata = pendingState.metadata();
    ForestGeneration serving = answering(pendingState, id);
    // A view that gives no answers is first built for the present, since a job may take hours.
    List<JobRecord> jobs =
        serving == null || serving.scope().outlasts(running) ? List.of() : running;
    if (serving != null
        && jobs.isEmpty()
        && nowOf(serving) == selection.nowMillis()
        && !isOutgrown(metadata, serving)
        && !serving.isOfEarlierRelease()
        && !isFarBehind(pendingState, serving)) {
      return;
    }
    start(pendingState, id, selection, jobs);
  }

  private static void start(
      NextControllerState pendingState, String id, ViewSelection selection, List<JobRecord> jobs) {
    ClusterMetadata metadata = pendingState.metadata();
    AppliedJobs applied =
        AppliedJobs.at(metadata, pendingState.watermark())
            .andFirst(jobs.isEmpty() ? 0 : jobs.getLast().number());
    var scope =
        new ViewScope(
            id, selection, applied.taggingsThrough(), selection.mayBeChangedBy(jobs), List.of(), 0);
    pendingState.revise(metadata.buildingView(applied.through(), scope));
  }

  public static void discardAll(NextControllerState pendingState) {
    pendingState.metadata().forests().views().keySet().forEach(id -> discard(pendingState, id));
  }

  /** Gives up a view's forest. A watched one starts again for its unchecked {@code now}. */
  public static void discard(NextControllerState pendingState, String id) {
    ClusterMetadata before = pendingState.metadata();
    pendingState.revise(before.withForest(id, Forest.NONE));
    if (!pendingState.watches().idsInView(id).isEmpty()) {
      before.forests().forest(id).generations().stream()
          .findFirst()
          .ifPresent(old -> start(pendingState, id, old.scope().selection(), List.of()));
    }
  }

  private void advance(
      NextControllerState pendingState,
      ForestGeneration building,
      List<JobRecord> running,
      Predicate<ForestGeneration> prepareSwitch) {
    ClusterMetadata metadata = pendingState.metadata();
    ViewScope scope = building.scope();
    ForestGeneration serving = answering(pendingState, scope.id());
    List<Integer> due =
        serving == null || serving.scope().outlasts(running)
            ? List.of()
            : scope.selection().mayBeChangedBy(running);
    if (isLost.test(building)
        || !scope.awaitedJobs().equals(due)
        || !uncheckedScope(pendingState, scope.id()).orElse(scope).hasSameNow(scope)
        || staysFarBehind(pendingState, building)) {
      pendingState.revise(
          metadata.withForest(
              scope.id(), metadata.forests().forest(scope.id()).withBuilding(null)));
    } else if (due.isEmpty()) {
      if (ViewSwitch.hasCaughtUp(ringProgress, pendingState, building)
          && prepareSwitch.test(building)) {
        ViewSwitch.serve(pendingState, building, pendingState.switchWatermark());
      }
    } else if (serving != null
        && serving.scope().hasSameNow(scope)
        && builds.finalCounts(building).filter(counts -> counts.matched() == 0).isPresent()) {
      pendingState.revise(
          metadata.withForest(
              scope.id(), new Forest(serving.with(serving.scope().withHarmless(due)), null)));
    }
  }

  /**
   * A lost generation stays until its replacement is ready, because its nodes may come back. One
   * that is watched and far behind counts as lost: jobs and refreshes would wait for its check,
   * which a replacement with the same links passes sooner.
   */
  private @Nullable ForestGeneration answering(NextControllerState pendingState, String id) {
    ForestGeneration serving = pendingState.metadata().forests().forest(id).serving();
    return serving == null
            || isLost.test(serving)
            || (isFarBehind(pendingState, serving)
                && !pendingState.watches().idsInView(id).isEmpty())
        ? null
        : serving;
  }

  /** A burst may follow a build. The new ring gets as long to take it in as the build took. */
  private boolean staysFarBehind(NextControllerState pendingState, ForestGeneration building) {
    long now = clock.getAsLong();
    BuildTime time = buildTimes.computeIfAbsent(building.id(), _ -> new BuildTime(now, now));
    if (building.directory().awaitsBase()) {
      buildTimes.put(building.id(), new BuildTime(time.fromMillis(), now));
      return false;
    }
    return now - time.toMillis() >= Math.max(MIN_LAG_MILLIS, time.toMillis() - time.fromMillis())
        && isFarBehind(pendingState, building);
  }

  private boolean isFarBehind(NextControllerState pendingState, ForestGeneration generation) {
    ForestGeneration main = pendingState.metadata().forests().serving();
    return lackingPart(ringProgress, main, generation, pendingState.ringWatermark())
        >= REBUILD_BACKLOG_PART;
  }

  /** The part of the main forest's links that a view has yet to read, or 0 if it is keeping up. */
  static double lackingPart(
      HeadReportTracker ringProgress, ForestGeneration main, ForestGeneration view, long newest) {
    long all = ringProgress.progress(main).map(ForestProgress::fed).orElse(0L);
    long backlog = all - ringProgress.progress(view).map(ForestProgress::fed).orElse(all);
    return backlog < MIN_BACKLOG_LINKS || ringProgress.lagsAtMost(view, newest, MIN_LAG_MILLIS)
        ? 0
        : (double) backlog / all;
  }

  /** A generation keeps its partitions, and a new one may get no more than the main forest has. */
  private static boolean isOutgrown(ClusterMetadata metadata, ForestGeneration generation) {
    int most =
        Math.min(
            metadata.membership().workers().size(),
            metadata.forests().serving().directory().partitions().size());
    return most >= 2 * Math.max(1, generation.directory().partitions().size());
  }

  private static long nowOf(ForestGeneration generation) {
    return generation.scope().selection().nowMillis();
  }
}
