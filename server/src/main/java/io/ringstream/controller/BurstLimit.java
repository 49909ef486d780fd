package io.ringstream.controller;

/**
 * The number of links by which a ring may always lag, however little it has taken in lately.
 *
 * <p>An idle ring's recent rate says nothing about its speed, so the limit starts high and a burst
 * is admitted at once. But a slow ring would then stay so far behind that every question timed out.
 * So this class times one backlog after another. If one that came near the limit takes about as
 * long as a question may wait, the limit becomes what the ring takes in two seconds.
 */
final class BurstLimit {
  private static final long MAX_LINKS = 250_000;

  /** A ring on many nodes is faster, and so are the bursts that it is meant for. */
  private static final long MAX_LINKS_PER_SHARD = 15_625;

  private static final long MIN_LINKS = 32_000;
  private static final long TARGET_MILLIS = 2_000;
  private static final long TOO_LATE_MILLIS = 3_500;
  private static final long NOT_TIMING = -1;

  private long maxLinks = MAX_LINKS;
  private long links = MAX_LINKS;
  private long backlogEnd = NOT_TIMING;
  private long backlogLinks;
  private long backlogSinceMillis;
  private long lastTookMillis;
  private boolean hasJustShrunk;

  long links() {
    return links;
  }

  /** Takes the number of shards that the ring's nodes feed. A limit that has shrunk stays so. */
  void scaleTo(int shards) {
    long next = Math.max(MAX_LINKS, MAX_LINKS_PER_SHARD * shards);
    links = links == maxLinks ? next : Math.min(links, next);
    maxLinks = next;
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
      adjust(Math.max(1, nowMillis - backlogSinceMillis));
    }
    backlogEnd = saved;
    backlogLinks = saved - fed;
    backlogSinceMillis = nowMillis;
  }

  private void adjust(long tookMillis) {
    long inTime = Math.clamp(backlogLinks * TARGET_MILLIS / tookMillis, MIN_LINKS, maxLinks);
    long before = links;
    if (tookMillis < TOO_LATE_MILLIS) {
      links = Math.max(links, inTime);
    } else if (backlogLinks > links * 3 / 2) {
      // This backlog dates from a higher limit, or from a time when the ring was down.
      links = Math.min(links, inTime);
      return;
    } else if (hasJustShrunk && tookMillis > lastTookMillis * 4 / 5) {
      // The delay does not come from the backlog, so a low limit would only cost throughput.
      links = maxLinks;
    } else {
      links = inTime;
    }
    hasJustShrunk = links < before;
    lastTookMillis = tookMillis;
  }
}
