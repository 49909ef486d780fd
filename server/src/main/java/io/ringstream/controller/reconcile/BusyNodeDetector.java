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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes of a large cluster the metadata lists as {@linkplain BusyNode busy}. A node
 * sheds its work in two steps. A <i>full</i> one takes it back in the same two, and each needs so
 * much idle time that the work will fit. A {@linkplain CoreLoads#isWeak weak} one takes the first
 * step at once, and gets its work back when its host has let go. A new leader treats the marks that
 * it finds like those of weak nodes. See journal/slowest-rounds.md.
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

  static final int STEADY_FOR_SECONDS = 5;

  // No node is marked for either cause while one worker in so many has a mark.
  private static final int WORKERS_PER_FULL = 8;
  private static final int WORKERS_PER_WEAK = 4;

  private final NodeLiveness liveness;
  private final LongSupplier clock;

  // For how many judgements in a row each node has been so.
  private final Map<Integer, Integer> fullSeconds = new HashMap<>();
  private final Map<Integer, Integer> idleSeconds = new HashMap<>();

  /** The nodes that this leader has marked for being full. */
  private final Set<Integer> full = new HashSet<>();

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
    markWeak(metadata, workers, loads, busy);
    if (busy.size() < metadata.membership().workers().size() / WORKERS_PER_FULL) {
      ClusterMetadata next = metadata.withBusy(busy);
      workers.stream()
          .filter(node -> isFullFor(node, SPARE_AFTER_SECONDS))
          .filter(node -> !next.isSpared(node) && neighboursHaveRoom(next, loads, node))
          .max(Comparator.comparingInt(loads::of))
          .ifPresent(node -> busy.add(markFull(node, loads)));
    }
    full.removeIf(node -> busy.stream().noneMatch(marked -> marked.node() == node));
    return busy;
  }

  /** Adds the weak nodes to {@code busy}, the weakest first. */
  private void markWeak(
      ClusterMetadata metadata, List<Integer> workers, CoreLoads loads, List<BusyNode> busy) {
    Comparator<Integer> weakestFirst = Comparator.comparingInt(node -> -loads.stolenFrom(node));
    for (int node : workers.stream().filter(loads::isWeak).sorted(weakestFirst).toList()) {
      ClusterMetadata next = metadata.withBusy(busy);
      if (busy.size() < metadata.membership().workers().size() / WORKERS_PER_WEAK
          && !next.isSpared(node)
          && eachShardHasRoom(next, loads, node)) {
        LOG.info(
            "Node {} loses {}% of its time to its host, and hands over its shards and clients",
            node, loads.stolenFrom(node));
        busy.add(new BusyNode(node, true));
        idleSeconds.remove(node);
      }
    }
  }

  /** Its neighbours get its work, so all are measured afresh. */
  private BusyNode markFull(int node, CoreLoads loads) {
    LOG.info(
        "Node {} is {}% busy, with {}% stolen by its host, against {}% on the others. It hands over its shards and clients",
        node, loads.of(node), loads.stolenFrom(node), loads.median());
    fullSeconds.clear();
    full.add(node);
    return new BusyNode(node, true);
  }

  /** The node's mark from now on, if it keeps one. */
  private Optional<BusyNode> review(ClusterMetadata metadata, BusyNode marked, CoreLoads loads) {
    int node = marked.node();
    boolean wasFull = full.contains(node);
    int fitsPercent = marked.keepsHomes() ? FITS_THE_REST_PERCENT : FITS_HOMES_PERCENT;
    boolean hasRoom =
        liveness.isUp(node) && loads.isSteady(node) && (!wasFull || loads.of(node) <= fitsPercent);
    int seconds = !wasFull && marked.keepsHomes() ? STEADY_FOR_SECONDS : RETURN_AFTER_SECONDS;
    if (count(idleSeconds, node, hasRoom) >= seconds) {
      idleSeconds.remove(node);
      LOG.info(
          "Node {} has time again, and gets its {} back",
          node,
          marked.keepsHomes() ? "shards and clients" : "homes");
      return marked.keepsHomes() ? Optional.empty() : Optional.of(new BusyNode(node, true));
    }
    // Every round waits for a weak home, however little else it has to do.
    if (marked.keepsHomes()
        && (isFullFor(node, MOVE_HOMES_AFTER_SECONDS) || loads.hasLongBeenWeak(node))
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
    return shardsOf(metadata, node)
        .flatMap(List::stream)
        .filter(other -> other != node)
        .allMatch(other -> takesWork(metadata, other) && loads.of(other) <= mostPercent);
  }

  /** A neighbour that leads three shards does less harm than a weak node, unless it is full. */
  private boolean eachShardHasRoom(ClusterMetadata metadata, CoreLoads loads, int node) {
    return shardsOf(metadata, node)
        .map(all -> all.stream().filter(it -> it != node && takesWork(metadata, it)).toList())
        .allMatch(
            others ->
                !others.isEmpty()
                    && others.stream()
                        .allMatch(it -> loads.of(it) - loads.stolenFrom(it) <= FULL_PERCENT));
  }

  private static Stream<List<Integer>> shardsOf(ClusterMetadata metadata, int node) {
    return metadata.placements().shards().stream()
        .map(ReplicaPlacement::target)
        .filter(replicas -> replicas.contains(node));
  }

  private static boolean takesWork(ClusterMetadata metadata, int node) {
    return !metadata.isSpared(node) && !metadata.membership().isSlow(node);
  }

  private static int count(Map<Integer, Integer> seconds, int node, boolean isSo) {
    int next = isSo ? seconds.getOrDefault(node, 0) + 1 : 0;
    seconds.put(node, next);
    return next;
  }
}
