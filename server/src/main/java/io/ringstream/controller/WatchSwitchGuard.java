package io.ringstream.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.ringstream.api.Job;
import io.ringstream.api.Refusal;
import io.ringstream.controller.job.JobSwitch;
import io.ringstream.controller.job.JobWork;
import io.ringstream.controller.job.SwitchState;
import io.ringstream.controller.job.WatchGate;
import io.ringstream.controller.rename.WatchFollower;
import io.ringstream.controller.state.AuditEntryBuilder;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.RingFreeze;
import io.ringstream.controller.view.ViewSwitch;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.JobRecord;
import io.ringstream.model.Label;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.watch.FreezeAttempts;
import io.ringstream.watch.GenerationSwitchBarrier;
import io.ringstream.watch.GroupLookup;
import io.ringstream.watch.MainForestCheck;
import io.ringstream.watch.StoredWatch;
import io.ringstream.watch.WatchLogRecord;
import io.ringstream.watch.WatchState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets a job or a view's refresh take effect only once the watches have been checked on both sides
 * of it. It says when the rings must freeze for that check, and what it has found.
 */
final class WatchSwitchGuard implements WatchGate {
  private static final long THAW_POLL_MILLIS = 20;
  private static final long THAW_WAIT_MILLIS = 3_000;

  /** Once a job has waited this long for the watches, each user may start one more search. */
  static final long UNLIMITED_SEARCHES_MILLIS = 20_000;

  /**
   * A refresh waits this long for the watches on groups, and so does a job for a ring that lags.
   */
  static final long GROUPS_MILLIS = 2_500;

  private final CommitBatcher rounds;
  private final WatchEvaluators evaluators;
  private final WatchFollower follower;
  private final RingHealth rings;
  private final GroupLookup lookup;
  private final EventLoop loop;

  /** By {@link RingFreeze#generation}. */
  private final Map<Long, Switch> switches = new TreeMap<>();

  /** What is known of the rings. */
  record RingHealth(HeadReportTracker progress, Predicate<ForestGeneration> isLost) {
    boolean isRunning(ForestGeneration ring) {
      return !isLost.test(ring) && progress.progress(ring).isPresent();
    }
  }

  /** One switch that waits for its checks. */
  private final class Switch {
    final FreezeAttempts attempts = new FreezeAttempts(loop);
    final long readyMillis = loop.nowMillis();
    final Map<String, GenerationSwitchBarrier> barriers = new TreeMap<>();
    final Map<String, MainForestCheck> standIns = new TreeMap<>();

    /** The generations that must reach the frozen watermark. */
    final List<ForestGeneration> needed = new ArrayList<>();

    /** The views for whose watches its jobs wait. */
    final List<String> awaitedViews = new ArrayList<>();

    /** Whether its jobs wait for the watches without targets, and for no ring that is late. */
    boolean awaitsSearches;

    long groupsUntilMillis = Long.MAX_VALUE;

    final Set<String> delayedBy = new HashSet<>();

    GenerationSwitchBarrier barrier(String forest, @Nullable ForestGeneration next, Label key) {
      long id = next == null ? GenerationSwitchBarrier.NO_GENERATION : next.id();
      barriers.computeIfPresent(forest, (_, known) -> known.generation() == id ? known : null);
      return barriers.computeIfAbsent(
          forest, _ -> new GenerationSwitchBarrier(id, key, evaluators.of(forest), lookup, loop));
    }

    /** The check that may do instead of a suspended view's, if this switch is the main forest's. */
    Optional<MainForestCheck> standIn(String view, long owner, ClusterMetadata metadata) {
      ForestGeneration serving = metadata.forests().serving();
      ForestGeneration next = metadata.forests().building();
      if (!evaluators.isSuspended(view)
          || next == null
          || next.id() != owner
          || !rings.isRunning(serving)
          || !metadata.mutes(serving.jobsThrough()).isEmpty()
          || !metadata.mutes(next.jobsThrough()).isEmpty()) {
        return Optional.empty();
      }
      return Optional.of(
          standIns.computeIfAbsent(
              view, _ -> new MainForestCheck(serving.id(), owner, metadata.key(), lookup, loop)));
    }
  }

