package io.ringstream.control;

import io.ringstream.plan.Directive;
import io.ringstream.predicate.LinkPredicate;
import java.util.HashMap;
import java.util.Map;

/**
 * Each order's size and cost, worked out once, since control's loop has no time to go over all the
 * past again. It lasts one reign, within which a number is never given to a second order.
 */
final class OrderWeights {
  private final Map<Integer, Integer> settledBytes = new HashMap<>();
  private final Map<Integer, Long> stepsPerLink = new HashMap<>();
  private int forgotten;

  int bytes(Directive order) {
    return order.isSettled()
        ? settledBytes.computeIfAbsent(order.number(), _ -> order.bytes())
        : order.bytes();
  }

  /** Retired orders are not weighed again, except for the few that the plan keeps. */
  void forget(int retired) {
    if (retired > forgotten) {
      forgotten = retired;
      settledBytes.keySet().removeIf(number -> number <= retired);
      stepsPerLink.keySet().removeIf(number -> number <= retired);
    }
  }

  long stepsPerLink(Directive order) {
    return stepsPerLink.computeIfAbsent(
        order.number(), _ -> LinkPredicate.stepsPerLink(order.terms().formula()));
  }
}
