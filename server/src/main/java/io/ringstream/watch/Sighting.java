package io.ringstream.watch;

import org.jspecify.annotations.Nullable;

/**
 * A stored link that has a watched name.
 *
 * @param neighbor the link's other end, if the watch alerts for each neighbour
 * @param pair then a keyed fingerprint of the name and that neighbour, and otherwise 0
 * @param link its {@link io.ringstream.model.LinkAddress}
 */
public record Sighting(int name, @Nullable String neighbor, long pair, long link) {
  Sighting of(int otherName) {
    return new Sighting(otherName, neighbor, pair, link);
  }

  /** An upper bound on what it takes in a message. */
  public int bytes() {
    return 64 + (neighbor == null ? 0 : 3 * neighbor.length());
  }
}