  WatchSwitchGuard(
      CommitBatcher rounds,
      WatchEvaluators evaluators,
      WatchFollower follower,
      RingHealth rings,
      GroupLookup lookup,
      EventLoop loop) {
    this.rounds = rounds;
    this.evaluators = evaluators;
    this.follower = follower;
    this.rings = rings;
    this.lookup = lookup;
    this.loop = loop;
  }

  /** A linearizable read of a state in which the rings are not frozen, or a refusal. */
  <R> CompletableFuture<R> readThawed(Function<ControllerState, R> answer) {
    return readThawed(answer, loop.nowMillis() + THAW_WAIT_MILLIS);
  }

  /** Completes when the rings are not frozen. A change to a watch would void their check. */
  CompletableFuture<?> afterThaw() {
    return afterThaw(loop.nowMillis() + THAW_WAIT_MILLIS);
  }

  /**
   * Refuses a change whose search of the stored links would delay a job yet again. Otherwise a user
   * who keeps adding names could hold the job off for ever.
   */
  void admitSearch(String by, BooleanSupplier needsSearch) {
    for (Switch waiting : switches.values()) {
      if (waiting.awaitsSearches
          && loop.nowMillis() - waiting.readyMillis >= UNLIMITED_SEARCHES_MILLIS
          && needsSearch.getAsBoolean()
          && !waiting.delayedBy.add(by)) {
        throw Refusal.unavailable(
            "A job waits while the stored links are searched for the names that you added last. Send it again when the job has taken effect.");
      }
    }
  }

  /** The views for whose watches a job has been waiting that long. */
  List<String> viewsHoldingUpAJob(long millis) {
    return switches.values().stream()
        .filter(waiting -> loop.nowMillis() - waiting.readyMillis >= millis)
        .flatMap(waiting -> waiting.awaitedViews.stream())
        .distinct()
        .toList();
  }

  /**
   * Ends a freeze that can no longer lead to a switch: its job has ended, its time is up, it is an
   * earlier leader's, or a ring has stopped, or has started again and must get past it to answer.
   */
  void reconcile(NextControllerState pendingState) {
    ClusterMetadata metadata = pendingState.metadata();
    switches
        .keySet()
        .removeIf(
            owner ->
                owner < 0
                    ? new JobQueue(metadata)
                        .nextToCount()
                        .filter(tagging -> RingFreeze.ownerOf(tagging) == owner)
                        .isEmpty()
                    : metadata.forests().generation(owner).isEmpty());
    RingFreeze freeze = pendingState.freeze();
    if (freeze == null) {
      return;
    }
    Switch waiting = switches.get(freeze.generation());
    if (waiting == null
        || !waiting.attempts.isAttempting()
        || waiting.needed.stream()
            .anyMatch(
                needed ->
                    metadata
                        .forests()
                        .generation(needed.id())
                        .filter(ring -> rings.isRunning(ring) && ring.floor() <= freeze.watermark())
                        .isEmpty())) {
      pendingState.thawRings();
    }
  }

  @Override
  public SwitchState.AtWatches stateOf(NextControllerState pendingState, JobWork work) {
    var changes = new TreeMap<>(changedViews(pendingState, work.jobs()));
    long owner =
        switch (work) {
          case JobWork.NewGeneration it -> {
            changes.put(
                Forest.MAIN_VIEW, pendingState.metadata().forests().forest(Forest.MAIN_VIEW));
            yield it.building().id();
          }
          case JobWork.InPlace it -> RingFreeze.ownerOf(it.job());
          case JobWork.EmptyCut it -> RingFreeze.ownerOf(it.cut());
        };
    return stateOf(pendingState, owner, work.jobs(), changes);
  }

