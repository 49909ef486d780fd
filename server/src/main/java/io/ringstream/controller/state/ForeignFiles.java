package io.ringstream.controller.state;

import io.ringstream.api.Policy;
import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.metadata.ClusterMetadata;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Says where other programs have lately taken room, which is no reason to delete links. */
public record ForeignFiles(NodeLiveness liveness, ClusterMetadata metadata) {
  /**
   * The room that they have taken from that node. Members that lose room and have about as much
   * left are likely to share a disk, and to have taken it from each other.
   */
  public long bytesOn(int node) {
    return losing(node)
        .filter(
            disk ->
                metadata.memberIds().stream()
                    .filter(other -> other != node)
                    .flatMap(other -> losing(other).stream())
                    .noneMatch(
                        other ->
                            Math.abs(other.unusedBytes() - disk.unusedBytes())
                                < disk.lostBytes() / 2))
        .map(NodeReport.Disk::lostBytes)
        .orElse(0L);
  }

  public List<String> warnings() {
    return metadata.memberIds().stream()
        .filter(
            node -> bytesOn(node) > 0 && losing(node).filter(this::isOverAThreshold).isPresent())
        .map(
            node ->
                String.format(
                    Locale.ROOT,
                    "Other programs have lately taken %,d MiB of the disk of node %d. For a day, aging drops no link because of that, so the disk may fill: free that room, or order a cut by hand.",
                    Math.ceilDiv(bytesOn(node), 1 << 20),
                    node))
        .toList();
  }

  private boolean isOverAThreshold(NodeReport.Disk disk) {
    return metadata.policies().values().stream()
        .anyMatch(
            it ->
                it.policy() instanceof Policy.Aging aging
                    && (disk.full() || disk.fill() >= aging.threshold()));
  }

  private Optional<NodeReport.Disk> losing(int node) {
    return liveness.nodeReport(node).map(NodeReport::disk).filter(disk -> disk.lostBytes() > 0);
  }
}
