package io.ringstream.ring.head;

import io.ringstream.home.GridRoute;
import io.ringstream.home.RoundRouter;
import io.ringstream.home.RoundRouter.Way;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.platform.codec.FeatureLevels;
import io.ringstream.ring.head.Round.Range;
import io.ringstream.ring.protocol.RingContext;
import io.ringstream.shard.protocol.ShardMessages.FeedRow;
import io.ringstream.shard.protocol.ShardMessages.FeedWindow;
import io.ringstream.shard.protocol.ShardMessages.RowResponse;
import io.ringstream.shard.protocol.ShardMessages.WindowResponse;
import io.ringstream.shard.read.RowFeedService;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses a replica for each window of an attempt, and asks another if that one declines. */
final class WindowDispatcher {
  private static final long RETRY_MILLIS = 20;
  private static final int REFUSALS_BEFORE_AVOIDED = 6;

  /** In a larger round, a row's bytes would delay its hubs more than the grid's requests do. */
  private static final long HUB_LINKS_PER_HOME = 8_192;

  /** A smaller grid has so few requests that hubs pay only in very small rounds. */
  static final int MANY_HOMES = 24;

  private static final long HUB_LINKS_PER_HOME_OF_FEW = 256;

  // A message may have 16 MiB. A link takes up to 96 bytes of a bundle, and about 200 of letters.
  static final long MAX_LINKS_PER_REPLY = 131_072;
  static final long MAX_LINKS_PER_HUB = 65_536;

  private final RingContext context;
  private final Absences absences;
  private final Head head;
  private final long maxHubLinks;

  interface Head {
    /** Replies to an attempt that is over are dropped. */
    boolean isUnderWay(Round round);

    /** Whether the node should have work only if no other can do it. */
    boolean isUnfit(int node);

    /** Returns the rest of the range, if the window stopped short. */
    Optional<Range> windowEnded(Round round, Range range, WindowResponse reply);

    /** A window may have claimed names, and will not bind them. */
    void fail(Round round, int suspect);
  }

  /** A request for a window, to the replica on that node. */
  private record Order(Round round, Range range, int refusals, int source) {
    FeedWindow request(@Nullable GridRoute route) {
      return round.request(range, route);
    }
  }

  WindowDispatcher(RingContext context, HomeAssignment homes, Absences absences, Head head) {
    this.context = context;
    this.absences = absences;
    this.head = head;
    long linksPerHome =
        homes.nodeCount() < MANY_HOMES ? HUB_LINKS_PER_HOME_OF_FEW : HUB_LINKS_PER_HOME;
    this.maxHubLinks = Math.min(homes.roundLinks() / 2, homes.nodeCount() * linksPerHome);
  }

  void feedDirectly(Round round) {
    ordersOf(round).forEach(this::feedDirectly);
  }

  private List<Order> ordersOf(Round round) {
    return round.ranges().stream().map(range -> order(round, range, 0)).toList();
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
    List<Integer> answering = preferring(all, node -> !absences.isSilent(node));
    List<Integer> replicas =
        preferring(answering, node -> !head.isUnfit(node) || refusals >= REFUSALS_BEFORE_AVOIDED);
    int source = replicas.get((range.turn() + refusals) % replicas.size());
    return new Order(round, range, refusals, source);
  }

  private static List<Integer> preferring(List<Integer> nodes, Predicate<Integer> isFit) {
    List<Integer> fit = nodes.stream().filter(isFit).toList();
    return fit.isEmpty() ? nodes : fit;
  }

  private void feedApart(Round round, Range range, int refusals) {
    if (head.isUnderWay(round)) {
      round.leavePlan();
      feedDirectly(order(round, range, refusals));
    }
  }

  private void feedDirectly(Order order) {
    if (absences.isSilent(order.source())) {
      retry(order);
      return;
    }
    var request = new FeedRow(List.of(order.source()), List.of(order.request(null)));
    await(
        List.of(order),
        order.source(),
        new RowFeedService(context.endpoint().peers()).feed(request));
  }

  /** No row can await a shard whose replicas are all silent. */
  void feedByRows(Round round, RoundRouter routes, RoundRouter.Steps steps) {
    List<Order> orders = ordersOf(round);
    if (orders.stream().map(Order::source).anyMatch(absences::isSilent)) {
      orders.forEach(this::feedDirectly);
      return;
    }
    Function<Way, List<RoundRouter.Row>> rowsOn =
        way ->
            routes.route(
                round.number(),
                way,
                steps,
                orders.stream().map(Order::source).toList(),
                node -> node == context.endpoint().self() || head.isUnfit(node));
    Way way = wayOf(round);
    if (way != Way.GRID_WITHOUT_PLAN && steps.countsClaims()) {
      round.followPlan();
    }
    List<RoundRouter.Row> rows = rowsOn.apply(way);
    if (way == Way.HUBS && rows.stream().anyMatch(row -> overloadsHub(ordersIn(row, orders)))) {
      rows = rowsOn.apply(Way.GRID);
    }
    for (RoundRouter.Row row : rows) {
      for (List<Order> some : fittingOneReply(ordersIn(row, orders))) {
        var request =
            new FeedRow(
                some.stream().map(Order::source).toList(),
                some.stream().map(it -> it.request(row.routes().get(it.source()))).toList());
        await(
            some,
            row.leader(),
            context.endpoint().peers().call(row.leader(), request, FeedWindow.TIMEOUT_MILLIS));
      }
    }
  }

  private static List<Order> ordersIn(RoundRouter.Row row, List<Order> orders) {
    return orders.stream().filter(it -> row.routes().containsKey(it.source())).toList();
  }

  private static boolean overloadsHub(List<Order> row) {
    return row.stream().mapToLong(it -> it.range().size()).sum() > MAX_LINKS_PER_HUB;
  }

  private static List<List<Order>> fittingOneReply(List<Order> row) {
    var parts = new ArrayList<List<Order>>();
    long room = 0;
    for (Order order : row) {
      if (parts.isEmpty() || order.range().size() > room) {
        parts.add(new ArrayList<>());
        room = MAX_LINKS_PER_REPLY;
      }
      parts.getLast().add(order);
      room -= order.range().size();
    }
    return parts;
  }

  private Way wayOf(Round round) {
    if (context.metadataCache().metadata().featureLevel() < FeatureLevels.THIRD) {
      return Way.GRID_WITHOUT_PLAN;
    }
    return round.size() <= maxHubLinks ? Way.HUBS : Way.GRID;
  }

  private void await(List<Order> orders, int node, CompletableFuture<RowResponse> response) {
    Round round = orders.getFirst().round();
    round.feeders().add(node);
    orders.forEach(order -> round.feeders().add(order.source()));
    context
        .loop()
        .when(
            response,
            row -> {
              if (row.windows().isEmpty()) {
                head.fail(round, row.suspect());
              }
              for (int i = 0; i < row.windows().size() && head.isUnderWay(round); i++) {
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
                head.fail(round, node);
              }
            });
  }

  private void retry(Order declined) {
    int refusals = declined.refusals();
    context
        .loop()
        .after(
            RETRY_MILLIS * Math.min(refusals, 10),
            () -> feedApart(declined.round(), declined.range(), refusals + 1));
  }

  private void accept(Order order, WindowResponse reply) {
    head.windowEnded(order.round(), order.range(), reply)
        .ifPresent(rest -> feedApart(order.round(), rest, order.refusals()));
  }
}
