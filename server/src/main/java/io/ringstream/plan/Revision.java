package io.ringstream.plan;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A plan for someone who has an earlier one. It leaves out the settled orders that they have.
 *
 * @param ordersLeftOut the orders up to this number are left out
 * @param stillNeeded the numbers of those of them that are retired, and are still in the plan
 * @param partial it is no plan to act on, but only the next settled orders on the way to one
 */
public record Revision(Plan plan, int ordersLeftOut, List<Integer> stillNeeded, boolean partial) {
  private static final long INSTALMENT_BYTES = 1 << 20;

  public static Revision of(Plan plan, int settledOrdersKnown) {
    int leftOut = Math.min(settledOrdersKnown, plan.settledOrders());
    return with(plan, leftOut, plan.orders(leftOut, plan.placedOrders()), false);
  }

  /** For a node that may lack more orders than one message holds, as a new one does. */
  public static Revision instalment(Plan plan, int settledOrdersKnown) {
    List<Directive> missed = plan.orders(settledOrdersKnown, plan.settledOrders());
    List<Directive> next = Directive.asManyAsFit(missed, INSTALMENT_BYTES, Directive::bytes);
    return next.size() == missed.size()
        ? of(plan, settledOrdersKnown)
        : with(plan, settledOrdersKnown, next, true);
  }

  private static Revision with(Plan plan, int leftOut, List<Directive> orders, boolean partial) {
    List<Integer> stillNeeded =
        plan.orders(0, Math.min(leftOut, plan.retiredOrders())).stream()
            .map(Directive::number)
            .toList();
    return new Revision(plan.withOrders(orders), leftOut, stillNeeded, partial);
  }

  /** The whole plan, unless {@code earlier} lacks an order that is left out. */
  public Optional<Plan> applyTo(List<Directive> earlier) {
    int retired = plan.retiredOrders();
    Set<Integer> needed = Set.copyOf(stillNeeded);
    List<Directive> settled =
        earlier.stream()
            .filter(order -> order.number() <= ordersLeftOut)
            .filter(order -> order.number() > retired || needed.contains(order.number()))
            .toList();
    return settled.size() == needed.size() + Math.max(0, ordersLeftOut - retired)
        ? Optional.of(
            plan.withOrders(Stream.concat(settled.stream(), plan.orders().stream()).toList()))
        : Optional.empty();
  }
}
