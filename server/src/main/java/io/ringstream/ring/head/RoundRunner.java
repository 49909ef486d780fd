package io.ringstream.ring.head;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.protocol.ControllerMessages.AddStage;
import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.home.Attempt;
import io.ringstream.home.HomeGrid;
import io.ringstream.home.HomeMessages.EnterAttempt;
import io.ringstream.home.HomeRoutes;
import io.ringstream.home.RoundRouter;
import io.ringstream.home.Straggler;
import io.ringstream.home.WindowOutcome;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.HomeLineup;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.metrics.Metric;
import io.ringstream.platform.rpc.Futures;
import io.ringstream.platform.rpc.RpcException;
import io.ringstream.platform.rpc.RpcRequest.Done;
import io.ringstream.ring.head.NameResolver.Look;
import io.ringstream.ring.head.Round.Range;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.ring.protocol.RingSender;
import io.ringstream.ring.protocol.TakeoverMessages.ResumePoint;
import io.ringstream.shard.protocol.ShardMessages.WindowResponse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the rounds of a {@link RoundPlanner}: it has replicas feed the windows, and reports
 * back. If a node fails or is late, it abandons the attempt and repeats the round without that
 * node. Only if it cannot do without does the ring epoch end.
 */
final class RoundRunner implements Lookout.Head, WindowDispatcher.Head {
  private static final Logger LOG = LoggerFactory.getLogger(RoundRunner.class);
  private static final long ENTER_TIMEOUT_MILLIS = 20_000;

  /**
   * While a home is out of reach and cannot move, this keeps ring epochs from following each other
   * without a pause.
   */
  private static final long MIN_EPOCH_MILLIS = 500;

  /** Among fewer homes, the others would feel the work of one that is left out. */
  private static final int MIN_HOMES_FOR_LAGGARDS = 24;

  private static final int HOMES_PER_LAGGARD = 10;
  private static final long LAGGARD_OUT_MILLIS = 32_000;

  private final RingContext context;
  private final RingEpochId ringEpoch;
  private final RoundPlanner planner;
  private final RingSender sender;
  private final Runnable onProgress;
  private final Runnable onLeftOut;
  private final HomeCopies copies;
  private final HomeSwitcher switcher;
  private final Patience patience = new Patience();
  private final Absences absences;
  private final Lookout lookout;
  private final long startMillis;
  private final SlowHomeDetector slowHomes = new SlowHomeDetector();
  private final @Nullable RoundRouter router;
  private final WindowDispatcher windows;
  private final SumPolicy sums = new SumPolicy();

  private List<Integer> avoided;
  private HomeRoutes gridRoutes;
  private long reportedLineup;
  private RoundLog log;
  private RoundTimes lastRound = RoundTimes.NONE;
  private long firstAttemptMillis;
  private long lastNewNames;
  private long lastPullMillis;
  private boolean closed;

  RoundRunner(
      RingContext context,
      ForestGeneration generation,
      RoundPlanner planner,
      RingSender sender,
      Runnable onProgress,
      Runnable onLeftOut) {
    HomeAssignment homes = requireNonNull(generation.ring().homes());
    this.context = context;
    this.ringEpoch = generation.ringEpochId();
    this.planner = planner;
    this.sender = sender;
    this.onProgress = onProgress;
    this.onLeftOut = onLeftOut;
    this.copies = new HomeCopies(homes, generation.directory().retired());
    this.switcher = new HomeSwitcher(context.endpoint(), ringEpoch, planner, copies);
    this.gridRoutes = copies.routes();
    this.absences = new Absences(context.endpoint(), this::returned);
    this.lookout = new Lookout(context.endpoint(), patience, this);
    this.startMillis = context.loop().nowMillis();
    this.router = homes.usesGrid() ? new RoundRouter(new HomeGrid(gridRoutes)) : null;
    this.windows = new WindowDispatcher(context, homes, absences, this);
    this.avoided = homes.avoided();
    this.log = new RoundLog(generation.id(), startMillis);
  }

  /** The home that holds up every round, or {@code NOBODY}. */
  int slowHome() {
    return slowHomes.slowHome();
  }

  /**
   * Takes a later version of the ring epoch's metadata. The ring leaves a slow or stopping node
   * when an era has just retired, since the replay is then short. So the present era ends for that.
   */
  void update(ForestGeneration next) {
    List<Integer> before = avoided;
    HomeAssignment homes = requireNonNull(next.ring().homes());
    avoided = homes.avoided();
    reportedLineup = homes.copies().version();
    copies.update(homes);
    if (avoided.stream().anyMatch(node -> !before.contains(node) && next.ring().runsOn(node))) {
      planner.endEraEarly();
      requestStage();
    }
  }

  /** The lineup, unless the metadata has it already. */
  @Nullable HomeLineup unreportedLineup() {
    return copies.safeLineup().version() > reportedLineup ? copies.safeLineup() : null;
  }

