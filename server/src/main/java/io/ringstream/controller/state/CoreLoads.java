package io.ringstream.controller.state;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.metadata.ClusterMetadata;
import java.util.HashMap;
import java.util.Map;

/** How busy the workers' cores were in their last heartbeats, in percent. */
public final class CoreLoads {
  private final Map<Integer, Integer> byNode = new HashMap<>();
  private final int median;

  public CoreLoads(ClusterMetadata metadata, NodeLiveness liveness) {
    for (int node : metadata.membership().workers()) {
      liveness
          .nodeReport(node)
          .map(NodeReport::busyPercent)
          .ifPresent(percent -> byNode.put(node, percent));
    }
    this.median = byNode.values().stream().sorted().skip(byNode.size() / 2).findFirst().orElse(0);
  }

  /** A node that is not up counts as full. */
  public int of(int node) {
    return byNode.getOrDefault(node, 100);
  }

  public int median() {
    return median;
  }
}
