package io.ringstream.plan;

import java.util.List;
import java.util.stream.Stream;

/**
 * A plan for someone who has an earlier one. Orders are kept for good, so it leaves out old ones.
 *
 * @param partial it is no plan to act on, but only the next settled orders on the way to one
 */
public record Revision(Plan plan, int ordersLeftOut, boolean partial) {
  private static final long INSTALMENT_BYTES = 1 << 20;

  public static Revision of(Plan plan, int settledOrdersKnown) {
    int leftOut = Math.min(settledOrdersKnown, plan.settledOrders());
    return new Revision(
        plan.withOrders(plan.orders().subList(leftOut, plan.orders().size())), leftOut, false);
  }

  /** For a node that may lack more orders than one message holds, as a new one does. */
  public static Revision instalment(Plan plan, int settledOrdersKnown) {
    int settled = plan.settledOrders();
    List<Directive> missed = plan.orders().subList(Math.min(settledOrdersKnown, settled), settled);
    List<Directive> next = Directive.asManyAsFit(missed, INSTALMENT_BYTES, Directive::bytes);
    return next.size() == missed.size()
        ? of(plan, settledOrdersKnown)
        : new Revision(plan.withOrders(next), settledOrdersKnown, true);
  }

  /** {@code earlier} must begin with the orders that are left out. */
  public Plan applyTo(List<Directive> earlier) {
    Stream<Directive> settled = earlier.subList(0, ordersLeftOut).stream();
    return plan.withOrders(Stream.concat(settled, plan.orders().stream()).toList());
  }
}