  /** It names the present homes. */
  @Nullable Attempt latestAttempt() {
    return planner.attempt(this::plan);
  }

  HomeCopies copies() {
    return copies;
  }

  /**
   * Goes on after another head. That may have been a home too, and must not be waited for again.
   */
  void resume(ResumePoint from, long firstNumber) {
    planner.resume(from.rounds(), firstNumber);
    if (from.lineup() != null) {
      copies.resume(from.lineup(), firstNumber);
    }
    int lastHead = from.head();
    if (avoided.contains(lastHead) && lastHead != context.endpoint().self()) {
      doWithout(Set.of(lastHead));
    }
  }

  RoundTimes lastRound() {
    return lastRound;
  }

  /** See {@link RoundPlanner#aimAt}. */
  void aimAt(WatermarkResponse target) {
    planner.aimAt(target);
    requestStage();
  }

  /** Runs the {@linkplain RoundPlanner#nextRound next round}, if there is one. */
  void pull(long freeBytes, boolean answersQuestions, int retired) {
    long now = context.loop().nowMillis();
    log.waited(now - lastPullMillis, planner.waitsFor());
    new RingTimeline(context.counters()).waited(now - lastPullMillis, planner.waitsFor());
    lastPullMillis = now;
    if (switcher.advance(retired)) {
      planner.endEraEarly();
      requestStage();
    }
    planner
        .nextRound(now, freeBytes, answersQuestions, retired, this::plan)
        .ifPresent(
            round -> {
              firstAttemptMillis = now;
              start(round);
            });
  }

  /** How a question's lookup must be made now. See {@link Look}. */
  Look look(int retired, long watermark, long heldFor) {
    return new Look(retired, watermark, heldFor, latestAttempt());
  }

  /** Looks for a late node if that lookup is overdue or fails. */
  <T> CompletableFuture<T> watched(CompletableFuture<T> lookup) {
    lookout.watch(lookup);
    return lookup;
  }

  @Override
  public Collection<Integer> awaitedNodes() {
    List<Integer> nodes =
        Stream.concat(
                copies.nodesInService().stream(),
                planner.roundUnderWay().stream().flatMap(it -> it.feeders().stream()))
            .toList();
    // The homes of a view have no standbys, so it is mostly useless to know which is late.
    return mayLeaveOut() && nodes.stream().anyMatch(node -> copies.canDoWithout(Set.of(node)))
        ? nodes
        : List.of();
  }

  @Override
  public long attemptMillis() {
    return planner
        .roundUnderWay()
        .map(it -> context.loop().nowMillis() - it.beganMillis())
        .orElse(0L);
  }

  @Override
  public void late(Set<Integer> nodes) {
    doWithout(nodes);
  }

  void close() {
    closed = true;
    absences.close();
  }

  private @Nullable Attempt plan(long number, long kept) {
    return context.metadataCache().metadata().featureLevel() < FeatureLevels.THIRD
        ? null
        : copies.named(new Attempt(number, kept, absences.out()));
  }

  private void returned(int node) {
    copies.mayReturn(node);
    LOG.debug("Generation {} uses node {} again", ringEpoch.generation(), node);
  }

  private boolean mayLeaveOut() {
    return !closed && latestAttempt() != null;
  }

  /** Leaves out those of the nodes that it can, and returns whether there was one. */
  private boolean doWithout(Set<Integer> nodes) {
    var left = new ArrayList<Integer>();
    for (int node : nodes) {
      if (mayLeaveOut() && !absences.isSilent(node) && copies.canDoWithout(Set.of(node))) {
        copies.leaveOut(node);
        absences.leaveOut(node);
        left.add(node);
      }
    }
    if (left.isEmpty()) {
      return false;
    }
    LOG.info(
        "Generation {} goes on without the nodes {}, which are late or gone",
        ringEpoch.generation(),
        left);
    startOver();
    return true;
  }

  private void startOver() {
    if (planner.roundUnderWay().isPresent()) {
      context.counters().add(Metric.ROUNDS_REPEATED_TOTAL, 1);
      patience.abandoned();
      start(planner.repeat(context.loop().nowMillis(), this::plan));
    }
    onLeftOut.run();
  }

  private boolean mayRelieve(int node) {
    int homes = copies.nodesInService().size();
    return mayLeaveOut()
        && homes >= MIN_HOMES_FOR_LAGGARDS
        && absences.out().size() < homes / HOMES_PER_LAGGARD
        && copies.nodesInService().contains(node)
        && copies.canDoWithout(Set.of(node));
  }

  /** Between two rounds that costs nothing, but its partitions have no standby meanwhile. */
  private void relieve(int node) {
    LOG.info(
        "Generation {} goes on without node {} for a while, because it holds up rounds",
        ringEpoch.generation(),
        node);
    copies.leaveOut(node);
    absences.leaveOut(node, LAGGARD_OUT_MILLIS);
    onLeftOut.run();
  }

