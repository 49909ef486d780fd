package io.ringstream.forest;

import static com.google.common.base.Preconditions.checkArgument;

import io.ringstream.model.Label;

/**
 * What a forest records about a name when it first meets it. The record never changes: whatever
 * happens to the name later is recorded for its set.
 *
 * @param era 0 for a name of the forest's base, and otherwise the stage that was the builder
 * @param address a link that has the name, with the end at which it stands. Unless the depth is 0,
 *     that link is a tree link, and its other end is the name's parent.
 * @param depth how many parents lead to a name that has none
 * @param set the set that the name was put in
 */
public record NameRecord(Label fingerprint, int era, long address, int depth, FirstSet set) {
  /** It bounds the reads with which a path climbs from a name to the root of its tree. */
  public static final int MAX_DEPTH = 31;

  /**
   * A name's first set.
   *
   * @param size that of a set which began whole, as a group of the base does, or new names that
   *     touched no known one. Its label is then its smallest fingerprint, and it needs no record of
   *     its own until it changes. The size is 0 if the name was added to an existing set.
   */
  public record FirstSet(Label label, long size) {}

  public NameRecord {
    checkArgument(depth >= 0 && depth <= MAX_DEPTH, "a name has depth %s", depth);
  }
}