  /**
   * Takes a view's next generation that waits for no job one step on. After {@code true} it must
   * serve from this round on. One with the same {@code now} has the same links, and needs no check.
   */
  boolean prepareRefresh(NextControllerState pendingState, ForestGeneration building) {
    String view = building.scope().id();
    Forest forest = pendingState.metadata().forests().forest(view);
    boolean refreshes =
        forest.serving() != null && !forest.serving().scope().hasSameNow(building.scope());
    SwitchState.AtWatches state =
        stateOf(
            pendingState, building.id(), List.of(), refreshes ? Map.of(view, forest) : Map.of());
    JobSwitch.actAtWatches(pendingState, state);
    return state instanceof SwitchState.TakingEffect;
  }

  /** A generation for which the rings were frozen gets the whole attempt to catch up. */
  private Map<String, Forest> changedViews(NextControllerState pendingState, List<JobRecord> jobs) {
    RingFreeze freeze = pendingState.freeze();
    Switch frozen = freeze == null ? null : switches.get(freeze.generation());
    return ViewSwitch.changes(
        rings.progress(),
        pendingState,
        jobs,
        next -> frozen != null && frozen.needed.stream().anyMatch(it -> it.id() == next.id()));
  }

  /** {@code changes} has the generation that each forest gives up, and the one that follows it. */
  private SwitchState.AtWatches stateOf(
      NextControllerState pendingState,
      long owner,
      List<JobRecord> jobs,
      Map<String, Forest> changes) {
    RingFreeze freeze = pendingState.freeze();
    if (freeze != null && freeze.generation() != owner) {
      return new SwitchState.AwaitingOtherSwitch();
    }
    Switch waiting = switches.computeIfAbsent(owner, _ -> new Switch());
    long watermark = pendingState.ringWatermark();
    var ended = new ArrayList<WatchLogRecord>();
    var openChecks = new ArrayList<Runnable>();
    var unready = new ArrayList<String>();
    waiting.needed.clear();
    waiting.awaitedViews.clear();
    changes.forEach(
        (forest, change) -> {
          WatchState state = pendingState.watches().in(forest);
          if (state.watches().isEmpty()) {
            return;
          }
          GenerationSwitchBarrier barrier =
              waiting.barrier(forest, change.building(), pendingState.metadata().key());
          Optional<MainForestCheck> standIn =
              waiting
                  .standIn(forest, owner, pendingState.metadata())
                  .filter(it -> !it.needsTheView(state));
          Optional<WatchLogRecord.EndedByJob> permit =
              barrier
                  .permit(state, watermark)
                  .or(() -> standIn.flatMap(it -> it.permit(state, watermark)));
          if (permit.isPresent()) {
            ended.add(permit.get());
            return;
          }
          if (!forest.equals(Forest.MAIN_VIEW) && !jobs.isEmpty()) {
            waiting.awaitedViews.add(forest);
          }
          if (standIn.isPresent()) {
            waiting.needed.addAll(
                pendingState.metadata().forests().forest(Forest.MAIN_VIEW).generations());
            openChecks.add(() -> standIn.get().check(state, watermark));
            return;
          }
          waiting.needed.addAll(change.generations());
          openChecks.add(() -> barrier.check(state, watermark));
          if (evaluators.isSuspended(forest) || barrier.lacksNextGeneration(state)) {
            unready.add(forest);
          }
        });
    boolean cutsOrMutes = jobs.stream().anyMatch(job -> job.kind() != Job.Kind.TAGGING);
    LongPredicate ringsLagAtMost =
        millis ->
            waiting.needed.stream()
                .allMatch(
                    ring ->
                        rings.isRunning(ring)
                            && rings.progress().lagsAtMost(ring, watermark, millis));
    waiting.awaitsSearches =
        cutsOrMutes && unready.isEmpty() && ringsLagAtMost.test(UNLIMITED_SEARCHES_MILLIS);
    if (!unready.isEmpty() || (!jobs.isEmpty() && follower.holdsBackJobs(pendingState))) {
      return new SwitchState.AwaitingWatchedForest();
    }
    boolean cuts = jobs.stream().anyMatch(job -> job.kind() == Job.Kind.CUT);
    Runnable checkLinks = () -> evaluators.links().expedite(watermark);
    if (cuts) {
      evaluators
          .links()
          .permitCut(
              pendingState.watches(),
              owner,
              freeze == null ? pendingState.positions() : freeze.positions())
          .ifPresentOrElse(ended::addAll, () -> openChecks.add(checkLinks));
    } else if (cutsOrMutes
        && !evaluators.links().hasCheckedAll(pendingState.watches(), watermark)) {
      openChecks.add(checkLinks);
    }
    List<StoredWatch> unchecked = uncheckedGroups(pendingState, changes.keySet(), cuts);
    if (openChecks.isEmpty() && !unchecked.isEmpty()) {
      waiting.groupsUntilMillis =
          Math.min(waiting.groupsUntilMillis, loop.nowMillis() + GROUPS_MILLIS);
    }
    for (String forest : unchecked.stream().map(it -> it.lists().forest()).distinct().toList()) {
      ForestGeneration serving = pendingState.metadata().forests().forest(forest).serving();
      if (serving != null
          && (loop.nowMillis() < waiting.groupsUntilMillis
              || (cutsOrMutes && keepsUp(serving, watermark)))
          && !evaluators.isSuspended(forest)) {
        if (openChecks.isEmpty()) {
          waiting.needed.add(serving);
        }
        openChecks.add(() -> evaluators.onGroupsOf(forest).expedite(watermark));
        unchecked.stream()
            .filter(watch -> cuts && watch.lists().forest().equals(forest))
            .forEach(watch -> openChecks.add(() -> evaluators.settle(watch, watermark)));
      }
    }
    if (openChecks.isEmpty()) {
      if (!unchecked.isEmpty()) {
        pendingState
            .audit()
            .record(
                AuditEntryBuilder.CLUSTER,
                "watches.passed",
                WatchedViewWaits.named(unchecked.stream().map(StoredWatch::id).toList()),
                "Their groups changed at watermark %d without a last check, so a change just before it may have raised no alert."
                    .formatted(watermark + 1));
      }
      switches.remove(owner);
      return new SwitchState.TakingEffect(ended);
    } else if (freeze != null) {
      return new SwitchState.CheckingWatches(openChecks);
    } else if (!(cutsOrMutes && evaluators.links().isReadingHistory())
        && waiting.attempts.beginAttempt(ringsLagAtMost)) {
      return new SwitchState.Freezing(owner, Math.max(1, jobs.size()));
    }
    return new SwitchState.AwaitingFreeze();
  }

