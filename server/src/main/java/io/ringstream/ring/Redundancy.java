package io.ringstream.ring;

import io.ringstream.plan.Checkpoint;

/** How many of the links that have lately been round a ring joined nothing. */
final class Redundancy {
  private static final double RECENT_LINKS = 2_000_000;
  private static final double WORTH_THINNING = 0.2;

  private long joinsBefore;
  private double entered;
  private double joined;

  Redundancy(Checkpoint base) {
    joinsBefore = base.joins();
  }

  void returned(long links, Checkpoint point) {
    double kept = Math.exp(-links / RECENT_LINKS);
    entered = entered * kept + links;
    joined = joined * kept + Math.max(0, point.joins() - joinsBefore);
    joinsBefore = Math.max(joinsBefore, point.joins());
  }

  /** In a scan nearly all are tree links, and the atlas would only cost time. */
  boolean isWorthThinning() {
    return joined <= entered * (1 - WORTH_THINNING);
  }
}
