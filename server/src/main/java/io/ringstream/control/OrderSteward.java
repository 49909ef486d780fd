package io.ringstream.control;

import io.ringstream.api.Code;
import io.ringstream.api.Order;
import io.ringstream.api.Refusal;
import io.ringstream.forest.Tally;
import io.ringstream.net.Wire;
import io.ringstream.plan.Checkpoint;
import io.ringstream.plan.Directive;
import io.ringstream.plan.Directive.Cancelled;
import io.ringstream.plan.Directive.Done;
import io.ringstream.plan.Directive.Failed;
import io.ringstream.plan.Directive.Queued;
import io.ringstream.plan.Directive.Running;
import io.ringstream.plan.Generation;
import io.ringstream.plan.Plan;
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
import java.util.stream.LongStream;

/**
 * Takes orders, and sees them through one at a time: a new generation is built beside the serving
 * one, and a single committed round switches to it. Until then nothing has happened.
 */
final class OrderSteward {
  private static final int MAX_WAITING = 64;
  private static final int MAX_POLICIES = 16;

  // Taggings are applied at every read, for good. Together they may cost what one cut may.
  private static final int MAX_TAGGINGS = 500;
  private static final long MAX_TAGGING_STEPS = 10_000;

  // Orders stay in every node's memory. Once they take this much, only short ones are added.
  private static final long AMPLE_HISTORY_BYTES = 16 << 20;
  private static final int SHORT_TERMS_BYTES = 4 << 10;

  private static final long MAX_LIST_BYTES = 4 << 20;

  private final Roster roster;
  private final RingWatch watch;
  private final OrderWeights weights = new OrderWeights();

  OrderSteward(Roster roster, RingWatch watch) {
    this.roster = roster;
    this.watch = watch;
  }

  /** The newest order with that id; for a mute, that may be its lifting. */
  static Optional<Directive> find(Plan plan, Order.Kind kind, String id) {
    return list(plan, kind).reversed().stream()
        .filter(order -> order.terms().id().equals(id))
        .findFirst();
  }

  /** As many of the newest as one reply should hold, oldest first. */
  List<Directive> newest(Plan plan, Order.Kind kind) {
    return Directive.asManyAsFit(list(plan, kind).reversed(), MAX_LIST_BYTES, weights::bytes)
        .reversed();
  }

  private static List<Directive> list(Plan plan, Order.Kind kind) {
    return plan.orders().stream()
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

  void place(Draft draft, Terms terms) {
    Directive known = find(draft.plan(), terms.kind(), terms.id()).orElse(null);
    if (known == null || (known.kind() == Order.Kind.UNMUTE && known.state() instanceof Done)) {
      enqueue(draft, terms);
    } else if (!known.terms().predicate().equals(terms.predicate())
        || !Objects.equals(known.terms().tag(), terms.tag())) {
      throw new Refusal(
          Code.CONFLICT,
          "The id " + terms.id() + " is taken by an order with other terms: choose another.");
    }
  }

  void withdraw(Draft draft, ControlMessages.Withdraw request) {
    Directive order =
        find(draft.plan(), request.kind(), request.id())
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
                request.policy(), request.by(), request.atMillis(), draft.plan().orders().size()));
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

  /**
   * Whether an order whose generation has overflowed is a cut that fitted at its scope. A failure
   * may have delayed it, whether or not control has noticed one, and must not fail it.
   */
  boolean isOwedEffect(Draft draft, Checkpoint last) {
    Directive order = running(draft);
    return order.kind() == Order.Kind.CUT && last.hasReached(order.positions());
  }

  /** What is yet to be fed arrived after the scope, so all of it is kept. */
  void takeEffectThoughFull(Draft draft, Checkpoint last) {
    long saved = LongStream.of(draft.positions()).sum();
    takeEffect(draft, last.counts().dropped(), last.links() + saved - last.fed());
  }

  /** The building generation has no room for what the running order leaves. */
  void overflowed(Draft draft, Checkpoint last) {
    Plan plan = draft.plan();
    long saved = LongStream.of(draft.positions()).sum();
    double share = Math.max(1, last.fed()) / (double) Math.max(1, saved);
    long room = roster.room(plan);
    long needed =
        Math.max(
            room + 1, Math.round(last.stages().stream().mapToLong(Tally::blocks).sum() / share));
    end(
        draft,
        running(draft),
        new Failed(
            String.format(
                Locale.ROOT,
                "What would be left does not fit the ring: it was full after %.0f%% of the links, with room for %,d entities,"
                    + " and about %,d more would be needed. Nothing was changed. Drop more, or add nodes.",
                100 * share,
                room,
                needed - room)));
  }

