package io.ringstream.control;

import io.ringstream.api.Code;
import io.ringstream.api.Order;
import io.ringstream.api.Refusal;
import io.ringstream.plan.Directive;
import io.ringstream.plan.Plan;
import io.ringstream.plan.Terms;
import io.ringstream.predicate.LinkPredicate;
import java.util.stream.Stream;

/** Every mute is tested on every link that arrives, so all mutes together have one budget. */
final class MuteBudget {
  private static final long MAX_STEPS = 5_000;

  private MuteBudget() {}

  static void requireRoom(Plan plan, Terms mute, OrderWeights weights) {
    long steps = LinkPredicate.stepsPerLink(mute.formula());
    if (steps > MAX_STEPS) {
      throw new Refusal(
          Code.INVALID_PREDICATE,
          "This costs too much for a mute, which is tested on every link that arrives. Use a shorter regular expression, or test against a list with in.");
    }
    Stream<Directive> waiting =
        plan.orders().stream()
            .filter(order -> order.kind() == Order.Kind.MUTE && !order.hasEnded());
    long used =
        Stream.concat(plan.mutes(plan.endedOrders()).stream(), waiting)
            .mapToLong(weights::stepsPerLink)
            .sum();
    if (used + steps > MAX_STEPS) {
      throw new Refusal(
          Code.CONFLICT,
          "With this one, the mutes would cost too much for each link. Lift one, or combine several into a test against a list with in.");
    }
  }
}
