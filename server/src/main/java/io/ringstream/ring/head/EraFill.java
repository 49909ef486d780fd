package io.ringstream.ring.head;

import io.ringstream.forest.Stage;
import io.ringstream.home.WindowOutcome;
import io.ringstream.metadata.HomeAssignment;
import io.ringstream.ring.protocol.TakeoverMessages.EraCounts;
import java.util.List;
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
   *
   * <p>The property is for trials. Each second less takes up to 0.3 s off the gap after a loss
   * under the burst, but every era's end costs messages and delays some answers. Lower it once that
   * cost is known to be small: see journal/replay-length.md.
   */
  private static final long MAX_ROUND_MILLIS = Long.getLong("ringstream.eraMillis", 5_000);

  private static final double NEARLY_EMPTY = Math.min(1, MAX_ROUND_MILLIS / 40_000.0);

  private final double fullLinks;
  private final double fullNames;
  private final double fullBlocks;
  private final double fullBytes;
  private final long maxBlocks;
  private final long maxUnretiredNames;
  private final long usualRoundLinks;
  private final long stretchedRoundLinks;

  /** The names of each era that has ended, until it is retired. */
  private final TreeMap<Integer, Long> ended = new TreeMap<>();

  private long unretiredNames;
  private long roundMillis;
  private long links;
  private long names;
  private long blocks;
  private long bundleBytes;
  private long roundLinks;
  private long roundGrowth;
  private long nextRoundLinks;

  EraFill(HomeAssignment homes) {
    this.fullLinks = (double) homes.eraLinks();
    this.fullNames = (double) homes.eraNames();
    this.fullBlocks = homes.stageCapacity();
    this.fullBytes = (double) Stage.bytesOf(homes.stageCapacity());
    this.maxBlocks = homes.stageBlocks();
    this.maxUnretiredNames = homes.unretiredNames();
    this.usualRoundLinks = homes.roundLinks();
    this.stretchedRoundLinks = homes.stretchedRoundLinks();
    this.nextRoundLinks = usualRoundLinks;
  }

  EraCounts counts() {
    return new EraCounts(
        links, names, blocks, bundleBytes, roundMillis, List.copyOf(ended.values()));
  }

  /** Goes on from an earlier head's counts of that era. */
  void resume(int era, EraCounts counts) {
    links = counts.links();
    names = counts.names();
    blocks = counts.blocks();
    bundleBytes = counts.bundleBytes();
    roundMillis = counts.roundMillis();
    List<Long> earlier = counts.endedNames();
    for (int i = 0; i < earlier.size(); i++) {
      ended.put(era - earlier.size() + i, earlier.get(i));
    }
    unretiredNames = names + earlier.stream().mapToLong(Long::longValue).sum();
  }

  void add(long windowLinks, WindowOutcome outcome) {
    roundLinks += windowLinks;
    roundGrowth += Math.max(outcome.newNames(), outcome.blocks());
    links += windowLinks;
    names += outcome.newNames();
    unretiredNames += outcome.newNames();
    blocks += outcome.blocks();
    bundleBytes += outcome.bundleBytes();
  }

  /**
   * A round that took little room stretches the next one. A small round says little, so it counts
   * as filled up with new names.
   */
  void addRound(long millis) {
    roundMillis += millis;
    long unseen = Math.max(1, usualRoundLinks / 2 - roundLinks);
    long fitting = usualRoundLinks * (roundLinks + unseen) / (roundGrowth + unseen);
    nextRoundLinks = Math.clamp(fitting, usualRoundLinks, stretchedRoundLinks);
    roundLinks = 0;
    roundGrowth = 0;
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
        : Math.clamp((maxBlocks - blocks) / 2 - 1, 0, nextRoundLinks);
  }

  private double fill() {
    return Math.max(
        Math.max(blocks / fullBlocks, bundleBytes / fullBytes),
        Math.max(links / fullLinks, names / fullNames));
  }
}
