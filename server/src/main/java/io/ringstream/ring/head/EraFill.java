package io.ringstream.ring.head;

import io.ringstream.forest.Stage;
import io.ringstream.home.WindowOutcome;
import io.ringstream.metadata.HomeAssignment;
import java.util.TreeMap;

/**
 * Counts what the present era has taken of its links, of the homes' memory, and of the builder's.
 */
final class EraFill {
  /** A full era goes on while its successor waits for room in the ring, but only by half. */
  private static final double LIMIT = 1.5;

  /**
   * A new ring epoch does an era's rounds again. On slow nodes, an era therefore ends after this
   * much of their time, unless it is nearly empty.
   */
  private static final long MAX_ROUND_MILLIS = 5_000;

  private static final double NEARLY_EMPTY = 0.125;

  private final double fullLinks;
  private final double fullNames;
  private final double fullBlocks;
  private final double fullBytes;
  private final long maxBlocks;
  private final long maxUnretiredNames;

  /** The names of each era that has ended, until it is retired. */
  private final TreeMap<Integer, Long> ended = new TreeMap<>();

  private long unretiredNames;
  private long roundMillis;
  private long links;
  private long names;
  private long blocks;
  private long bundleBytes;

  EraFill(HomeAssignment homes) {
    this.fullLinks = (double) homes.eraLinks();
    this.fullNames = (double) homes.eraNames();
    this.fullBlocks = homes.stageCapacity();
    this.fullBytes = (double) Stage.bytesOf(homes.stageCapacity());
    this.maxBlocks = homes.stageBlocks();
    this.maxUnretiredNames = homes.unretiredNames();
  }

  void add(long windowLinks, WindowOutcome outcome) {
    links += windowLinks;
    names += outcome.newNames();
    unretiredNames += outcome.newNames();
    blocks += outcome.blocks();
    bundleBytes += outcome.bundle().length;
  }

  void addRound(long millis) {
    roundMillis += millis;
  }

  void end(int era) {
    roundMillis = 0;
    ended.put(era, names);
    links = 0;
    names = 0;
    blocks = 0;
    bundleBytes = 0;
  }

  void retireBefore(int era) {
    while (!ended.isEmpty() && ended.firstKey() < era) {
      unretiredNames -= ended.pollFirstEntry().getValue();
    }
  }

  boolean isEmpty() {
    return links == 0;
  }

  boolean isFull() {
    return fill() >= (roundMillis < MAX_ROUND_MILLIS ? 1 : NEARLY_EMPTY);
  }

  /** The most links that the next round may have. Each could add two blocks to the builder. */
  long room() {
    return fill() >= LIMIT || unretiredNames >= maxUnretiredNames
        ? 0
        : Math.max(0, (maxBlocks - blocks) / 2 - 1);
  }

  private double fill() {
    return Math.max(
        Math.max(blocks / fullBlocks, bundleBytes / fullBytes),
        Math.max(links / fullLinks, names / fullNames));
  }
}
