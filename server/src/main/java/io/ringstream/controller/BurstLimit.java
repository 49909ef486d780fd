package io.ringstream.controller;

/**
 * The number of links by which a ring may always lag, however little it has taken in lately.
 *
 * <p>An idle ring's recent rate says nothing about its speed, so the limit starts high and a burst
 * is admitted at once. But a slow ring would then stay so far behind that every question timed out.
 * So this class times one backlog after another, and a backlog that came near the limit sets the
 * limit to what the ring takes in two seconds.
 */
final class BurstLimit {
  private static final long MAX_LINKS = 250_000;
  private static final long MIN_LINKS = 32_000;
  private static final long TARGET_MILLIS = 2_000;
  private static final long NOT_TIMING = -1;

  private long links = MAX_LINKS;
  private long backlogEnd = NOT_TIMING;
  private long backlogLinks;
  private long backlogSinceMillis;

  long links() {
    return links;
  }

  /** The time for which a ring is down says nothing about its speed. */
  void ringStands() {
    backlogEnd = NOT_TIMING;
  }

  void ringMoves(long fed, long saved, long nowMillis) {
    if (fed < backlogEnd) {
      return;
    }
    if (backlogEnd != NOT_TIMING && backlogLinks >= links / 2) {
      long tookMillis = Math.max(1, nowMillis - backlogSinceMillis);
      links = Math.clamp(backlogLinks * TARGET_MILLIS / tookMillis, MIN_LINKS, MAX_LINKS);
    }
    backlogEnd = saved;
    backlogLinks = saved - fed;
    backlogSinceMillis = nowMillis;
  }
}
