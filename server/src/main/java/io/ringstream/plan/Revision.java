package io.ringstream.plan;

import static java.util.Objects.requireNonNull;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A plan for someone who has an earlier one. Orders are kept for good, so it leaves out old ones.
 */
public record Revision(Plan plan, int ordersLeftOut) {

  public static Revision of(Plan plan, int settledOrdersKnown) {
    int leftOut = Math.min(settledOrdersKnown, plan.orders().size());
    return new Revision(
        plan.withOrders(plan.orders().subList(leftOut, plan.orders().size())), leftOut);
  }

  public Plan applyTo(@Nullable Plan earlier) {
    if (ordersLeftOut == 0) {
      return plan;
    }
    Stream<Directive> settled = requireNonNull(earlier).orders().stream().limit(ordersLeftOut);
    return plan.withOrders(Stream.concat(settled, plan.orders().stream()).toList());
  }
}
