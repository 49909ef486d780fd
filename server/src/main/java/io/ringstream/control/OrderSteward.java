package io.ringstream.control;

import io.ringstream.api.Code;
import io.ringstream.api.Link;
import io.ringstream.api.Order;
import io.ringstream.api.Refusal;
import io.ringstream.api.Token;
import io.ringstream.net.Wire;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Directive;
import io.ringstream.plan.Directive.Cancelled;
import io.ringstream.plan.Directive.Done;
import io.ringstream.plan.Directive.Failed;
import io.ringstream.plan.Directive.Queued;
import io.ringstream.plan.Directive.Running;
import io.ringstream.plan.Generation;
import io.ringstream.plan.History;
import io.ringstream.plan.OrderCounts;
import io.ringstream.plan.Plan;
import io.ringstream.plan.StandingHold;
import io.ringstream.plan.StandingPolicy;
import io.ringstream.plan.Terms;
import io.ringstream.predicate.LinkPredicate;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Takes orders, and sees them through one at a time: a new generation is built beside the serving
 * one, and a single committed round switches to it. Until then nothing has happened.
 */
final class OrderSteward {
  private static final int MAX_WAITING = 64;

  /** Analysts leave the rest of the queue to admins and policies. */
  private static final int MAX_WAITING_FOR_ANALYSTS = 48;

  private static final int MAX_POLICIES = 16;

  // Taggings are applied at every read until all copies have written them into their links.
  // Together they may cost what one cut may.
  private static final int MAX_TAGGINGS = 500;
  private static final long MAX_TAGGING_STEPS = 10_000;

  // No order is retired while a member is down. Past this size, only short ones are added.
  private static final long AMPLE_HISTORY_BYTES = 4 << 20;
  private static final int SHORT_TERMS_BYTES = 4 << 10;

  private static final long MAX_LIST_BYTES = 4 << 20;

  private static final String NO_ROOM =
      "It would make the forest too large for the disks. Nothing was changed: order a cut or free some space, and try again.";

  private final Roster roster;
  private final RingWatch watch;
  private final OrderQuotas quotas;
  private final OrderWeights weights = new OrderWeights();
  private int purgedEverywhere;

  OrderSteward(Roster roster, RingWatch watch, LongSupplier nowMillis) {
    this.quotas = new OrderQuotas(nowMillis);
    this.roster = roster;
    this.watch = watch;
  }

  /**
   * The newest order with that id; for a mute, that may be its lifting. {@code earlier} is what the
   * asking node has found among the retired orders.
   */
  static Optional<Directive> find(Plan plan, Order.Kind kind, String id, History.Lookup earlier) {
    Optional<Directive> recent =
        list(plan, kind).reversed().stream()
            .filter(order -> order.terms().id().equals(id))
            .findFirst();
    if (recent.isEmpty() && earlier.through() < plan.retiredOrders()) {
      throw Refusal.unavailable(History.INCOMPLETE);
    }
    return recent.or(() -> Optional.ofNullable(earlier.newest()));
  }

  /** As many of the newest as one reply should hold, oldest first. */
  List<Directive> newest(Plan plan, Order.Kind kind) {
    return Directive.asManyAsFit(list(plan, kind).reversed(), MAX_LIST_BYTES, weights::bytes)
        .reversed();
  }

  /** How many of the first orders every member has purged, as far as this leader has seen. */
  int purgedEverywhere() {
    return purgedEverywhere;
  }

  /** The orders of that kind that are not retired. */
  private static List<Directive> list(Plan plan, Order.Kind kind) {
    return plan.orders(plan.retiredOrders(), plan.placedOrders()).stream()
        .filter(
            order ->
                order.kind() == kind
                    || (kind == Order.Kind.MUTE && order.kind() == Order.Kind.UNMUTE))
        .toList();
  }

  static Refusal unknown(Order.Kind kind, String id) {
    return new Refusal(
        Code.NOT_FOUND, "There is no " + kind.name().toLowerCase(Locale.ROOT) + " " + id + ".");
  }

  void place(Draft draft, ControlMessages.Place request) {
    Terms terms = request.terms();
    Directive known = find(draft.plan(), terms.kind(), terms.id(), request.earlier()).orElse(null);
    if (known == null || (known.kind() == Order.Kind.UNMUTE && known.state() instanceof Done)) {
      requireCurrentHolds(draft.plan(), request);
      enqueueWithinQuota(draft, terms);
    } else if (!known.terms().predicate().equals(terms.predicate())
        || !Objects.equals(known.terms().tag(), terms.tag())
        || !Objects.equals(known.terms().maxDropped(), terms.maxDropped())) {
      throw new Refusal(
          Code.CONFLICT,
          "The id " + terms.id() + " is taken by an order with other terms: choose another.");
    }
  }

