package io.ringstream.controller.state;

import io.ringstream.controller.protocol.ControllerMessages;
import io.ringstream.metadata.TermStart;
import io.ringstream.platform.raft.LogEntryId;
import io.ringstream.platform.rpc.RpcException;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * The furthest progress that a shard's leaders have reported, in the newest epoch that has reported
 * at all.
 *
 * @param entry a committed entry of the shard's log that covers {@code end} and {@code
 *     stampedThrough}
 * @param leader a node that has the links before {@code end}
 */
public record ShardProgress(
    LogEntryId entry,
    long end,
    long stampedThrough,
    int leader,
    long[] emptyBatches,
    List<TermStart> terms) {
  public static final ShardProgress NONE =
      new ShardProgress(LogEntryId.NONE, 0, 0, RpcException.NOBODY);

  public ShardProgress(LogEntryId entry, long end, long stampedThrough, int leader) {
    this(entry, end, stampedThrough, leader, new long[0], List.of());
  }

  /** How many of the positions from {@code from} up to {@code end} hold no link. */
  long emptyBatchesFrom(long from) {
    return LongStream.of(emptyBatches).filter(at -> at >= from && at < end).count();
  }

  public ShardProgress with(ControllerMessages.ReportShardProgress report) {
    // A later leader has all that an earlier one committed, unless disks have gone back. A late
    // report would then claim positions at which the shard has other links, or none.
    if (report.entry().term() < entry.term()) {
      return this;
    }
    ShardProgress known = report.entry().epoch() > entry.epoch() ? NONE : this;
    return new ShardProgress(
        report.entry().isAtLeast(known.entry) ? report.entry() : known.entry,
        Math.max(known.end, report.end()),
        Math.max(known.stampedThrough, report.stampedThrough()),
        report.end() >= known.end ? report.node() : known.leader,
        report.end() >= known.end ? report.emptyBatches() : known.emptyBatches,
        report.end() >= known.end
            ? Objects.requireNonNullElse(report.terms(), List.of())
            : known.terms);
  }
}
