package io.ringstream.controller.protocol;

import io.ringstream.platform.codec.StoredFormat;
import io.ringstream.platform.raft.LogEntryId;

/**
 * Names one committed round of the controller. A controller that has gone back to an older disk
 * uses the numbers of rounds and terms again, but never the random id of a tenure.
 *
 * @param tenure the id of the active controller that committed the round
 * @param entry a committed entry of the controller's log, which every later leader must have
 * @param vouches how often an operator had vouched for the controller's disks by then
 * @param hasGrown whether the controller had more than one member
 */
@StoredFormat
public record HistoryMark(
    long tenure, long round, LogEntryId entry, int vouches, boolean hasGrown) {
  /** The mark of a node that has seen nothing. Every history includes it. */
  public static final HistoryMark NONE = new HistoryMark(0, 0, LogEntryId.NONE, 0, false);

  /**
   * Whether this mark's history stands even if it lacks the other mark. That is so if an operator
   * has vouched for it since, or if the other comes from a disk from before the cluster grew. A
   * node without a mark may still have newer metadata, so nothing overrules it.
   */
  public boolean overrules(HistoryMark other) {
    return !other.equals(NONE) && (hasGrown == other.hasGrown ? vouches > other.vouches : hasGrown);
  }
}