  void withdraw(Draft draft, ControlMessages.Withdraw request) {
    Directive order =
        find(draft.plan(), request.kind(), request.id(), request.earlier())
            .orElseThrow(() -> unknown(request.kind(), request.id()));
    Terms terms = order.terms();
    boolean inForce =
        order.kind() == Order.Kind.UNMUTE
            ? order.state() instanceof Failed
            : order.state() instanceof Done;
    if (inForce && request.kind() == Order.Kind.MUTE) {
      enqueue(
          draft,
          new Terms(
              Order.Kind.UNMUTE,
              terms.id(),
              terms.predicate(),
              terms.formula(),
              null,
              request.by(),
              request.atMillis()));
    } else if (inForce) {
      throw new Refusal(Code.CONFLICT, "It has taken effect, and is final.");
    } else if (!order.hasEnded() && order.kind() != Order.Kind.UNMUTE) {
      end(draft, order, new Cancelled());
    }
  }

  /** A policy that is set again as it stands keeps its time and its count of failures. */
  static void setPolicy(Draft draft, ControlMessages.SetPolicy request) {
    var policies = new TreeMap<>(draft.plan().policies());
    StandingPolicy known =
        policies.put(
            request.id(),
            new StandingPolicy(
                request.policy(), request.by(), request.atMillis(), draft.plan().placedOrders()));
    if (policies.size() > MAX_POLICIES) {
      throw new Refusal(
          Code.CONFLICT, "There are " + MAX_POLICIES + " policies already: remove one.");
    }
    if (known == null || !known.policy().equals(request.policy())) {
      draft.reviseIfItFits(draft.plan().withPolicies(policies));
    }
  }

  static void removePolicy(Draft draft, String id) {
    var policies = new TreeMap<>(draft.plan().policies());
    if (policies.remove(id) != null) {
      draft.revise(draft.plan().withPolicies(policies));
    }
  }

  /** {@code maySwitch} has the last word, given the scope of an order that is ready. */
  void tend(Draft draft, LongPredicate maySwitch) {
    markPurged(draft);
    Plan plan = draft.plan();
    Directive next = plan.currentOrder().orElse(null);
    if (next != null) {
      Generation building = plan.building();
      if (building == null) {
        start(draft, next);
      } else if (plan.isReplacingForest()) {
        // An order's own forest is as good a replacement, but a generation that only counts is not.
        if (!plan.leavesGroupsAlone(next)) {
          start(draft, next);
        }
      } else if (outgrowsTheDisks(draft, next, building)) {
        end(draft, next, new Failed(NO_ROOM));
      } else if (exceedsItsLimit(next, draft.checkpoint(building).counts())) {
        failOverLimit(draft, next);
      } else if (plan.leavesGroupsAlone(next)) {
        finishCounting(draft, next, draft.checkpoint(building));
      } else if (draft.checkpoint(building).hasReached(next.positions())
          && watch.hasCaughtUp(building, draft.watermark())
          && maySwitch.test(next.scope())) {
        Checkpoint reached = watch.progress(building).orElse(draft.checkpoint(building));
        takeEffect(draft, draft.checkpoint(building).counts(), reached.links());
      }
    }
  }

  /** The node that took a cut compiled the holds that it knew of, which may have changed since. */
  private static void requireCurrentHolds(Plan plan, ControlMessages.Place request) {
    if (request.terms().kind() == Order.Kind.CUT
        && !request.holds().equals(StandingHold.predicates(plan.holds()))) {
      throw Refusal.unavailable("The holds have just changed. Send the cut again.");
    }
  }

  private void enqueueWithinQuota(Draft draft, Terms terms) {
    Plan plan = draft.plan();
    if (plan.keyring()
        .named(terms.by())
        .filter(token -> token.role() == Token.Role.ANALYST)
        .isEmpty()) {
      enqueue(draft, terms);
      return;
    }
    long waitMillis = quotas.waitMillis(terms.by());
    if (waitMillis > 0) {
      throw new Refusal(
          Code.BACKPRESSURE,
          "The token %s has placed too many orders. It may place the next in %d s."
              .formatted(terms.by(), Math.ceilDiv(waitMillis, 1_000)));
    }
    requireFewerWaiting(plan, MAX_WAITING_FOR_ANALYSTS);
    enqueue(draft, terms);
    quotas.charge(terms.by(), Wire.encode(terms.formula()).length + terms.predicate().length());
  }

  private static void requireFewerWaiting(Plan plan, int limit) {
    if (plan.orders().stream().filter(order -> !order.hasEnded()).count() >= limit) {
      throw new Refusal(Code.BACKPRESSURE, limit + " orders are waiting already.");
    }
  }

  private void enqueue(Draft draft, Terms terms) {
    Plan plan = draft.plan();
    requireFewerWaiting(plan, MAX_WAITING);
    requireRoomInHistory(plan, terms);
    if (terms.kind() == Order.Kind.TAGGING) {
      requireRoomForTagging(plan, terms);
    } else if (terms.kind() == Order.Kind.MUTE) {
      MuteBudget.requireRoom(plan, terms, weights);
    }
    // The scope is used up only if the order is taken.
    draft.reviseIfItFits(
        plan.with(
            new Directive(
                plan.placedOrders() + 1,
                terms,
                draft.watermark() + 1,
                draft.positions(),
                new Queued())));
    draft.nextWatermark();
  }