  @Override
  public boolean isUnfit(int node) {
    return avoided.contains(node) || absences.isOut(node);
  }

  @Override
  public boolean isUnderWay(Round round) {
    return !closed && planner.roundUnderWay().filter(round::equals).isPresent();
  }

  private void tellHomesOf(Round repeat) {
    var request = new EnterAttempt(ringEpoch, requireNonNull(Attempt.forHomes(repeat.attempt())));
    var replies = new ArrayList<CompletableFuture<Done>>();
    for (int node : copies.nodesInService()) {
      replies.add(context.endpoint().peers().call(node, request, ENTER_TIMEOUT_MILLIS));
      context.loop().when(replies.getLast(), _ -> {}, _ -> fail(repeat, node));
    }
    context
        .loop()
        .when(
            Futures.all(replies),
            _ -> {
              if (isUnderWay(repeat)) {
                planner.homesEntered(context.loop().nowMillis());
                goOnWith(repeat);
              }
            },
            _ -> {});
  }

  private void start(Round round) {
    if (router != null && !gridRoutes.equals(copies.routes())) {
      gridRoutes = copies.routes();
      router.follow(new HomeGrid(gridRoutes));
    }
    lookout.watch(() -> isUnderWay(round));
    if (round.awaitsHomes()) {
      tellHomesOf(round);
    }
    // If most homes hear of the round anyway, telling the others costs little.
    var steps =
        new RoundRouter.Steps(
            planner.pace().bindsTwice() ? 3 : 2,
            router != null && lastNewNames >= router.grid().homes(),
            sums.sumsGrowths());
    if (router != null
        && !round.ranges().isEmpty()
        && planner.pace().gainsFrom(router.grid(), round)) {
      windows.feedByRows(round, router, steps);
    } else {
      windows.feedDirectly(round);
    }
  }

  @Override
  public Optional<Range> windowEnded(Round round, Range range, WindowResponse reply) {
    Optional<Range> rest = planner.windowEnded(range, reply, context.loop().nowMillis());
    if (rest.isEmpty()) {
      goOnWith(round);
    }
    return rest;
  }

  private void goOnWith(Round round) {
    if (round.isComplete() && !round.fed().isEmpty()) {
      long now = context.loop().nowMillis();
      for (Round.Fed window : round.fed()) {
        log.windowEnded(window.positions(), window.outcome());
        sums.windowEnded(window.links(), window.outcome());
        slowHomes.windowEnded(window.outcome().lastHome(), window.outcome().lateMillis());
        context.counters().add(Metric.LINKS_ENTERED_TOTAL, window.outcome().joins());
      }
      WindowOutcome outcome = round.fed().getLast().outcome();
      patience.roundEnded(now - round.beganMillis());
      log = log.roundEnded(firstAttemptMillis, now, round.era(), outcome.steps());
      lastRound =
          new RoundTimes(
              firstAttemptMillis,
              now,
              outcome.steps(),
              round.stragglers().stream().reduce(Straggler.NONE, Straggler::orLater));
      if (router != null) {
        router.roundEnded(round.stragglers(), now - round.beganMillis());
        if (round.servesMainForest()) {
          router.laggard(this::mayRelieve).ifPresent(this::relieve);
        }
      }
      if (round.servesMainForest()) {
        new RingTimeline(context.counters()).roundEnded(lastRound);
      }
      slowHomes.roundEnded();
      sums.roundEnded();
      lastNewNames = round.newNames();
      requestStage();
      if (now < planner.pace().nextStartMillis()) {
        context.loop().after(planner.pace().nextStartMillis() - now + 1, this::proceed);
      }
    }
    proceed();
  }

  private void requestStage() {
    planner
        .takeStageRequest()
        .ifPresent(stage -> context.retry(new AddStage(ringEpoch, stage), () -> !closed, _ -> {}));
  }

  private void proceed() {
    if (!closed) {
      onProgress.run();
    }
  }

  @Override
  public void fail(Round round, int suspect) {
    boolean mayRepeat = suspect != RpcException.NOBODY && !patience.isExhausted();
    if (!isUnderWay(round) || (mayRepeat && doWithout(Set.of(suspect)))) {
      return;
    }
    // A replay would plan the same round. If a home is really gone, it will not enter the repeat.
    if (mayLeaveOut() && !round.awaitsHomes() && planner.pace().isLarge(round)) {
      LOG.info(
          "Generation {} halves a round of {} links, which failed at node {}",
          ringEpoch.generation(),
          round.plannedSize(),
          suspect);
      startOver();
      return;
    }
    long waitMillis = startMillis + MIN_EPOCH_MILLIS - context.loop().nowMillis();
    context.loop().after(Math.max(0, waitMillis), () -> sender.reportFailure(suspect));
  }
}
