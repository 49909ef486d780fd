package io.ringstream.controller.reconcile;

import io.ringstream.api.Status.Delays;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.SlowNode;
import io.ringstream.metadata.SlowNode.Cause;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes the metadata lists as slow, from the delays that each node measures on
 * itself.
 *
 * <p>At most a quarter of the nodes may be marked, or the rest would be overloaded. A node is
 * therefore compared with the slowest of the peers that would be left. The median would not do:
 * when every disk is slow, the busier half of the nodes lags far behind the idler half. Each
 * judgement counts as one second, so a pause of this leader counts as nothing. A new leader keeps
 * the metadata's marks and starts counting again.
 */
public final class SlowNodeDetector {
  private static final Logger LOG = LoggerFactory.getLogger(SlowNodeDetector.class);
  private static final long JUDGE_EVERY_MILLIS = 1_000;

  /** A node lags if its delay is this many times that of its peers. */
  private static final int RATIO = 4;

  static final int MARK_AFTER_SECONDS = 5;

  /** Such a node has already seen its fault for three seconds. */
  static final int MARK_CHOKED_AFTER_SECONDS = 2;

  static final int CLEAR_AFTER_SECONDS = 30;
  static final int WARM_UP_SECONDS = 60;
  private static final int WARM_UP_NETWORK_MILLIS = 250;

  /** Each relapse doubles the time for which a node must be healthy, up to this. */
  private static final int MAX_CLEAR_AFTER_SECONDS = 32 * CLEAR_AFTER_SECONDS;

  private final NodeLiveness liveness;
  private final LongSupplier clock;
  private final Map<Integer, History> histories = new HashMap<>();
  private long nextJudgementMillis = Long.MIN_VALUE;

  private static final class History {
    int laggingSeconds;
    int wellSeconds;
    int clearAfterSeconds = CLEAR_AFTER_SECONDS;
    @Nullable Long incarnation;
    int warmUpSeconds;

    void noteSecond(long seenIncarnation) {
      boolean restarted = incarnation != null && incarnation != seenIncarnation;
      warmUpSeconds = restarted ? WARM_UP_SECONDS : Math.max(0, warmUpSeconds - 1);
      incarnation = seenIncarnation;
    }

    /** A ping waits for the node's own network thread, which is busy while it catches up. */
    boolean excuses(Comparison comparison) {
      return warmUpSeconds > 0
          && comparison.cause() == Cause.NETWORK
          && comparison.millis() < WARM_UP_NETWORK_MILLIS;
    }
  }

  /** One node's delay in one resource, and that of the peer with which it is compared. */
  private record Comparison(Cause cause, int millis, int peersMillis) {
    /** Below the floor a difference costs clients too little to be worth moving anything. */
    int thresholdMillis() {
      int floorMillis = cause == Cause.CPU ? 200 : 100;
      return Math.max(floorMillis, RATIO * peersMillis);
    }

    boolean lags() {
      return millis >= thresholdMillis();
    }

    boolean isWell() {
      return 2 * millis < thresholdMillis();
    }
  }

  public SlowNodeDetector(NodeLiveness liveness, LongSupplier clock) {
    this.liveness = liveness;
    this.clock = clock;
  }

  public void reconcile(NextControllerState pendingState) {
    if (clock.getAsLong() >= nextJudgementMillis) {
      nextJudgementMillis = clock.getAsLong() + JUDGE_EVERY_MILLIS;
      List<SlowNode> slow = judge(pendingState.metadata());
      if (!slow.equals(pendingState.metadata().membership().slow())) {
        pendingState.revise(pendingState.metadata().withSlow(slow));
      }
    }
  }

  /**
   * The slow nodes after one more second. At most one is added, so that few things move at once.
   */
  List<SlowNode> judge(ClusterMetadata metadata) {
    histories.keySet().retainAll(metadata.membership().memberIds());
    List<Integer> up = metadata.membership().memberIds().stream().filter(liveness::isUp).toList();
    var lagging = new ArrayList<SlowNode>();
    for (int node : up) {
      observe(metadata, node).ifPresent(cause -> lagging.add(new SlowNode(node, cause)));
    }

    var slow = new ArrayList<>(metadata.membership().slow());
    slow.removeIf(
        marked -> metadata.membership().member(marked.node()).isEmpty() || recovers(marked.node()));
    markUnreachable(metadata, up, slow);
    long affected =
        Stream.concat(slow.stream(), lagging.stream())
            .map(SlowNode::node)
            .filter(up::contains)
            .distinct()
            .count();
    if (up.size() >= ClusterMetadata.REPLICAS && affected <= maxSlow(up.size())) {
      lagging.stream()
          .filter(
              next ->
                  !metadata.membership().isSlow(next.node())
                      && !isUnreachable(liveness, next.node()))
          .filter(
              next ->
                  history(next.node()).laggingSeconds
                      >= (isChoked(liveness, next.node())
                          ? MARK_CHOKED_AFTER_SECONDS
                          : MARK_AFTER_SECONDS))
          .findFirst()
          .ifPresent(
              next -> {
                LOG.warn(describe(metadata, liveness, next));
                slow.add(next);
              });
    }
    return slow;
  }