  /** One may use half of what is left, so that a mistake never leaves nothing for the next. */
  private void requireRoomForTagging(Plan plan, Terms terms) {
    LongSummaryStatistics steps =
        list(plan, Order.Kind.TAGGING).stream()
            .filter(order -> order.number() > purgedEverywhere)
            .filter(order -> order.counts() || !order.hasEnded())
            .mapToLong(weights::stepsPerLink)
            .summaryStatistics();
    if (steps.getCount() >= MAX_TAGGINGS
        || 2 * LinkPredicate.stepsPerLink(terms.formula()) > MAX_TAGGING_STEPS - steps.getSum()) {
      throw new Refusal(
          Code.CONFLICT,
          "With this one, the taggings that some node has yet to write into its links would be too many, or cost too much for each link. Wait for them, or use a simpler predicate.");
    }
  }

  private void requireRoomInHistory(Plan plan, Terms terms) {
    if (terms.kind() != Order.Kind.UNMUTE
        && Wire.encode(terms).length > SHORT_TERMS_BYTES
        && Directive.asManyAsFit(plan.orders(), AMPLE_HISTORY_BYTES, weights::bytes).size()
            < plan.orders().size()) {
      throw new Refusal(
          Code.CONFLICT,
          "The mutes in force, and the orders that some node has yet to purge, take so much memory that only short predicates are accepted.");
    }
  }

  /** Even a tagging that changes no group gets a generation, which only counts what it matches. */
  private static void start(Draft draft, Directive order) {
    Plan plan = draft.plan();
    draft.revise(plan.with(order.in(new Running())).building(order.number()));
  }

  private static Directive running(Draft draft) {
    return draft.plan().currentOrder().orElseThrow();
  }

  private static void takeEffect(Draft draft, OrderCounts counts, long kept) {
    Directive order = running(draft);
    if (exceedsItsLimit(order, counts)) {
      failOverLimit(draft, order);
      return;
    }
    long watermark = draft.nextWatermark();
    long dropped = order.kind() == Order.Kind.CUT ? counts.dropped() : 0;
    Plan plan = draft.plan();
    draft.revise(
        plan.with(order.in(new Done(watermark, dropped, kept, false, counts)))
            .withGenerations(Objects.requireNonNull(plan.building()).withFloor(watermark), null));
  }

  /** Its generation has no links, and is dropped. Tags are added as links are read. */
  private static void finishCounting(Draft draft, Directive tagging, Checkpoint counted) {
    if (counted.hasReached(tagging.positions())) {
      end(draft, tagging, new Done(draft.nextWatermark(), 0, 0, false, counted.counts()));
    }
  }

  /**
   * The disks keep room for a second forest as large as the first. An order that brings muted links
   * back can need far more, and would fill every disk and so stop every node.
   */
  private boolean outgrowsTheDisks(Draft draft, Directive order, Generation building) {
    return (order.kind() == Order.Kind.UNMUTE || order.kind() == Order.Kind.TAGGING)
        && draft.checkpoint(building).totals().blocks()
            > draft.checkpoint(draft.plan().serving()).totals().blocks()
        && draft.plan().workers().stream()
            .flatMap(node -> roster.vitals(node).stream())
            .anyMatch(vitals -> vitals.disk().hasOnlyItsReserve());
  }

  private static boolean exceedsItsLimit(Directive order, OrderCounts counts) {
    Long limit = order.terms().maxDropped();
    return counts.untaggable() > 0 || (limit != null && counts.dropped() > limit);
  }

  private static void failOverLimit(Draft draft, Directive order) {
    String reason =
        order.kind() == Order.Kind.TAGGING
            ? "It would give a link more than "
                + Link.MAX_TAGS_AFTER_TAGGINGS
                + " tags. Nothing was changed."
            : String.format(
                Locale.ROOT,
                "It would drop more than its max_dropped of %,d links. Nothing was changed.",
                order.terms().maxDropped());
    end(draft, order, new Failed(reason));
  }

  static void end(Draft draft, Directive order, Directive.State outcome) {
    Plan plan = draft.plan().with(order.in(outcome));
    draft.revise(
        order.state() instanceof Running ? plan.withGenerations(plan.serving(), null) : plan);
  }

  private void markPurged(Draft draft) {
    Plan plan = draft.plan();
    // A node with an older plan may be about to be given a copy that it does not know of yet.
    int purgedThrough =
        plan.memberIds().stream()
            .mapToInt(
                node ->
                    roster
                        .vitals(node)
                        .filter(vitals -> roster.knowsPlacements(vitals, plan))
                        .map(Vitals::purgedThrough)
                        .orElse(0))
            .min()
            .orElse(0);
    purgedEverywhere = Math.max(purgedEverywhere, purgedThrough);
    weights.forget(plan.retiredOrders());
    for (Directive order : plan.orders(plan.settledOrders(), purgedThrough)) {
      if (order.awaitsPurge() && order.state() instanceof Done done) {
        draft.revise(draft.plan().with(order.in(done.asPurged())));
      }
    }
  }
}
