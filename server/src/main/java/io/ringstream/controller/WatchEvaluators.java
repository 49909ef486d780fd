package io.ringstream.controller;

import io.ringstream.api.Job;
import io.ringstream.controller.state.ControllerState;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.Forest;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.JobQueue;
import io.ringstream.metadata.ShardGaps;
import io.ringstream.metadata.StoredView;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.loop.EventLoop;
import io.ringstream.watch.FoundEntities;
import io.ringstream.watch.GenerationSwitchBarrier;
import io.ringstream.watch.LinkLookup;
import io.ringstream.watch.LinkWatchEvaluator;
import io.ringstream.watch.StoredWatch;
import io.ringstream.watch.WatchEnvironment;
import io.ringstream.watch.WatchEvaluator;
import io.ringstream.watch.WatchLog;
import io.ringstream.watch.WatchLogRecord;
import io.ringstream.watch.WatchProgress;
import io.ringstream.watch.WatchState;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps an evaluator for the stored links, and one for each forest that is watched. */
final class WatchEvaluators implements WatchProgress {
  private final CommitBatcher rounds;
  private final WatchLog log;
  private final Predicate<ForestGeneration> isLost;
  private final Function<String, WatchEvaluator> newEvaluator;
  private final LinkWatchEvaluator links;
  private final Map<String, WatchEvaluator> byForest = new TreeMap<>();
  private final Map<String, WatchState> statesByForest = new TreeMap<>();
  private final Function<String, GroupWatchEvaluators> newGroupEvaluators;
  private final Map<String, GroupWatchEvaluators> groupsByForest = new TreeMap<>();
  private final Map<String, WatchState> groupStatesByForest = new TreeMap<>();
  private @Nullable WatchState divided;

  WatchEvaluators(
      CommitBatcher rounds,
      WatchLog log,
      Predicate<ForestGeneration> isLost,
      WatchEnvironment world,
      FoundEntities entities,
      EventLoop loop,
      InstantSource calendar) {
    this.rounds = rounds;
    this.log = log;
    this.isLost = isLost;
    this.newEvaluator =
        forest ->
            new WatchEvaluator(
                logOf(forest, () -> activeIn(forest, states())),
                world.lookup(),
                links(),
                loop,
                calendar);
    this.newGroupEvaluators =
        forest ->
            new GroupWatchEvaluators(
                logOf(forest, () -> activeIn(forest, groupStates())),
                world.lookup(),
                loop,
                calendar);
    this.links =
        new LinkWatchEvaluator(
            log,
            this::ringExtent,
            world.links(),
            entities,
            () -> rounds.state().metadata().featureLevel() >= FeatureLevels.THIRD,
            loop,
            calendar);
  }

  static long generationOf(ClusterMetadata metadata, String forest) {
    return serving(metadata, forest)
        .map(ForestGeneration::id)
        .orElse(GenerationSwitchBarrier.NO_GENERATION);
  }

  private static boolean isCutting(ClusterMetadata metadata, ForestGeneration building) {
    return new JobQueue(metadata)
        .waitingFor(building).stream().anyMatch(job -> job.kind() == Job.Kind.CUT);
  }

  LinkWatchEvaluator links() {
    return links;
  }

  WatchEvaluator of(String forest) {
    return byForest.computeIfAbsent(forest, newEvaluator);
  }

  GroupWatchEvaluators onGroupsOf(String forest) {
    return groupsByForest.computeIfAbsent(forest, newGroupEvaluators);
  }

  /** Whether that forest is a view's, and gives no answers. */
  boolean isSuspended(String forest) {
    return !forest.equals(Forest.MAIN_VIEW)
        && serving(rounds.state().metadata(), forest).filter(isLost.negate()).isEmpty();
  }

  boolean hasFailed(String forest) {
    StoredView view = rounds.state().metadata().forests().views().get(forest);
    return view != null && view.failure() != null;
  }

  @Override
  public boolean awaitsView(StoredWatch watch) {
    return isSuspended(watch.lists().forest());
  }

  List<String> suspendedViews() {
    return Stream.concat(states().keySet().stream(), groupStates().keySet().stream())
        .distinct()
        .filter(this::isSuspended)
        .toList();
  }

  @Override
  public boolean hasChecked(StoredWatch watch, long watermark) {
    String forest = watch.lists().forest();
    if (watch.lists().isOnGroups()) {
      return onGroupsOf(forest).hasChecked(watch, watermark);
    }
    return links.hasChecked(watch, watermark)
        && (watch.lists().readsLinks() || of(forest).hasChecked(watch, watermark));
  }

  @Override
  public boolean hasSettled(StoredWatch watch, long watermark) {
    return watch.lists().isOnGroups()
        ? onGroupsOf(watch.lists().forest()).hasSettled(watch, watermark)
        : hasChecked(watch, watermark);
  }

