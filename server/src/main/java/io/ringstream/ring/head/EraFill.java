package io.ringstream.ring.head;

import io.ringstream.forest.Stage;
import io.ringstream.home.WindowOutcome;
import io.ringstream.metadata.HomeAssignment;

/**
 * Counts what the present era has taken of its links, of the homes' memory, and of the builder's.
 */
final class EraFill {
  /** A full era goes on while its successor waits for room in the ring, but only by half. */
  private static final double LIMIT = 1.5;

  private final double fullLinks;
  private final double fullNames;
  private final double fullBytes;
  private long links;
  private long names;
  private long bundleBytes;

  EraFill(HomeAssignment homes) {
    this.fullLinks = (double) homes.eraLinks();
    this.fullNames = (double) homes.eraNames();
    // A set takes more bytes in a bundle than in a stage.
    this.fullBytes = Stage.bytesOf(homes.stageCapacity()) / LIMIT;
  }

  void add(long windowLinks, WindowOutcome outcome) {
    links += windowLinks;
    names += outcome.newNames();
    bundleBytes += outcome.bundle().length;
  }

  void clear() {
    links = 0;
    names = 0;
    bundleBytes = 0;
  }

  boolean isEmpty() {
    return links == 0;
  }

  boolean isFull() {
    return fill() >= 1;
  }

  boolean isAtLimit() {
    return fill() >= LIMIT;
  }

  private double fill() {
    return Math.max(links / fullLinks, Math.max(names / fullNames, bundleBytes / fullBytes));
  }
}
