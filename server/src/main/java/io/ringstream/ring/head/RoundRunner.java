package io.ringstream.ring.head;

import static java.util.Objects.requireNonNull;

import io.ringstream.controller.protocol.ControllerMessages.AddStage;
import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.home.Attempt;
import io.ringstream.home.GridRoute;
import io.ringstream.home.HomeGrid;
import io.ringstream.home.RoundRouter;
import io.ringstream.home.RoundRouter.Way;
import io.ringstream.home.Straggler;
import io.ringstream.home.WindowOutcome;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.RingEpochId;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.platform.metrics.Metric;
import io.ringstream.ring.head.Round.Range;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.ring.protocol.RingSender;
import io.ringstream.shard.protocol.ShardMessages.FeedRow;
import io.ringstream.shard.protocol.ShardMessages.FeedWindow;
import io.ringstream.shard.protocol.ShardMessages.RowResponse;
import io.ringstream.shard.protocol.ShardMessages.WindowResponse;
import io.ringstream.shard.read.RowFeedService;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries out the rounds of a {@link RoundPlanner}: it has replicas feed the windows, and reports
 * back. A window that may have claimed names is never fed again: if it fails, so does the ring
 * epoch.
 */
final class RoundRunner {
  private static final long RETRY_MILLIS = 20;
  private static final int REFUSALS_BEFORE_AVOIDED = 6;

  /**
   * While a home is out of reach and cannot move, this keeps ring epochs from following each other
   * without a pause.
   */
  private static final long MIN_EPOCH_MILLIS = 500;

  /** In a larger round, a row's bytes would delay its hubs more than the grid's requests do. */
  private static final long HUB_LINKS_PER_HOME = 8_192;

  /** A smaller grid has so few requests that hubs pay only in very small rounds. */
  private static final int MANY_HOMES = 24;

  private static final long HUB_LINKS_PER_HOME_OF_FEW = 256;

  private final RingContext context;
  private final RingEpochId ringEpoch;
  private final RoundPlanner planner;
  private final RingSender sender;
  private final Runnable onProgress;
  private final long startMillis;
  private final SlowHomeDetector slowHomes = new SlowHomeDetector();
  private final @Nullable RoundRouter router;
  private final long maxHubLinks;
  private final SumPolicy sums = new SumPolicy();

  private List<Integer> avoided;
  private RoundLog log;
  private RoundTimes lastRound = RoundTimes.NONE;
  private long lastNewNames;
  private long lastPullMillis;
  private boolean closed;

  /** One attempt at a window, from the replica on that node. */
  private record Order(Round round, Range range, int refusals, int source) {
    FeedWindow request(@Nullable GridRoute route) {
      return round.request(range, route);
    }
  }

