package io.ringstream.ring.head;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.ringstream.controller.protocol.ControllerMessages.AddStage;
import io.ringstream.controller.protocol.ControllerMessages.WatermarkResponse;
import io.ringstream.forest.ForestTotals;
import io.ringstream.home.GridRoute;
import io.ringstream.home.HomeGrid;
import io.ringstream.home.WindowFeeder;
import io.ringstream.home.WindowOutcome;
import io.ringstream.metadata.ForestGeneration;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.metadata.JobMatchCounts;
import io.ringstream.metadata.RingCheckpoint;
import io.ringstream.metadata.ShardPositions;
import io.ringstream.platform.metrics.Metric;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.ring.protocol.RingSender;
import io.ringstream.shard.protocol.ShardMessages.Feed;
import io.ringstream.shard.protocol.ShardMessages.FeedRow;
import io.ringstream.shard.protocol.ShardMessages.FeedWindow;
import io.ringstream.shard.protocol.ShardMessages.RowResponse;
import io.ringstream.shard.protocol.ShardMessages.WindowResponse;
import io.ringstream.shard.read.RowFeedService;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Feeds a ring. A <i>round</i> is one range of each shard, cut into windows that all run at once.
 * The next round begins only when every name of this one is bound, so between rounds the homes and
 * the bundles describe exactly the links before some positions. Only there does an era end or a
 * question enter the ring.
 *
 * <p>A window that may have claimed names is never fed again: if it fails, so does the ring epoch.
 */
final class RoundFetcher {
  /** In place of a number of retired stages: nothing needs any stage. */
  private static final int IDLE = Integer.MAX_VALUE;

  /** A shard that is further ahead than this is read as history, even for the serving ring. */
  private static final long MAX_LIVE_LINKS = 4_000_000;

  /** A view passes over this many links in the time in which it would feed one again. */
  private static final int SKIPPED_PER_LINK = 8;

  private static final long RETRY_MILLIS = 20;
  private static final int REFUSALS_BEFORE_AVOIDED = 6;

  /**
   * Between virtual machines, a request can cost its two nodes 0.9 ms together. Rounds are this far
   * apart for each request of a node, which keeps messages to a third of each core, however many
   * nodes there are.
   */
  private static final long MILLIS_PER_REQUEST = 3;

  /** A window with fewer links for each column has too few homes to need the grid. */
  private static final int GRID_LINKS_PER_COLUMN = 4;

  /** The head holds a round's bundles, so it sizes a round by the last one's bytes a link. */
  private static final long ROUND_BYTES = 32 << 20;

  private static final int MAX_BYTES_PER_LINK = 96;

  /**
   * If a round takes this long for each home, it waits for distance and not for the cost of
   * messages. The grid's second hop then only delays it.
   */
  private static final long GRID_MAX_MILLIS_PER_HOME = 150;

  /**
   * While a home is out of reach and cannot move, this keeps ring epochs from following each other
   * without a pause.
   */
  private static final long MIN_EPOCH_MILLIS = 500;

  private final RingContext context;
  private final RingSender sender;
  private final Runnable onProgress;
  private final long startMillis;
  private final SlowHomeDetector slowHomes = new SlowHomeDetector();
  private final int homeNodes;
  private final int roundLinks;
  private final EraFill eraFill;
  private final @Nullable HomeGrid grid;

  private ForestGeneration generation;
  private @Nullable WatermarkResponse target;
  private @Nullable RoundUnderway round;
  private long nextRoundMillis = Long.MIN_VALUE;

  /** The point at the end of the last round. */
  private RingCheckpoint reached;

  private List<byte[]> bundles = new ArrayList<>();
  private int heldRetired = IDLE;
  private long heldBytes;

  private int era;
  private long roundNumber;

  /** Whether most windows of the last round needed a second bind. */
  private boolean bindsTwice;

  private long bytesPerLink = MAX_BYTES_PER_LINK;
  private long lastRoundMillis;
  private RoundLog log;
  private long lastPullMillis;
  private boolean awaitsEra;
  private boolean awaitsRing;

  private boolean hasAskedForStage;

  /**
   * A job takes effect only when a checkpoint covers its scope, so a generation that is being built
   * ends an era once it has caught up.
   */
  private boolean needsCheckpoint;

  private boolean hasCaughtUp;
  private boolean closed;