  @Override
  public void settle(StoredWatch watch, long watermark) {
    if (watch.lists().isOnGroups()) {
      onGroupsOf(watch.lists().forest()).settle(watch, watermark);
    } else {
      expedite(watermark);
    }
  }

  @Override
  public void expedite(long watermark) {
    links.expedite(watermark);
    byForest.values().forEach(evaluator -> evaluator.expedite(watermark));
    groupsByForest.values().forEach(evaluators -> evaluators.expedite(watermark));
  }

  long stalledMillis() {
    return LongStream.concat(
            byForest.values().stream().mapToLong(WatchEvaluator::stalledMillis),
            groupsByForest.values().stream().mapToLong(GroupWatchEvaluators::stalledMillis))
        .reduce(links.stalledMillis(), Math::max);
  }

  /**
   * The ids of the watches on groups, and of the others outside views, that have gone unchecked for
   * that long.
   */
  List<String> stalledOutsideViews(long millis) {
    boolean linksStall = links.stalledMillis() >= millis;
    boolean forestStalls = of(Forest.MAIN_VIEW).stalledMillis() >= millis;
    return rounds.state().watches().watches().values().stream()
        .filter(
            watch -> {
              if (watch.lists().isOnGroups()) {
                return !awaitsView(watch)
                    && onGroupsOf(watch.lists().forest()).stalledMillis() >= millis;
              }
              return watch.lists().view() == null
                  && (watch.lists().readsLinks()
                      ? linksStall
                      : forestStalls || (linksStall && watch.seeksEntities()));
            })
        .map(StoredWatch::id)
        .toList();
  }

  /** Call it after every commit. */
  void wake() {
    ClusterMetadata metadata = rounds.state().metadata();
    ForestGeneration building = metadata.forests().building();
    if (building == null
        || rounds.state().watches().watches().isEmpty()
        || !isCutting(metadata, building)) {
      links.expectNoCut();
    } else if (rounds.state().ledger().freeze() == null) {
      // The scope of a cut that was ordered during a freeze lies beyond the rings' positions.
      links.expectCut(building.id(), building.jobsThrough());
    }
    links.wake();
    states().keySet().forEach(this::of);
    List.copyOf(byForest.values()).forEach(WatchEvaluator::wake);
    byForest.keySet().retainAll(metadata.forests().byView().keySet());
    groupStates().keySet().forEach(this::onGroupsOf);
    List.copyOf(groupsByForest.values()).forEach(GroupWatchEvaluators::wake);
    groupsByForest.keySet().retainAll(metadata.forests().byView().keySet());
  }

  /** The log, with that forest's generation in place of the main one's. */
  WatchLog logOf(String forest, Supplier<WatchState> state) {
    return new WatchLog() {
      @Override
      public WatchLog.View view() {
        WatchLog.View main = log.view();
        ClusterMetadata metadata = rounds.state().metadata();
        long ringEpoch =
            serving(metadata, forest).stream()
                .mapToLong(ForestGeneration::ringEpoch)
                .findAny()
                .orElse(0);
        return new WatchLog.View(
            state.get(),
            main.key(),
            generationOf(metadata, forest),
            ringEpoch,
            main.watermark(),
            main.newestWatermark());
      }

      @Override
      public CompletableFuture<?> commit(Function<WatchState, List<WatchLogRecord>> changes) {
        return log.commit(changes);
      }

      @Override
      public long doubtfulMillis() {
        return log.doubtfulMillis();
      }

      @Override
      public CompletableFuture<?> confirmLeadership() {
        return log.confirmLeadership();
      }

      @Override
      public boolean hasEnded() {
        return log.hasEnded();
      }
    };
  }

  private WatchState activeIn(String forest, Map<String, WatchState> states) {
    return isSuspended(forest) ? WatchState.EMPTY : states.getOrDefault(forest, WatchState.EMPTY);
  }

  private Map<String, WatchState> states() {
    divide();
    return statesByForest;
  }

  private Map<String, WatchState> groupStates() {
    divide();
    return groupStatesByForest;
  }

  private void divide() {
    WatchState state = rounds.state().watches();
    if (state != divided) {
      divided = state;
      statesByForest.clear();
      groupStatesByForest.clear();
      for (StoredWatch watch : state.watches().values()) {
        if (watch.lists().hasTargets()) {
          statesByForest.computeIfAbsent(watch.lists().forest(), state::in);
        } else if (watch.lists().isOnGroups()) {
          groupStatesByForest.computeIfAbsent(watch.lists().forest(), state::onGroupsOf);
        }
      }
    }
  }

  LinkLookup.Extent ringExtent() {
    ControllerState state = rounds.state();
    return new LinkLookup.Extent(
        state.ledger().ringWatermark(),
        state.ledger().ringPositions(),
        state.metadata().version(),
        ShardGaps.in(state.metadata()));
  }

  private static Optional<ForestGeneration> serving(ClusterMetadata metadata, String forest) {
    return Optional.ofNullable(
        metadata.forests().byView().getOrDefault(forest, Forest.NONE).serving());
  }
}
