package io.ringstream.control;

import io.ringstream.consensus.EntryId;
import io.ringstream.net.PeerFailure;

/**
 * The most that a shard's leaders have reported, in the newest epoch that has reported at all.
 *
 * @param entry a committed entry of the shard's log that covers {@code end} and {@code
 *     stampedThrough}
 * @param leader a node that has the links before {@code end}
 */
record ShardProgress(EntryId entry, long end, long stampedThrough, int leader) {
  static final ShardProgress NONE = new ShardProgress(EntryId.NONE, 0, 0, PeerFailure.NOBODY);

  ShardProgress with(ControlMessages.Reached report) {
    if (report.entry().epoch() < entry.epoch()) {
      return this;
    }
    ShardProgress known = report.entry().epoch() > entry.epoch() ? NONE : this;
    return new ShardProgress(
        report.entry().isAtLeast(known.entry) ? report.entry() : known.entry,
        Math.max(known.end, report.end()),
        Math.max(known.stampedThrough, report.stampedThrough()),
        report.end() >= known.end ? report.node() : known.leader);
  }
}
