package io.ringstream.shard;

import io.ringstream.controller.protocol.NodeReport;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds the sizes of this node's replicas to the measurements of its disk, for heartbeats. */
final class DiskReporter {
  private final Supplier<NodeReport.Disk> disk;
  private NodeReport.@Nullable Disk reported;
  private List<NodeReport.ShardSize> beforeReported = List.of();
  private List<NodeReport.ShardSize> beforeNext = List.of();

  /** {@code disk} gives a new object after each measurement. */
  DiskReporter(Supplier<NodeReport.Disk> disk) {
    this.disk = disk;
  }

  /**
   * The last measurement, with the sizes that the replicas had before it. The controller counts all
   * that they have gained since as yet to be written.
   */
  @SuppressWarnings("ReferenceEquality") // Two measurements may be equal.
  synchronized NodeReport.Disk report(Supplier<List<NodeReport.ShardSize>> sizes) {
    NodeReport.Disk measured = disk.get();
    if (measured != reported) {
      reported = measured;
      beforeReported = beforeNext;
      beforeNext = sizes.get();
    }
    return measured.including(beforeReported);
  }
}
