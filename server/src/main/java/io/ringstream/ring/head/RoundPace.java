package io.ringstream.ring.head;

import io.ringstream.home.HomeGrid;
import io.ringstream.metadata.HomeAssignment;

/** What the last round says about the next: its size, its start, and the way of its messages. */
final class RoundPace {
  /**
   * Between virtual machines, a request can cost its two nodes 0.9 ms together. Rounds are this far
   * apart for each request of a node, which keeps messages to a third of each core, however many
   * nodes there are.
   */
  private static final long MILLIS_PER_REQUEST = 3;

  /**
   * Each view has rounds of its own over all homes, and three of them can fill a large cluster's
   * cores with messages (journal/the-hard-day.md). So there, a view that has caught up begins its
   * next round only after this many times the last one's length.
   */
  private static final int LENGTHS_BETWEEN_ROUNDS_OF_A_VIEW = 8;

  /** A question waits that out, and must still be answered in time. */
  private static final long MAX_MILLIS_BETWEEN_ROUNDS_OF_A_VIEW = 2_000;

  private static final int HOMES_OF_A_LARGE_CLUSTER = 24;

  /** The head holds a round's bundles, so it sizes a round by the last one's bytes a link. */
  private static final long ROUND_BYTES = 32 << 20;

  private static final int MAX_BYTES_PER_LINK = 96;

  /** A smaller round says little, and may only double the next. A replay's first is this large. */
  private static final long TELLING_ROUND_LINKS = ROUND_BYTES / MAX_BYTES_PER_LINK / 2;

  /** A window with fewer links for each column has too few homes to need the grid. */
  private static final int GRID_LINKS_PER_COLUMN = 4;

  /**
   * If a round takes this long for each home, it waits for distance and not for the cost of
   * messages. The grid's second hop then only delays it.
   */
  private static final long GRID_MAX_MILLIS_PER_HOME = 150;

  /** Below this part of a full round, a round's size is not why it failed. */
  private static final int SMALL_ROUNDS_PER_FULL = 16;

  private final int homeNodes;
  private final long smallRoundLinks;
  private final boolean rests;
  private long nextStartMillis = Long.MIN_VALUE;
  private long bytesPerLink = MAX_BYTES_PER_LINK;
  private long lastRoundMillis;

  /** It halves with each large round that is abandoned, and doubles with each round that ends. */
  private long provenLinks = ROUND_BYTES;

  private boolean bindsTwice;

  RoundPace(HomeAssignment homes, ReadPolicy policy) {
    this.homeNodes = homes.nodeCount();
    this.smallRoundLinks = homes.roundLinks() / SMALL_ROUNDS_PER_FULL;
    this.rests = policy.isSelective() && homeNodes >= HOMES_OF_A_LARGE_CLUSTER;
  }

  long nextStartMillis() {
    return nextStartMillis;
  }

  long bytesPerLink() {
    return bytesPerLink;
  }

  /** Trusts an earlier head's measure. */
  void resume(long measuredBytesPerLink) {
    bytesPerLink = measuredBytesPerLink;
  }

  long maxLinks() {
    return Math.min(provenLinks, ROUND_BYTES / bytesPerLink);
  }

  /** Whether it may have failed for its size. */
  boolean isLarge(Round round) {
    return round.plannedSize() > smallRoundLinks;
  }

  void largeRoundAbandoned(Round round) {
    provenLinks = round.plannedSize() / 2;
  }

  /** Whether most windows of the last round needed a second bind. */
  boolean bindsTwice() {
    return bindsTwice;
  }

  boolean gainsFrom(HomeGrid grid, Round round) {
    return lastRoundMillis <= GRID_MAX_MILLIS_PER_HOME * homeNodes
        && round.size() >= (long) round.ranges().size() * grid.columns() * GRID_LINKS_PER_COLUMN;
  }

  void roundEnded(Round round, long nowMillis) {
    bindsTwice = round.mostlyBoundTwice();
    provenLinks = Math.min(2 * provenLinks, ROUND_BYTES);
    lastRoundMillis = nowMillis - round.beganMillis();
    long least = round.size() >= TELLING_ROUND_LINKS ? 1 : bytesPerLink / 2;
    bytesPerLink = Math.clamp(round.bundleBytes() / round.size() + 1, least, MAX_BYTES_PER_LINK);
    long forMessages = MILLIS_PER_REQUEST * round.requests() / homeNodes;
    long forOthers =
        rests && round.reachesWatermark()
            ? Math.min(
                LENGTHS_BETWEEN_ROUNDS_OF_A_VIEW * lastRoundMillis,
                MAX_MILLIS_BETWEEN_ROUNDS_OF_A_VIEW)
            : 0;
    nextStartMillis = round.beganMillis() + Math.max(forMessages, forOthers);
  }
}