  /** Such a node can do no work at all, so it is marked at once, as long as most nodes are left. */
  private void markUnreachable(ClusterMetadata metadata, List<Integer> up, List<SlowNode> slow) {
    List<Integer> unreachable = up.stream().filter(node -> isUnreachable(liveness, node)).toList();
    if (2 * unreachable.size() < up.size()) {
      for (int node : unreachable) {
        if (slow.stream().noneMatch(marked -> marked.node() == node)) {
          slow.add(new SlowNode(node, Cause.NETWORK));
          LOG.warn(describe(metadata, liveness, slow.getLast()));
        }
      }
    }
  }

  static boolean isChoked(NodeLiveness liveness, int node) {
    return liveness
        .nodeReport(node)
        .filter(report -> report.delays().networkMs() >= SlowNode.CHOKED_MILLIS)
        .isPresent();
  }

  private static boolean isUnreachable(NodeLiveness liveness, int node) {
    return liveness
        .nodeReport(node)
        .filter(report -> report.delays().networkMs() == SlowNode.UNREACHABLE_MILLIS)
        .isPresent();
  }

  /** What the status and the log say about a slow node. */
  public static String describe(ClusterMetadata metadata, NodeLiveness liveness, SlowNode slow) {
    if (isUnreachable(liveness, slow.node())) {
      return "Node %d can call the others, but they cannot call it. Work is kept away from it: check its address, and the firewall on its port for peers."
          .formatted(slow.node());
    }
    Comparison seen = compare(metadata, liveness, slow.node(), slow.cause());
    String symptom =
        switch (slow.cause()) {
          case CPU -> ": it is kept from running for %d ms a second, against %d ms on the others";
          case DISK -> ": a sync takes %d ms, against %d ms on the others";
          case NETWORK -> ": a round trip takes %d ms, against %d ms on the others";
        };
    return "Node %d is slow because of its %s%s. Work is kept away from it until it has been well for a while: check that machine."
        .formatted(
            slow.node(),
            slow.cause().name().toLowerCase(Locale.ROOT),
            seen.isWell() ? "" : symptom.formatted(seen.millis(), seen.peersMillis()));
  }

  /** Counts one second for a node that is up, and returns the resource in which it lags. */
  private Optional<Cause> observe(ClusterMetadata metadata, int node) {
    // A node that lacks CPU is late in the other probes too, so the CPU is compared first.
    List<Comparison> all =
        Stream.of(Cause.values()).map(cause -> compare(metadata, liveness, node, cause)).toList();
    History history = history(node);
    history.noteSecond(liveness.lastNodeReport(node).orElseThrow().incarnation());
    Optional<Cause> cause =
        all.stream()
            .filter(Comparison::lags)
            .filter(it -> !history.excuses(it))
            .map(Comparison::cause)
            .findFirst();
    history.laggingSeconds = cause.isPresent() ? history.laggingSeconds + 1 : 0;
    history.wellSeconds = all.stream().allMatch(Comparison::isWell) ? history.wellSeconds + 1 : 0;
    if (history.wellSeconds > MAX_CLEAR_AFTER_SECONDS) {
      history.clearAfterSeconds = CLEAR_AFTER_SECONDS;
    }
    return cause;
  }

  private boolean recovers(int node) {
    History history = history(node);
    if (history.wellSeconds < history.clearAfterSeconds) {
      return false;
    }
    LOG.info("Node {} is no longer slow, and gets work again", node);
    history.clearAfterSeconds = Math.min(2 * history.clearAfterSeconds, MAX_CLEAR_AFTER_SECONDS);
    return true;
  }

  private History history(int node) {
    return histories.computeIfAbsent(node, _ -> new History());
  }

  private static Comparison compare(
      ClusterMetadata metadata, NodeLiveness liveness, int node, Cause cause) {
    int[] peers =
        metadata.membership().memberIds().stream()
            .filter(peer -> peer != node)
            .flatMap(peer -> liveness.nodeReport(peer).stream())
            .mapToInt(nodeReport -> millis(nodeReport.delays(), cause))
            .sorted()
            .toArray();
    int own =
        liveness
            .lastNodeReport(node)
            .map(nodeReport -> millis(nodeReport.delays(), cause))
            .orElse(0);
    return new Comparison(
        cause, own, peers.length == 0 ? own : peers[peers.length - maxSlow(peers.length + 1)]);
  }

  private static int maxSlow(int nodesUp) {
    return Math.max(1, nodesUp / 4);
  }

  private static int millis(Delays delays, Cause cause) {
    return switch (cause) {
      case CPU -> delays.cpuMs();
      case DISK -> delays.diskMs();
      case NETWORK -> delays.networkMs();
    };
  }
}
