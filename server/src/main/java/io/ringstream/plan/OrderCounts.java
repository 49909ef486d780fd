package io.ringstream.plan;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;

/**
 * What the last order of a generation found in a range of links. The shards count, the feed and the
 * ring add the counts up, and control reads the sum from a checkpoint.
 *
 * @param matched the links in the order's scope that its predicate is true of
 * @param held those of them that a cut spares because of a hold
 * @param untaggable those of them that have too many tags for a tagging to add another
 */
public record OrderCounts(long matched, long held, long untaggable) {
  public static final OrderCounts NONE = new OrderCounts(0, 0, 0);

  /** Version 0.1 had no holds, and stored only the number of dropped links. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static OrderCounts ofDropped(long dropped) {
    return new OrderCounts(dropped, 0, 0);
  }

  public static OrderCounts sum(List<OrderCounts> parts) {
    return parts.stream().reduce(NONE, OrderCounts::plus);
  }

  public OrderCounts plus(OrderCounts other) {
    return new OrderCounts(
        matched + other.matched, held + other.held, untaggable + other.untaggable);
  }

  /** The links that the order removes, if it is a cut. */
  public long dropped() {
    return matched - held;
  }
}
