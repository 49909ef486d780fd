package io.ringstream.shard;

import io.ringstream.controller.protocol.NodeReport;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The room on this node's disk between two measurements, for the writes that can wait: the filling
 * of gaps, and the index. Any thread may call it.
 */
final class LocalDiskRoom {
  private final Supplier<NodeReport.Disk> disk;
  private NodeReport.@Nullable Disk spentFrom;
  private long spentBytes;
  private NodeReport.@Nullable Disk reported;
  private List<NodeReport.ShardSize> beforeReported = List.of();
  private List<NodeReport.ShardSize> beforeNext = List.of();

  /** {@code disk} gives a new object after each measurement. */
  LocalDiskRoom(Supplier<NodeReport.Disk> disk) {
    this.disk = disk;
  }

  /** Takes room for a write, unless that would leave too little for a cut and for the logs. */
  @SuppressWarnings("ReferenceEquality") // Two measurements may be equal.
  synchronized boolean tryTake(long bytes) {
    NodeReport.Disk measured = disk.get();
    if (measured != spentFrom) {
      spentFrom = measured;
      spentBytes = 0;
    }
    boolean fits = spentBytes + bytes <= measured.usableBytes();
    spentBytes += fits ? bytes : 0;
    return fits;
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
