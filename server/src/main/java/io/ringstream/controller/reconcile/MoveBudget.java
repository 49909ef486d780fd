package io.ringstream.controller.reconcile;

import io.ringstream.controller.state.HeadReportTracker;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.metadata.ForestGeneration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits how often a ring's head and stages leave nodes that may still work. A role takes its load
 * along to a node that is cold, so a move can be the cause of the next. Further moves are therefore
 * earned by the time for which the ring keeps up. See journal/move-budget.md.
 */
final class MoveBudget {
  /** To leave a node may take two: one for its stages, and one for its head. */
  static final int MAX_MOVES = 4;

  static final long MILLIS_PER_MOVE = 5_000;

  /** A ring that is behind may be so because of its node, and must get off it in the end. */
  static final long MILLIS_PER_MOVE_WHILE_BEHIND = 60_000;

  private static final long MAX_LAG_MILLIS = 2_000;

  /** A view rests between its rounds. */
  private static final long MAX_VIEW_LAG_MILLIS = 10_000;

  private final HeadReportTracker ringProgress;
  private final LongSupplier clock;

  /** The moves that each generation has yet to earn back, unless that is none. */
  private final Map<Long, Double> spent = new HashMap<>();

  private long refilledMillis;

  MoveBudget(HeadReportTracker ringProgress, LongSupplier clock) {
    this.ringProgress = ringProgress;
    this.clock = clock;
  }

  /** Call it before each reconciliation. */
  void refill(NextControllerState state) {
    double millis = clock.getAsLong() - refilledMillis;
    refilledMillis = clock.getAsLong();
    spent.replaceAll(
        (id, moves) ->
            state
                .metadata()
                .forests()
                .generation(id)
                .map(it -> moves - millis / millisPerMove(it, state.ringWatermark()))
                .orElse(0.0));
    spent.values().removeIf(moves -> moves <= 0);
  }

  boolean allows(ForestGeneration generation) {
    return spent.getOrDefault(generation.id(), 0.0) + 1 <= MAX_MOVES;
  }

  void spend(ForestGeneration generation) {
    spent.merge(generation.id(), 1.0, Double::sum);
  }

  private long millisPerMove(ForestGeneration generation, long newest) {
    long lagMillis = generation.isOfView() ? MAX_VIEW_LAG_MILLIS : MAX_LAG_MILLIS;
    return ringProgress.lagsAtMost(generation, newest, lagMillis)
        ? MILLIS_PER_MOVE
        : MILLIS_PER_MOVE_WHILE_BEHIND;
  }
}
