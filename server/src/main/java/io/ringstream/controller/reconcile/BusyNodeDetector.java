package io.ringstream.controller.reconcile;

import io.ringstream.controller.state.CoreLoads;
import io.ringstream.controller.state.NextControllerState;
import io.ringstream.controller.state.NodeLiveness;
import io.ringstream.metadata.BusyNode;
import io.ringstream.metadata.ClusterMetadata;
import io.ringstream.metadata.ReplicaPlacement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes of a large cluster the metadata lists as {@linkplain BusyNode busy}. A node
 * sheds its work in two steps, and takes it back in the same two. Each step back needs so much idle
 * time that the work will fit. A new leader keeps the marks, and starts counting again.
 */
public final class BusyNodeDetector {
  private static final Logger LOG = LoggerFactory.getLogger(BusyNodeDetector.class);
  private static final long JUDGE_EVERY_MILLIS = 1_000;

  static final int FULL_PERCENT = 75;

  /** A full node is spared only if it is this far above the median. */
  static final int MARGIN_PERCENT = 20;

  /** Its work moves only to nodes that are no further above the median than this. */
  static final int USUAL_WITHIN_PERCENT = 5;

  static final int FITS_HOMES_PERCENT = 25;
  static final int FITS_THE_REST_PERCENT = 40;

  static final int SPARE_AFTER_SECONDS = 5;

  /** A node that has just started is full for up to a minute, while it compiles. */
  static final int MOVE_HOMES_AFTER_SECONDS = 60;

  static final int RETURN_AFTER_SECONDS = 30;

  /** At most one worker in so many is marked. */
  private static final int WORKERS_PER_MARK = 8;

  private final NodeLiveness liveness;
  private final LongSupplier clock;

  // For how many judgements in a row each node has been so.
  private final Map<Integer, Integer> fullSeconds = new HashMap<>();
  private final Map<Integer, Integer> idleSeconds = new HashMap<>();

  private long nextJudgementMillis = Long.MIN_VALUE;

  public BusyNodeDetector(NodeLiveness liveness, LongSupplier clock) {
    this.liveness = liveness;
    this.clock = clock;
  }

  public void reconcile(NextControllerState pendingState) {
    if (clock.getAsLong() >= nextJudgementMillis) {
      nextJudgementMillis = clock.getAsLong() + JUDGE_EVERY_MILLIS;
      ClusterMetadata metadata = pendingState.metadata();
      List<BusyNode> busy = metadata.isLarge() ? judge(metadata) : List.of();
      if (!busy.equals(metadata.membership().busy())) {
        pendingState.revise(metadata.withBusy(busy));
      }
    }
  }

  /** The busy nodes after one more second. */
  List<BusyNode> judge(ClusterMetadata metadata) {
    var loads = new CoreLoads(metadata, liveness);
    List<Integer> workers =
        metadata.membership().workers().stream().filter(it -> !metadata.isReserved(it)).toList();
    fullSeconds.keySet().retainAll(workers);
    idleSeconds.keySet().retainAll(workers);
    int fullFrom = Math.max(FULL_PERCENT, loads.median() + MARGIN_PERCENT);
    for (int node : workers) {
      boolean isFull = liveness.isUp(node) && loads.of(node) >= fullFrom;
      count(fullSeconds, node, isFull);
    }

    var busy = new ArrayList<BusyNode>();
    metadata.membership().busy().stream()
        .filter(marked -> workers.contains(marked.node()))
        .forEach(marked -> review(metadata, marked, loads).ifPresent(busy::add));
    if (busy.size() < metadata.membership().workers().size() / WORKERS_PER_MARK) {
      workers.stream()
          .filter(node -> isFullFor(node, SPARE_AFTER_SECONDS) || loads.isWeak(node))
          .filter(node -> !metadata.isSpared(node) && neighboursHaveRoom(metadata, loads, node))
          .max(Comparator.comparingInt(loads::stolenFrom).thenComparingInt(loads::of))
          .ifPresent(node -> busy.add(mark(node, loads)));
    }
    return busy;
  }

  /** Its neighbours get its work, so all are measured afresh. */
  private BusyNode mark(int node, CoreLoads loads) {
    LOG.info(
        "Node {} is {}% busy, with {}% stolen by its host, against {}% on the others. It hands over its shards and clients",
        node, loads.of(node), loads.stolenFrom(node), loads.median());
    fullSeconds.clear();
    return new BusyNode(node, true);
  }

  /** The node's mark from now on, if it keeps one. */
  private Optional<BusyNode> review(ClusterMetadata metadata, BusyNode marked, CoreLoads loads) {
    int node = marked.node();
    int fitsPercent = marked.keepsHomes() ? FITS_THE_REST_PERCENT : FITS_HOMES_PERCENT;
    boolean hasRoom = loads.of(node) <= fitsPercent && loads.isSteady(node);
    if (count(idleSeconds, node, hasRoom) >= RETURN_AFTER_SECONDS) {
      idleSeconds.remove(node);
      LOG.info(
          "Node {} has idle time, and gets its {} back",
          node,
          marked.keepsHomes() ? "shards and clients" : "homes");
      return marked.keepsHomes() ? Optional.empty() : Optional.of(new BusyNode(node, true));
    }
    // Every round waits for a weak home, however little else it has to do.
    if (marked.keepsHomes()
        && (isFullFor(node, MOVE_HOMES_AFTER_SECONDS) || loads.isWeak(node))
        && neighboursHaveRoom(metadata, loads, node)) {
      LOG.info("Node {} is {}% busy, and gives up its homes too", node, loads.of(node));
      return Optional.of(new BusyNode(node, false));
    }
    return Optional.of(marked);
  }

  private boolean isFullFor(int node, int seconds) {
    return fullSeconds.getOrDefault(node, 0) >= seconds;
  }

  /**
   * Its work goes to the nodes with which it shares shards, so all of them must be able to take it.
   * If one were spared already, another would get the work of both, and hold up every round.
   */
  private boolean neighboursHaveRoom(ClusterMetadata metadata, CoreLoads loads, int node) {
    int mostPercent = loads.isWeak(node) ? FULL_PERCENT : loads.median() + USUAL_WITHIN_PERCENT;
    return metadata.placements().shards().stream()
        .map(ReplicaPlacement::target)
        .filter(replicas -> replicas.contains(node))
        .flatMap(List::stream)
        .filter(other -> other != node)
        .allMatch(
            other ->
                loads.of(other) <= mostPercent
                    && !metadata.isSpared(other)
                    && !metadata.membership().isSlow(other));
  }

  private static int count(Map<Integer, Integer> seconds, int node, boolean isSo) {
    int next = isSo ? seconds.getOrDefault(node, 0) + 1 : 0;
    seconds.put(node, next);
    return next;
  }
}
