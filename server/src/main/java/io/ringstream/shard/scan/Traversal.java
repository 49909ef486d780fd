package io.ringstream.shard.scan;

import io.ringstream.api.ChainRule;

/**
 * How a search follows links. It reaches each entity with an <em>arrival</em>, and goes on from
 * there only by links whose arrival is no lower. So a lower arrival is always at least as good.
 *
 * @param backward the search starts at the chain's end, and so goes against direction and time
 */
public record Traversal(ChainRule rule, boolean backward) {
  public static final Traversal ANY = forward(ChainRule.ANY);

  /** The arrival at a search's start, from which every link may be followed. */
  public static final long START = Long.MIN_VALUE;

  public static Traversal forward(ChainRule rule) {
    return new Traversal(rule, false);
  }

  /** Whether a chain can go through an entity that a forward and a backward search both reached. */
  public static boolean meet(long forwardArrival, long backwardArrival) {
    return backwardArrival == START || forwardArrival <= -backwardArrival;
  }

  long arrivalBy(long linkTimeMillis) {
    if (!rule.timeOrdered()) {
      return 0;
    }
    return backward ? -linkTimeMillis : linkTimeMillis;
  }

  /** Whether a link may be followed to {@code end}, which is its {@code src} or its {@code dst}. */
  boolean leadsTo(int end, int src, int dst) {
    return !rule.directed() || end == (backward ? src : dst);
  }
}