  RoundRunner(
      RingContext context,
      ForestGeneration generation,
      RoundPlanner planner,
      RingSender sender,
      Runnable onProgress) {
    HomeAssignment homes = requireNonNull(generation.ring().homes());
    this.context = context;
    this.ringEpoch = generation.ringEpochId();
    this.planner = planner;
    this.sender = sender;
    this.onProgress = onProgress;
    this.startMillis = context.loop().nowMillis();
    this.router = homes.usesGrid() ? new RoundRouter(new HomeGrid(homes)) : null;
    long linksPerHome =
        homes.nodeCount() < MANY_HOMES ? HUB_LINKS_PER_HOME_OF_FEW : HUB_LINKS_PER_HOME;
    this.maxHubLinks = Math.min(homes.roundLinks() / 2, homes.nodeCount() * linksPerHome);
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
    avoided = requireNonNull(next.ring().homes()).avoided();
    if (avoided.stream().anyMatch(node -> !before.contains(node) && next.ring().runsOn(node))) {
      planner.endEraEarly();
      requestStage();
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
    lastPullMillis = now;
    planner.nextRound(now, freeBytes, answersQuestions, retired, this::plan).ifPresent(this::start);
  }

  void close() {
    closed = true;
  }

  private @Nullable Attempt plan(long number, long kept) {
    return context.metadataCache().metadata().featureLevel() < FeatureLevels.THIRD
        ? null
        : new Attempt(number, kept, List.of());
  }

  private void start(Round round) {
    List<Order> orders = round.ranges().stream().map(range -> order(round, range, 0)).toList();
    if (router != null && planner.pace().gainsFrom(router.grid(), round)) {
      feedByRows(router, round, orders);
    } else {
      orders.forEach(this::feedDirectly);
    }
  }

  /** The leader is the first to have new links, and failing that the replicas take turns. */
  private Order order(Round round, Range range, int refusals) {
    int shard = range.shard();
    List<Integer> all =
        context.metadataCache().metadata().placements().placement(shard).holders().stream()
            .sorted(
                Comparator.comparing((Integer node) -> node != round.leaderOf(shard))
                    .thenComparing(context.metadataCache().readiness().bestFirstIn(shard)))
            .toList();
    List<Integer> fit =
        all.stream()
            .filter(node -> !avoided.contains(node) || refusals >= REFUSALS_BEFORE_AVOIDED)
            .toList();
    List<Integer> replicas = fit.isEmpty() ? all : fit;
    int source = replicas.get((range.turn() + refusals) % replicas.size());
    return new Order(round, range, refusals, source);
  }

  private void feedUnlessClosed(Round round, Range range, int refusals) {
    round.leavePlan();
    if (!closed) {
      feedDirectly(order(round, range, refusals));
    }
  }

  private void feedDirectly(Order order) {
    var request = new FeedRow(List.of(order.source()), List.of(order.request(null)));
    await(
        List.of(order),
        order.source(),
        new RowFeedService(context.endpoint().peers()).feed(request));
  }

  private void feedByRows(RoundRouter routes, Round round, List<Order> orders) {
    Way way = wayOf(round);
    // If most homes hear of the round anyway, telling the others costs little.
    var steps =
        new RoundRouter.Steps(
            planner.pace().bindsTwice() ? 3 : 2,
            lastNewNames >= routes.grid().homes(),
            sums.sumsGrowths());
    if (way != Way.GRID_WITHOUT_PLAN && steps.countsClaims()) {
      round.followPlan();
    }
    for (RoundRouter.Row row :
        routes.route(
            round.number(),
            way,
            steps,
            orders.stream().map(Order::source).toList(),
            node -> node == context.endpoint().self() || avoided.contains(node))) {
      List<Order> own =
          orders.stream().filter(it -> row.routes().containsKey(it.source())).toList();
      var request =
          new FeedRow(
              own.stream().map(Order::source).toList(),
              own.stream().map(order -> order.request(row.routes().get(order.source()))).toList());
      await(
          own,
          row.leader(),
          context.endpoint().peers().call(row.leader(), request, FeedWindow.TIMEOUT_MILLIS));
    }
  }

  private Way wayOf(Round round) {
    if (context.metadataCache().metadata().featureLevel() < FeatureLevels.THIRD) {
      return Way.GRID_WITHOUT_PLAN;
    }
    return round.size() <= maxHubLinks ? Way.HUBS : Way.GRID;
  }

  private void await(List<Order> orders, int node, CompletableFuture<RowResponse> response) {
    context
        .loop()
        .when(
            response,
            row -> {
              if (row.windows().isEmpty()) {
                fail(row.suspect());
              }
              for (int i = 0; i < row.windows().size(); i++) {
                WindowResponse reply = row.windows().get(i).response();
                if (reply == null) {
                  retry(orders.get(i));
                } else {
                  accept(orders.get(i), reply);
                }
              }
            },
            failure -> {
              if (RowFeedService.isDeclined(failure)) {
                orders.forEach(this::retry);
              } else {
                fail(node);
              }
            });
  }

  private void retry(Order declined) {
    int refusals = declined.refusals();
    context
        .loop()
        .after(
            RETRY_MILLIS * Math.min(refusals, 10),
            () -> feedUnlessClosed(declined.round(), declined.range(), refusals + 1));
  }

  private void accept(Order order, WindowResponse reply) {
    long now = context.loop().nowMillis();
    Round round = order.round();
    WindowOutcome outcome = reply.outcome();
    Optional<Range> rest = planner.windowEnded(order.range(), reply, now);
    log.windowEnded(reply.reached() - order.range().from(), outcome);
    sums.windowEnded(reply.links(), outcome);
    slowHomes.windowEnded(outcome.lastHome(), outcome.lateMillis());
    context.counters().add(Metric.LINKS_ENTERED_TOTAL, outcome.joins());
    rest.ifPresent(range -> feedUnlessClosed(round, range, order.refusals()));
    if (round.isComplete()) {
      log = log.roundEnded(round.beganMillis(), now, round.era(), outcome.steps());
      lastRound =
          new RoundTimes(
              round.beganMillis(),
              now,
              outcome.steps(),
              round.stragglers().stream().reduce(Straggler.NONE, Straggler::orLater));
      if (router != null) {
        router.roundEnded(round.stragglers());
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

  private void fail(int suspect) {
    long waitMillis = startMillis + MIN_EPOCH_MILLIS - context.loop().nowMillis();
    context.loop().after(Math.max(0, waitMillis), () -> sender.reportFailure(suspect));
  }
}