  /**
   * Bundles, and the point that the ring will have reached once it has applied them.
   *
   * @param sealsBefore if an era ends at that point, the number of the next; otherwise 0
   */
  record Load(List<byte[]> bundles, long bytes, RingCheckpoint point, int sealsBefore) {}

  RoundFetcher(
      RingContext context,
      ForestGeneration generation,
      boolean isServing,
      RingSender sender,
      Runnable onProgress) {
    RingCheckpoint base = generation.base();
    HomeAssignment homes = requireNonNull(generation.ring().homes());
    this.context = context;
    this.generation = generation;
    this.sender = sender;
    this.onProgress = onProgress;
    this.startMillis = context.loop().nowMillis();
    this.homeNodes = homes.nodeCount();
    this.roundLinks = homes.roundLinks();
    this.grid = homes.usesGrid() ? new HomeGrid(homes) : null;
    this.eraFill = new EraFill(homes);
    this.reached =
        point(RingCheckpoint.BETWEEN_WATERMARKS, base.positions(), base.links(), base.counts());
    this.log = new RoundLog(generation.id(), startMillis);
    this.era = base.firstStage();

    this.needsCheckpoint = !isServing;
  }

  /** The first stage that a request under way needs in the ring, or else {@code retired}. */
  int oldestRetired(int retired) {
    return round == null ? retired : round.shared.retired();
  }

  /** The first stage that the bundles which are ready need in the ring, if there are any. */
  int heldRetired() {
    return heldRetired;
  }

  long heldBytes() {
    return heldBytes;
  }

  /**
   * The watermark that the links fetched so far reach exactly, unless they end between two
   * watermarks.
   */
  long watermark() {
    return isAtRest() ? reached.watermark() : RingCheckpoint.BETWEEN_WATERMARKS;
  }

  /** Whether it has reached its target, or never had one. */
  boolean isAtRest() {
    return target == null;
  }

  /** Whether the next load ends an era. It must then be taken before anything more is pulled. */
  boolean endsEra() {
    return round == null && eraIsDue() && generation.ring().has(era + 1);
  }

  /** The home that holds up every round, or {@code NOBODY}. */
  int slowHome() {
    return slowHomes.slowHome();
  }

  /** Takes a later version of the ring epoch's metadata. */
  void update(ForestGeneration next) {
    generation = next;
  }

  /**
   * Sets the next target. The fetcher must be at rest. It may skip watermarks, since the ring need
   * not stop at each.
   */
  void aimAt(WatermarkResponse watermarkResponse) {
    target = watermarkResponse;
    arriveAt(
        ShardPositions.widened(reached.positions(), watermarkResponse.positions().length),
        reached.links(),
        reached.counts());
  }

  /** Asks the shards for more, as far as {@code freeBytes} allows. */
  void pull(long freeBytes, boolean serving, int retired) {

    long now = context.loop().nowMillis();
    log.waited(awaitsEra || awaitsRing ? now - lastPullMillis : 0, awaitsEra);
    lastPullMillis = now;
    eraFill.retireBefore(retired);
    if (target == null || round != null) {
      return;
    }
    awaitsEra = eraFill.room() == 0;
    awaitsRing = heldBytes >= freeBytes;
    if (!awaitsEra && !awaitsRing && now >= nextRoundMillis) {
      round = new RoundUnderway(target, serving, retired);
      round.start();
    }
  }

  Load take() {
    var load = new Load(bundles, heldBytes, reached, endsEra() ? era + 1 : 0);
    bundles = new ArrayList<>();
    heldRetired = IDLE;
    heldBytes = 0;
    if (load.sealsBefore() > 0) {
      eraFill.end(era++);
      hasAskedForStage = false;
      needsCheckpoint &= !hasCaughtUp;
    }
    return load;
  }

  void close() {
    closed = true;
  }

  private boolean eraIsDue() {
    return eraFill.isFull() || (needsCheckpoint && hasCaughtUp && !eraFill.isEmpty());
  }

  private void arriveAt(long[] positions, long links, JobMatchCounts counts) {
    long watermark = RingCheckpoint.BETWEEN_WATERMARKS;
    if (target != null && Arrays.equals(positions, target.positions())) {
      watermark = target.watermark();
      target = null;
      hasCaughtUp = true;
    }
    reached = point(watermark, positions, links, counts);
    if (eraIsDue() && !hasAskedForStage) {
      hasAskedForStage = true;
      context.retry(new AddStage(generation.ringEpochId(), era + 1), () -> !closed, _ -> {});
    }
  }

