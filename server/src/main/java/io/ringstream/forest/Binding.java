package io.ringstream.forest;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Which {@link Sheet} of the atlas has which entity. */
public final class Binding {
  private static final int SLOTS = 8192;

  private final List<Integer> nodes;
  private final char[] sheetOfSlot = new char[SLOTS];

  /** By rendezvous hashing, so that a node that comes or goes moves only its own entities. */
  public Binding(List<Integer> nodes) {
    this.nodes = List.copyOf(nodes);
    long[] best = new long[SLOTS];
    Arrays.fill(best, Long.MIN_VALUE);
    for (int sheet = 0; sheet < nodes.size(); sheet++) {
      var weights = new SplittableRandom(nodes.get(sheet)).split();
      for (int slot = 0; slot < SLOTS; slot++) {
        long weight = weights.nextLong();
        if (weight > best[slot]) {
          best[slot] = weight;
          sheetOfSlot[slot] = (char) sheet;
        }
      }
    }
  }

  /** The node that has each sheet. */
  public List<Integer> nodes() {
    return nodes;
  }

  int sheetOf(long high) {
    return sheetOfSlot[(int) high & (SLOTS - 1)];
  }
}