  /** {@code maySwitch} has the last word, given the scope of an order that is ready. */
  void tend(Draft draft, LongPredicate maySwitch) {
    markPurged(draft);
    Plan plan = draft.plan();
    if (plan.endedOrders() < plan.orders().size()) {
      Directive next = plan.orders().get(plan.endedOrders());
      Generation building = plan.building();
      if (building == null) {
        start(draft, next);
      } else if (draft.checkpoint(building).hasReached(next.positions())
          && watch.hasCaughtUp(building, draft.watermark())
          && maySwitch.test(next.scope())) {
        Checkpoint reached = watch.progress(building).orElse(draft.checkpoint(building));
        takeEffect(draft, draft.checkpoint(building).counts().dropped(), reached.links());
      }
    }
  }

  private void enqueue(Draft draft, Terms terms) {
    Plan plan = draft.plan();
    if (plan.orders().size() - plan.endedOrders() >= MAX_WAITING) {
      throw new Refusal(Code.BACKPRESSURE, MAX_WAITING + " orders are waiting already.");
    }
    requireRoomInHistory(plan, terms);
    if (terms.kind() == Order.Kind.TAGGING) {
      requireRoomForTagging(plan, terms);
    }
    // The scope is used up only if the order is taken.
    draft.reviseIfItFits(
        plan.with(
            new Directive(
                plan.orders().size() + 1,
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
            .filter(order -> order.counts() || !order.hasEnded())
            .mapToLong(weights::stepsPerLink)
            .summaryStatistics();
    if (steps.getCount() >= MAX_TAGGINGS
        || 2 * LinkPredicate.stepsPerLink(terms.formula()) > MAX_TAGGING_STEPS - steps.getSum()) {
      throw new Refusal(
          Code.CONFLICT,
          "With this one, the taggings would be too many, or cost too much for each link. Use a simpler predicate, or have the sensors give the tag.");
    }
  }

  private void requireRoomInHistory(Plan plan, Terms terms) {
    if (terms.kind() != Order.Kind.UNMUTE
        && Wire.encode(terms).length > SHORT_TERMS_BYTES
        && Directive.asManyAsFit(plan.orders(), AMPLE_HISTORY_BYTES, weights::bytes).size()
            < plan.orders().size()) {
      throw new Refusal(
          Code.CONFLICT,
          "Past orders take so much memory that only short predicates are still accepted.");
    }
  }

  private static void start(Draft draft, Directive order) {
    Plan plan = draft.plan();
    boolean changesGroups =
        order.kind() != Order.Kind.TAGGING
            || plan.mutes(order.number() - 1).stream()
                .anyMatch(mute -> LinkPredicate.of(mute.terms().formula()).readsTags());
    if (changesGroups) {
      var building = Generation.empty(order.number() + 1L, order.number(), plan.shards().size());
      draft.revise(plan.with(order.in(new Running())).withGenerations(plan.serving(), building));
    } else {
      // Tags are added as links are read, so there is nothing to wait for.
      end(draft, order, new Done(draft.nextWatermark(), 0, 0, false));
    }
  }

  private static Directive running(Draft draft) {
    return draft.plan().orders().get(draft.plan().endedOrders());
  }

  private static void takeEffect(Draft draft, long dropped, long kept) {
    long watermark = draft.nextWatermark();
    Plan plan = draft.plan();
    draft.revise(
        plan.with(running(draft).in(new Done(watermark, dropped, kept, false)))
            .withGenerations(Objects.requireNonNull(plan.building()).withFloor(watermark), null));
  }

  private static void end(Draft draft, Directive order, Directive.State outcome) {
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
                        .filter(vitals -> vitals.planVersion() == plan.version())
                        .map(Vitals::purgedThrough)
                        .orElse(0))
            .min()
            .orElse(0);
    for (Directive order :
        plan.orders().subList(Math.min(plan.settledOrders(), purgedThrough), purgedThrough)) {
      if (order.awaitsPurge() && order.state() instanceof Done done) {
        draft.revise(
            draft
                .plan()
                .with(order.in(new Done(done.watermark(), done.dropped(), done.kept(), true))));
      }
    }
  }
}
