package io.ringstream.simulation;

import static io.ringstream.simulation.World.MILLI;
import static io.ringstream.simulation.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.ringstream.api.Code;
import io.ringstream.api.Order;
import io.ringstream.plan.OrderCounts;
import io.ringstream.simulation.Census.Event;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The clients that order cuts, mutes and taggings, watch them, and change their minds. */
final class Operators {
  private static final List<Order.Kind> KINDS =
      List.of(Order.Kind.CUT, Order.Kind.TAGGING, Order.Kind.MUTE);

  private final World world;
  private final Fleet fleet;
  private final Oracle oracle;
  private final Map<String, Criterion> criteria = new HashMap<>();
  private final TreeMap<Long, Order> byScope = new TreeMap<>();
  private final Set<String> withdrawn = new HashSet<>();
  private final Map<String, Long> limits = new HashMap<>();
  private int unconfirmed;

  Operators(World world, Fleet fleet, Oracle oracle) {
    this.world = world;
    this.fleet = fleet;
    this.oracle = oracle;
  }

  void start() {
    world.repeat(
        world.oneOf(List.of(2, 5, 5, 30)) * SECOND,
        fleet::isStormy,
        () ->
            place(world.chance(0.4) ? Order.Kind.CUT : world.oneOf(KINDS), Criterion.draw(world)));
    world.repeat(300 * MILLI, fleet::isStormy, this::watchOne);
    world.repeat(4 * SECOND, fleet::isStormy, this::withdrawOne);
  }

  void place(Order.Kind kind, Criterion criterion) {
    String id = "order-" + criteria.size();
    criteria.put(id, criterion);
    if (kind == Order.Kind.CUT && criterion != Criterion.EVERYTHING && world.chance(0.3)) {
      limits.put(id, (long) world.between(0, world.oneOf(List.of(3, 100, 1_000))));
    }
    unconfirmed++;
    place(
        kind,
        id,
        kind == Order.Kind.TAGGING ? world.oneOf(Sensors.TAGS) : null,
        oracle.highestSeen());
  }

  /** Reads every order, and says whether all have come that far. */
  void review(Predicate<Order> farEnough, Consumer<Boolean> verdict) {
    boolean allConfirmed = unconfirmed == 0;
    read(
        KINDS,
        complete ->
            verdict.accept(
                complete && allConfirmed && byScope.values().stream().allMatch(farEnough)));
  }

  /** Call it once all orders have ended, and the fate of every batch is known. */
  void judge(Set<String> cancelledByHolds) {
    long previous = 0;
    for (Order order : byScope.values()) {
      if (order.state() == Order.State.DONE) {
        assertThat(order.watermark())
            .as("the watermark of %s", order)
            .isGreaterThan(previous)
            .isGreaterThanOrEqualTo(order.scope());
        previous = order.watermark();
      }
      if (order.state() == Order.State.DONE && order.kind() != Order.Kind.UNMUTE) {
        judgeCounts(order);
      }
      if (cancelledByHolds.contains(order.id())) {
        assertThat(order.state())
            .as("%s, which a hold overtook", order)
            .isEqualTo(Order.State.CANCELLED);
      } else if (order.state() == Order.State.CANCELLED) {
        assertThat(withdrawn).contains(order.id());
      }
      if (order.state() == Order.State.FAILED && order.reason().contains("max_dropped")) {
        world.happened(Event.CUT_OVER_ITS_LIMIT, order);
        assertThat(oracle.countsOf(order, criteria.get(order.id())).dropped())
            .as("what %s would drop", order)
            .isGreaterThan(limits.get(order.id()));
      } else {
        assertThat(order.state()).as("the state of %s", order).isNotEqualTo(Order.State.FAILED);
      }
    }
  }

  private void judgeCounts(Order order) {
    Criterion criterion = criteria.get(order.id());
    OrderCounts truth = oracle.countsOf(order, criterion);
    if (order.kind() != Order.Kind.CUT) {
      assertThat(order.matched()).as("matched by %s", order).isEqualTo(truth.matched());
      return;
    }
    long doubt = criterion == Criterion.EVERYTHING ? oracle.anonymousInDoubt() : 0;
    assertThat(order.dropped() - truth.dropped()).as("surplus in %s", order).isBetween(0L, doubt);
    assertThat(order.dropped())
        .isLessThanOrEqualTo(limits.getOrDefault(order.id(), Long.MAX_VALUE));
    assertThat(order.held()).as("held from %s", order).isEqualTo(truth.held());
    if (truth.held() > 0) {
      world.happened(Event.LINKS_HELD, order);
    }
  }

