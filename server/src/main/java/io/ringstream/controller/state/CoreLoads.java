package io.ringstream.controller.state;

import static java.util.Objects.requireNonNullElse;

import io.ringstream.controller.protocol.NodeReport;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.platform.os.CoreLoad.Shares;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;

/** How busy the workers' cores were in their last heartbeats, in percent. */
public final class CoreLoads {
  private static final int QUIET_PERCENT = 40;

  // A host takes time in pieces of up to 300 ms, for which a whole round then waits.
  private static final int WEAK_FROM_STOLEN_PERCENT = 20;
  private static final int WEAK_FROM_MEDIANS = 3;
  private static final long LONG_WEAK_MILLIS = 15_000;

  private static final Shares NOT_UP = new Shares(100, 0);

  private final NodeLiveness liveness;
  private final Map<Integer, Shares> byNode = new HashMap<>();
  private final int median;
  private final int weakFromPercent;

  public CoreLoads(ClusterMetadata metadata, NodeLiveness liveness) {
    this.liveness = liveness;
    for (int node : metadata.membership().workers()) {
      liveness
          .nodeReport(node)
          .ifPresent(report -> byNode.put(node, requireNonNullElse(report.load(), Shares.NONE)));
    }
    this.median = medianOf(Shares::busyPercent);
    this.weakFromPercent =
        Math.max(WEAK_FROM_STOLEN_PERCENT, WEAK_FROM_MEDIANS * medianOf(Shares::stolenPercent));
  }

  static boolean isStolenFrom(NodeReport report) {
    return 2 * requireNonNullElse(report.load(), Shares.NONE).stolenPercent()
        > WEAK_FROM_STOLEN_PERCENT;
  }

  /** A node that is not up counts as full. */
  public int of(int node) {
    return byNode.getOrDefault(node, NOT_UP).busyPercent();
  }

  public int stolenFrom(int node) {
    return byNode.getOrDefault(node, NOT_UP).stolenPercent();
  }

  public int median() {
    return median;
  }

  /** Whether most nodes have so little to do that a replay would be over at once. */
  public boolean isQuiet() {
    return median <= QUIET_PERCENT;
  }

  /** Whether the host of that virtual machine takes far more of its time than the others' do. */
  public boolean isWeak(int node) {
    return stolenFrom(node) >= weakFromPercent;
  }

  /** Work that is costly to move does not leave a node for a short spell. */
  public boolean hasLongBeenWeak(int node) {
    return isWeak(node) && liveness.stolenFromForMillis(node) >= LONG_WEAK_MILLIS;
  }

  /** Whether it is well clear of being weak. */
  public boolean isSteady(int node) {
    return 2 * stolenFrom(node) <= weakFromPercent;
  }

  private int medianOf(ToIntFunction<Shares> share) {
    return byNode.values().stream()
        .mapToInt(share)
        .sorted()
        .skip(byNode.size() / 2)
        .findFirst()
        .orElse(0);
  }
}