  private static RingCheckpoint point(
      long watermark, long[] positions, long links, JobMatchCounts counts) {
    return new RingCheckpoint(watermark, positions, links, counts, ForestTotals.EMPTY, List.of());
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

  /** A round whose windows have yet to come back. */
  private final class RoundUnderway {
    final WindowFeeder.Context shared;
    private final WatermarkResponse goal;
    private final boolean serving;
    private final long[] ends = reached.positions().clone();
    private long links = reached.links();
    private JobMatchCounts counts = reached.counts();
    private int windows;
    private int requests;
    private int secondBindVotes;
    private long bundleBytes;
    private final long beganMillis = context.loop().nowMillis();

    RoundUnderway(WatermarkResponse goal, boolean serving, int retired) {
      this.shared =
          new WindowFeeder.Context(generation.ringEpochId(), era, goal.watermark(), retired);
      this.goal = goal;
      this.serving = serving;
    }

    /**
     * Cuts a long way into equal rounds, in which every shard gets the same fraction of its way.
     */
    void start() {
      long room = Math.min(ROUND_BYTES / bytesPerLink, eraFill.room());
      var ranges = new ArrayList<Range>();
      long rounds = Math.ceilDiv(LongStream.of(goal.positions()).sum() - reached.fed(), room);
      for (int shard = 0; shard < ends.length; shard++) {
        long share = Math.min(room, Math.ceilDiv(goal.positions()[shard] - ends[shard], rounds));
        room -= share;
        int parts = (int) Math.ceilDiv(share, Feed.MAX_LINKS);
        // The replicas of a shard that is far busier than a node's share take turns.
        boolean isHot = parts > 2 * Math.ceilDiv(roundLinks, homeNodes * Feed.MAX_LINKS);
        for (int part = 0; part < parts; part++) {
          ranges.add(
              new Range(
                  shard,
                  ends[shard] + share * part / parts,
                  ends[shard] + share * (part + 1) / parts,
                  isHot ? part : 0,
                  generation.isOfView() && part == parts - 1));
        }
        ends[shard] += share;
      }
      windows = ranges.size();
      List<Order> orders = ranges.stream().map(range -> order(range, 0)).toList();
      if (grid == null
          || lastRoundMillis > GRID_MAX_MILLIS_PER_HOME * homeNodes
          || size() < (long) windows * grid.columns() * GRID_LINKS_PER_COLUMN) {
        orders.forEach(this::feedDirectly);
      } else {
        feedByRows(grid, orders);
      }
    }

    private long size() {
      return LongStream.of(ends).sum() - reached.fed();
    }

    private Order order(Range range, int refusals) {
      return new Order(range, refusals, source(range, refusals));
    }

    private void feedDirectly(Order order) {
      var request = new FeedRow(List.of(order.source()), List.of(request(order.range(), null)));
      await(
          List.of(order),
          order.source(),
          new RowFeedService(context.endpoint().peers()).feed(request));
    }

    private void feedByRows(HomeGrid homes, List<Order> orders) {
      long number = roundNumber++;
      Map<Integer, GridRoute> routes =
          homes.routes(number, bindsTwice, orders.stream().map(Order::source).toList());
      Map<Integer, List<Order>> rows =
          orders.stream()
              .collect(
                  groupingBy(
                      order -> homes.rowLeader(order.source(), number), TreeMap::new, toList()));
      rows.forEach(
          (leader, row) -> {
            var request =
                new FeedRow(
                    row.stream().map(Order::source).toList(),
                    row.stream()
                        .map(order -> request(order.range(), routes.get(order.source())))
                        .toList());
            await(
                row,
                leader,
                context.endpoint().peers().call(leader, request, FeedWindow.TIMEOUT_MILLIS));
          });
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
                  accept(orders.get(i), row.windows().get(i).response());
                }
              },
              failure -> {
                if (RowFeedService.isDeclined(failure)) {
                  orders.forEach(order -> accept(order, null));
                } else {
                  fail(node);
                }
              });
    }

    private FeedWindow request(Range range, @Nullable GridRoute route) {
      int shard = range.shard();
      boolean live = serving && goal.positions()[shard] - range.from() <= MAX_LIVE_LINKS;
      var read =
          new Feed(
              shard,
              goal.epochs()[shard],
              range.from(),
              range.mayGoOn() ? goal.positions()[shard] : range.to(),
              shared.ringEpoch(),
              shared.retired(),
              range.mayGoOn() ? (int) (2 * (range.to() - range.from())) : Integer.MAX_VALUE,
              live);
      return new FeedWindow(read, shared.era(), shared.watermark(), route);
    }

    private void feedUnlessClosed(Range range, int refusals) {
      if (!closed) {
        feedDirectly(order(range, refusals));
      }
    }

    /** The leader is the first to have new links, and failing that the replicas take turns. */
    private int source(Range range, int refusals) {
      List<Integer> avoided = requireNonNull(generation.ring().homes()).avoided();
      List<Integer> all =
          context.metadataCache().metadata().placement(range.shard()).holders().stream()
              .sorted(
                  Comparator.comparing((Integer node) -> node != goal.leaders()[range.shard()])
                      .thenComparing(
                          context.metadataCache().readiness().bestFirstIn(range.shard())))
              .toList();
      List<Integer> fit =
          all.stream()
              .filter(node -> !avoided.contains(node) || refusals >= REFUSALS_BEFORE_AVOIDED)
              .toList();
      List<Integer> replicas = fit.isEmpty() ? all : fit;
      return replicas.get((range.turn() + refusals) % replicas.size());
    }

    private void accept(Order order, @Nullable WindowResponse reply) {
      Range range = order.range();
      int refusals = order.refusals();
      if (reply == null) {
        context
            .loop()
            .after(
                RETRY_MILLIS * Math.min(refusals, 10), () -> feedUnlessClosed(range, refusals + 1));
        return;
      }
      WindowOutcome outcome = reply.outcome();
      secondBindVotes += outcome.boundTwice() ? 1 : -1;
      links += reply.links();
      counts = counts.plus(reply.counts());
      requests += outcome.requests();
      bundleBytes += outcome.bundle().length;
      long read = reply.reached() - range.from();
      long skipped = generation.isOfView() ? read - reply.links() : 0;
      eraFill.add(read - skipped + Math.ceilDiv(skipped, SKIPPED_PER_LINK), outcome);
      log.windowEnded(read, outcome);
      slowHomes.windowEnded(outcome.lastHome(), outcome.lateMillis());
      context.counters().add(Metric.LINKS_ENTERED_TOTAL, outcome.joins());
      if (outcome.bundle().length > 0) {
        bundles.add(outcome.bundle());
        heldRetired = Math.min(heldRetired, shared.retired());
        heldBytes += outcome.bundle().length;
      }
      ends[range.shard()] = Math.max(ends[range.shard()], reply.reached());
      if (reply.reached() < range.to()) {
        feedUnlessClosed(
            new Range(range.shard(), reply.reached(), range.to(), range.turn(), range.mayGoOn()),
            refusals);
      } else if (--windows == 0) {
        log = log.roundEnded(beganMillis, context.loop().nowMillis(), era, outcome.steps());
        finish();
      }
      proceed();
    }

    private void finish() {
      round = null;
      slowHomes.roundEnded();
      bindsTwice = secondBindVotes > 0;
      lastRoundMillis = context.loop().nowMillis() - beganMillis;
      eraFill.addRound(lastRoundMillis);
      bytesPerLink = Math.clamp(bundleBytes / size() + 1, bytesPerLink / 2, MAX_BYTES_PER_LINK);
      arriveAt(ends, links, counts);
      nextRoundMillis = beganMillis + MILLIS_PER_REQUEST * requests / homeNodes;
      if (context.loop().nowMillis() < nextRoundMillis) {
        context
            .loop()
            .after(nextRoundMillis - context.loop().nowMillis() + 1, RoundFetcher.this::proceed);
      }
    }
  }

  /** One attempt at a window, from the replica on that node. */
  private record Order(Range range, int refusals, int source) {}

  /**
   * The positions of a window, and which of its shard's replicas to ask first.
   *
   * @param mayGoOn a view's last window of a shard may read past its end, as long as it selects no
   *     more links than it has positions
   */
  private record Range(int shard, long from, long to, int turn, boolean mayGoOn) {}
}