  private void read(List<Order.Kind> kinds, Consumer<Boolean> complete) {
    if (kinds.isEmpty()) {
      complete.accept(true);
      return;
    }
    var known = new TreeMap<>(byScope);
    fleet.ask(
        node -> node.orders().list(kinds.getFirst()),
        orders -> {
          orders.forEach(order -> hear(order, known.get(order.scope())));
          read(kinds.subList(1, kinds.size()), complete);
        },
        _ -> complete.accept(false));
  }

  private void place(Order.Kind kind, String id, String tag, long seenBefore) {
    fleet.ask(
        node ->
            limits.containsKey(id)
                ? node.orders()
                    .placeLimitedCut(id, criteria.get(id).cel(), limits.get(id), "operator")
                : node.orders().place(kind, id, criteria.get(id).cel(), tag, "operator"),
        order -> {
          unconfirmed--;
          assertThat(order.scope()).as("the scope of %s", order).isGreaterThan(seenBefore);
          hear(order, null);
        },
        refusal -> {
          assertThat(refusal.code().isTemporary())
              .as("%s may be ordered: %s", id, refusal)
              .isTrue();
          world.after(world.around(300 * MILLI), () -> place(kind, id, tag, seenBefore));
        });
  }

  private void watchOne() {
    List<Order> open =
        byScope.values().stream().filter(order -> !isSettled(order) || world.chance(0.02)).toList();
    if (!open.isEmpty()) {
      Order known = world.oneOf(open);
      fleet.ask(
          node -> node.orders().find(kindOf(known), known.id()),
          order -> hear(order, order.scope() == known.scope() ? known : null),
          refusal ->
              assertThat(refusal.code()).as("asking after %s", known).isNotEqualTo(Code.NOT_FOUND));
    }
  }

  private void withdrawOne() {
    List<Order> open =
        byScope.values().stream()
            .filter(order -> !isSettled(order) || order.kind() == Order.Kind.MUTE)
            .toList();
    if (!open.isEmpty()) {
      Order known = world.oneOf(open);
      withdrawn.add(known.id());
      fleet.ask(
          node -> node.orders().withdraw(kindOf(known), known.id(), "operator"),
          order -> hear(order, null),
          refusal ->
              assertThat(refusal.code()).as("withdrawing %s", known).isNotEqualTo(Code.NOT_FOUND));
    }
  }

  /** {@code knownBefore} is what had been heard of the order before the request was sent. */
  private void hear(Order order, Order knownBefore) {
    oracle.saw(order.scope());
    if (knownBefore != null && hasEnded(knownBefore)) {
      assertThat(hasEnded(order)).as("%s stays ended", knownBefore).isTrue();
    }
    Order known = byScope.get(order.scope());
    if (known == null || !hasEnded(known)) {
      byScope.put(order.scope(), order);
      noteEnd(order);
    } else if (hasEnded(order)) {
      assertThat(outcome(order)).isEqualTo(outcome(known));
      byScope.put(order.scope(), known.purged() ? known : order);
    }
  }

  private void noteEnd(Order order) {
    switch (order.state()) {
      case DONE -> {
        oracle.tookEffect(order, criteria.get(order.id()));
        world.happened(
            switch (order.kind()) {
              case CUT -> Event.CUT_DONE;
              case TAGGING -> Event.TAGGING_DONE;
              case MUTE -> Event.MUTE_DONE;
              case UNMUTE -> Event.MUTE_LIFTED;
            },
            order);
      }
      case CANCELLED -> {
        // Whether a hold cancelled a cut is known only at the end, from the audit log.
        if (order.kind() != Order.Kind.CUT) {
          assertThat(withdrawn).contains(order.id());
        }
        world.happened(Event.ORDER_CANCELLED, order);
      }
      case FAILED -> world.happened(Event.ORDER_FAILED, order);
      case QUEUED, RUNNING -> {}
    }
  }

  private static List<Object> outcome(Order order) {
    return Arrays.asList(
        order.kind(),
        order.id(),
        order.state(),
        order.watermark(),
        order.dropped(),
        order.held(),
        order.matched());
  }

  private static Order.Kind kindOf(Order order) {
    return order.kind() == Order.Kind.UNMUTE ? Order.Kind.MUTE : order.kind();
  }

  static boolean hasEnded(Order order) {
    return order.state() != Order.State.QUEUED && order.state() != Order.State.RUNNING;
  }

  static boolean isSettled(Order order) {
    return hasEnded(order) && (order.dropped() == null || order.purged());
  }
}