  /**
   * The watches on the groups of those forests that may have an alert due. A cut would also hide
   * for good one that waits for its watch's rest.
   */
  private List<StoredWatch> uncheckedGroups(
      NextControllerState pendingState, Set<String> forests, boolean cuts) {
    long watermark = pendingState.ringWatermark();
    return pendingState.watches().watches().values().stream()
        .filter(watch -> watch.lists().isOnGroups() && forests.contains(watch.lists().forest()))
        .filter(
            watch ->
                !(cuts
                    ? evaluators.hasSettled(watch, watermark)
                    : evaluators.hasChecked(watch, watermark)))
        .toList();
  }

  private <R> CompletableFuture<R> readThawed(
      Function<ControllerState, R> answer, long deadlineMillis) {
    return afterThaw(deadlineMillis)
        .thenCompose(_ -> rounds.read(state -> state))
        .thenCompose(
            state ->
                state.ledger().freeze() == null
                    ? completedFuture(answer.apply(state))
                    : readThawed(answer, deadlineMillis));
  }

  private boolean keepsUp(ForestGeneration ring, long watermark) {
    return rings.isRunning(ring)
        && rings.progress().lagsAtMost(ring, watermark, UNLIMITED_SEARCHES_MILLIS);
  }

  private CompletableFuture<?> afterThaw(long deadlineMillis) {
    if (rounds.hasEnded()) {
      return failedFuture(RpcException.unknown("the active controller changed"));
    } else if (rounds.state().ledger().freeze() == null) {
      return completedFuture(true);
    } else if (loop.nowMillis() >= deadlineMillis) {
      return failedFuture(Refusal.unavailable("A job is taking effect. Send it again."));
    }
    return loop.pause(THAW_POLL_MILLIS).thenCompose(_ -> afterThaw(deadlineMillis));
  }
}
